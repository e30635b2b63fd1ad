version: "2"
run:
  tests: true
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - forbidigo
    - misspell
    - nilnesserr
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        raft:
          files: ["$all", "!$test"]
          deny:
            - pkg: go.etcd.io/raft
              desc: use package raftgroup; the library is only the oracle of its tests
        # Imports point downwards: each layer denies those above it.
        foundation-layer:
          files: ["!$test", "**/internal/clock/**", "**/internal/dial/**", "**/internal/localfile/**", "**/internal/localpath/**", "**/internal/memory/**", "**/internal/parallel/**", "**/internal/pb/**", "**/internal/rpc/**", "**/internal/scheduler/**", "**/internal/wakeup/**", "**/internal/importer/**", "**/internal/health/**", "**/internal/security/**", "**/internal/job/**"]
          deny:
            - pkg: github.com/milvale/sidelog/internal/storage
            - pkg: github.com/milvale/sidelog/internal/replica
            - pkg: github.com/milvale/sidelog/internal/peer
            - pkg: github.com/milvale/sidelog/internal/recovery
            - pkg: github.com/milvale/sidelog/internal/node
            - pkg: github.com/milvale/sidelog/internal/placement
            - pkg: github.com/milvale/sidelog/internal/server
            - pkg: github.com/milvale/sidelog/internal/backup
            - pkg: github.com/milvale/sidelog/internal/cli
        storage-layer:
          files: ["!$test", "**/internal/storage/**"]
          deny:
            - pkg: github.com/milvale/sidelog/internal/replica
            - pkg: github.com/milvale/sidelog/internal/peer
            - pkg: github.com/milvale/sidelog/internal/recovery
            - pkg: github.com/milvale/sidelog/internal/node
            - pkg: github.com/milvale/sidelog/internal/placement
            - pkg: github.com/milvale/sidelog/internal/server
            - pkg: github.com/milvale/sidelog/internal/backup
            - pkg: github.com/milvale/sidelog/internal/cli
        replica-layer:
          files: ["!$test", "**/internal/replica/**", "**/internal/peer/**"]
          deny:
            - pkg: github.com/milvale/sidelog/internal/recovery
            - pkg: github.com/milvale/sidelog/internal/node
            - pkg: github.com/milvale/sidelog/internal/placement
            - pkg: github.com/milvale/sidelog/internal/server
            - pkg: github.com/milvale/sidelog/internal/backup
            - pkg: github.com/milvale/sidelog/internal/cli
        recovery-layer:
          files: ["!$test", "**/internal/recovery/**"]
          deny:
            - pkg: github.com/milvale/sidelog/internal/node
            - pkg: github.com/milvale/sidelog/internal/placement
            - pkg: github.com/milvale/sidelog/internal/server
            - pkg: github.com/milvale/sidelog/internal/backup
            - pkg: github.com/milvale/sidelog/internal/cli
        node-layer:
          files: ["!$test", "**/internal/node/**", "**/internal/placement/**"]
          deny:
            - pkg: github.com/milvale/sidelog/internal/server
            - pkg: github.com/milvale/sidelog/internal/backup
            - pkg: github.com/milvale/sidelog/internal/cli
        server-layer:
          files: ["!$test", "**/internal/server/**", "**/internal/backup/**"]
          deny:
            - pkg: github.com/milvale/sidelog/internal/cli
        public:
          files: ["!$test", "**/api/**", "**/client/**"]
          deny:
            - pkg: github.com/cockroachdb/pebble
              desc: applications must not link the storage engine
            - pkg: github.com/milvale/sidelog/internal/localfile
            - pkg: github.com/milvale/sidelog/internal/storage
            - pkg: github.com/milvale/sidelog/internal/replica
            - pkg: github.com/milvale/sidelog/internal/recovery
            - pkg: github.com/milvale/sidelog/internal/node
            - pkg: github.com/milvale/sidelog/internal/placement
            - pkg: github.com/milvale/sidelog/internal/server
            - pkg: github.com/milvale/sidelog/internal/backup
            - pkg: github.com/milvale/sidelog/internal/cli
        testing:
          files: ["$all", "!$test", "!**/internal/testing/**"]
          deny:
            - pkg: github.com/milvale/sidelog/internal/testing
              desc: only tests use internal/testing; shipped tools are in internal/tools
        tools:
          files: ["$all", "!$test", "!**/internal/testing/**", "!**/internal/tools/**", "!**/internal/cli/*", "!**/compare/*"]
          deny:
            - pkg: github.com/milvale/sidelog/internal/tools
              desc: only package cli links the tools into the binary
    forbidigo:
      forbid:
        - pattern: ^t\.Parallel$
          msg: use devtest.RunInParallel, so that the packages under test/ share one -parallel limit
  exclusions:
    rules:
      - path-except: ^test/
        linters: [forbidigo]
    generated: strict
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt

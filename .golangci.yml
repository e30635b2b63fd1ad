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

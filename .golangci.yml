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
    - misspell
    - nilnesserr
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        raft:
          files: ["$all", "!$test", "!**/internal/replica/raftgroup/*", "!**/internal/storage/logstore/*"]
          deny:
            - pkg: go.etcd.io/raft
              desc: use package raftgroup, or logstore.RaftEntry
  exclusions:
    generated: strict
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt

# Runs after buf.gen.yaml, and adds UnmarshalVTUnsafe to the messages that carry records, which are decoded without a copy.
# paths must include every file of the same package that they import.
version: v2
inputs:
  - directory: .
    paths: [api/error.proto, api/log.proto, internal/pb/storage.proto]
plugins:
  - local: [go, tool, -modfile=tools/protoc/go.mod, protoc-gen-go-vtproto]
    out: .
    opt: [paths=source_relative, features=marshal+unmarshal+unmarshal_unsafe+size+clone+equal]

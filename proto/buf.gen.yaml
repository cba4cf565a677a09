version: v2
plugins:
  - local: protoc-gen-go
    out: ..
    opt: module=example.com/catena
  - local: protoc-gen-connect-go
    out: ..
    opt: [module=example.com/catena, package_suffix=, simple]

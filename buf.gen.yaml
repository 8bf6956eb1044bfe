version: v2
plugins:
  - local: [go, run, ./proto/typedids, protoc-gen-go]
    out: .
    opt: module=allstop
  - local: protoc-gen-go-grpc
    out: .
    opt: module=allstop
  - local: [go, run, ./proto/typedids, protoc-gen-go-vtproto]
    out: .
    opt: [module=allstop, features=marshal+unmarshal+size+clone+equal+pool, pool=allstop/internal/pb.CacheEntry, pool=allstop/internal/pb.Dependency]

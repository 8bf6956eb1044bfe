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
    opt: [module=allstop, features=marshal+unmarshal+size+pool, pool=allstop/internal/base/pb.CacheEntry, pool=allstop/internal/base/pb.Dependency]
  # CloneVT and EqualVT exist only for the messages of hot paths and their fields. Other code calls proto.CloneOf and proto.Equal.
  - local: [go, run, ./proto/typedids, protoc-gen-go-vtproto, clone]
    out: .
    opt: [module=allstop, features=clone+equal]
    types:
      - allstop.v1.ArtifactChunk
      - allstop.v1.BreakpointSet
      - allstop.v1.BuildStatus
      - allstop.v1.DirectoryEntry
      - allstop.v1.EnvelopeBatch
      - allstop.v1.FileFact
      - allstop.v1.HashedFile
      - allstop.v1.PoolView
      - allstop.v1.Report
      - allstop.v1.SnapshotThread
      - allstop.v1.Span
      - allstop.v1.ThreadResult

version: v2
plugins:
  - local: [go, run, ./proto/goplugin, protoc-gen-go]
    out: .
    opt: module=allstop
  - local: protoc-gen-go-grpc
    out: .
    opt: module=allstop
  # MarshalVT, UnmarshalVT and SizeVT exist only for the messages and services of hot paths, and for their fields.
  # Other code calls proto.Marshal and proto.Unmarshal.
  - local: [go, run, ./proto/goplugin, protoc-gen-go-vtproto]
    out: .
    opt: [module=allstop, features=marshal+unmarshal+size+pool, pool=allstop/internal/base/pb.CacheEntry, pool=allstop/internal/base/pb.Dependency]
    types:
      # Stops, heartbeats and leases.
      - allstop.v1.ClientAgentService
      - allstop.v1.ControllerSessionFrame
      - allstop.v1.DebugService
      - allstop.v1.NodeSessionFrame
      - allstop.v1.RaftRequest
      # Messages between threads, and event logs.
      - allstop.v1.EnvelopeBatch
      - allstop.v1.EventLogFrame
      - allstop.v1.Record
      - allstop.v1.ShardImage
      # Artifacts.
      - allstop.v1.ArtifactGatewayService
      - allstop.v1.ArtifactReferral
      - allstop.v1.ArtifactStoreService
      - allstop.v1.ReadArtifactRequest
      - allstop.v1.ReadArtifactResponse
      # Each command.
      - allstop.v1.AccessList
      - allstop.v1.ActionCacheService
      - allstop.v1.CacheCall
      - allstop.v1.CacheEntry
      - allstop.v1.FileAnswer
      - allstop.v1.FileAnswerBatch
      - allstop.v1.FileHints
      - allstop.v1.FileQuery
      - allstop.v1.FileReport
      - allstop.v1.NinjaRun
      # Lists with an element for each file, target, thread, log line, span or node.
      - allstop.v1.BuildService
      - allstop.v1.FailureCut
      - allstop.v1.FileState
      - allstop.v1.NodeList
      - allstop.v1.StoredOutcome
      - allstop.v1.TargetTable
      - allstop.v1.TreeManifest
      - allstop.v1.WorkspaceManifest
  # CloneVT and EqualVT exist only for the messages of hot paths and their fields. Other code calls proto.CloneOf and proto.Equal.
  - local: [go, run, ./proto/goplugin, protoc-gen-go-vtproto, clone]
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

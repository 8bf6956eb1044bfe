package shard

import "allstop/internal/base/ids"

// A build with a client agent can start main again in a later shard, with the same thread id. The sequences of its calls of the client
// begin with that shard, so they exceed those of every earlier main, and tell the client of the restart.
const mainShardShift = 32

// GetMainShard returns the shard of the main thread that has made the call of the client with sequence.
func GetMainShard(sequence uint64) ids.Shard { return ids.Shard(sequence >> mainShardShift) }

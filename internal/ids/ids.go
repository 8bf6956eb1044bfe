// Package ids gives the identifiers within a build types of their own, so that the compiler tells them apart.
// The schemas carry them as uint32; code converts them where it reads or writes a protocol message.
package ids

// Thread identifies a thread within its build. No thread has the id 0.
type Thread uint32

// Shard identifies a shard within its build. It is the index of the shard in the build's shard table.
type Shard uint32

// ClientNode stands for the client agent of a build wherever a node name does. It is not a valid name of a node.
const ClientNode = "(client)"

// MainThread runs the function main, in MainShard.
const (
	MainThread Thread = 1
	MainShard  Shard  = 0
)

// Package ids gives identifiers types of their own, so that the compiler tells them apart.
// Protocol messages have fields of the types Build, Term, Epoch and Node, which proto/goplugin generates.
// They carry threads and shards as uint32; code converts those where it reads or writes a message.
package ids

import "strings"

// Thread identifies a thread within its build. No thread has the id 0.
type Thread uint32

// Shard identifies a shard within its build. It is the index of the shard in the build's shard table.
type Shard uint32

// Node is the name of a node, as its certificate states it. The routers of controllers have one too.
type Node string

// JoinNodes returns the names of nodes, separated by commas.
func JoinNodes(nodes []Node) string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = string(node)
	}
	return strings.Join(names, ", ")
}

// ClientNode stands for the client agent of a build wherever a node name does. It is not a valid name of a node.
const ClientNode = "(client)"

// ClientShard stands for the client agent where the passes of breakpoints are counted. No shard has this id.
const ClientShard Shard = 1<<32 - 1

// MainThread runs the function main, in MainShard.
const (
	MainThread Thread = 1
	MainShard  Shard  = 0
)

// Build identifies a build within its pool. No build has the id 0.
type Build uint64

// Term numbers the coordinators of one build. Each failover increments it. It is unrelated to Raft's terms.
type Term uint64

// Epoch numbers the stops of one build, in ascending order. No stop has the number 0.
type Epoch uint64

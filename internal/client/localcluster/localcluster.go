// Package localcluster runs a whole pool on one Linux machine, every member as its own background
// process on loopback. A cluster is its directory:
//
//	cluster.json       members, ports and settings
//	client.json        the client configuration of an administrator
//	credentials/       the authority and the members' credentials
//	data/NAME/         a member's data directory, which may be erased while the member is down
//	logs/NAME.log      a member's stdout and stderr, over all its starts
//	processes/NAME     the identity of a member's latest process
//
// StartCluster and StopCluster hold a lock on the directory, so concurrent calls run one after another.
package localcluster

import (
	"errors"

	"allstop/internal/net/identity"
)

// ErrConflict marks Options that an existing cluster cannot adopt.
var ErrConflict = errors.New("conflicting options")

// Options configures StartCluster. A zero count or an empty string keeps the value of an existing cluster,
// and selects the default for a new one.
type Options struct {
	Directory string
	// Executable is the allstop binary; empty for the running one.
	Executable string
	// NodeCount is at least 3, and may grow in an existing cluster.
	NodeCount int
	// ControllerCount is 1, 3 or 5, and cannot change.
	ControllerCount int
	// Slots and Freezer apply to the nodes that start from now on.
	Slots   int
	Freezer string
	// Temporary makes the members die with this process, even after SIGKILL.
	Temporary bool
}

// Status is the output of `allstop cluster status --json`.
type Status struct {
	// Members lists the controllers and then the nodes, by index.
	Members []MemberStatus `json:"members"`
}

// MemberStatus describes one controller or node.
type MemberStatus struct {
	Name string        `json:"name"`
	Role identity.Role `json:"role"`
	// PID is that of the member's latest process, also if it has exited; 0 if it has never started.
	PID int `json:"pid"`
	// Running is also true for a process that SIGSTOP has suspended.
	Running       bool              `json:"running"`
	Address       string            `json:"address"`
	DataDirectory string            `json:"data_directory"`
	Labels        map[string]string `json:"labels"`
}

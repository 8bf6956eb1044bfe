// Package defects lists edits that break the product's promises. The fault suite and the simulation must find each.
package defects

// Defect breaks Promise. It replaces the only occurrence of Original in the file at Path, which is relative to the module's root.
type Defect struct {
	Promise, Name         string
	Path                  string
	Original, Replacement string
}

// All has two defects for each promise.
var All = []Defect{
	{
		Promise: "P1", Name: "commands-not-frozen", Path: "internal/node/gate/gate.go",
		Original:    "confirmed := g.config.Freezer.FreezeCommands()",
		Replacement: "confirmed := make(chan struct{}); close(confirmed)",
	},
	{
		Promise: "P1", Name: "log-lines-not-held", Path: "internal/control/debugserver/output.go",
		Original:    "if s.output.isHolding && line.Sequence > s.output.inheritedLineCounts[line.Shard] {",
		Replacement: "if line.Sequence == 0 {",
	},
	{
		Promise: "P2", Name: "release-before-commit", Path: "internal/threads/shard/release.go",
		Original:    " && s.pendingEnvelopes[count].index <= s.committedIndex;",
		Replacement: ";",
	},
	{
		Promise: "P2", Name: "accept-while-closed", Path: "internal/threads/shard/links.go",
		Original:    "if s.open {\n\t\ts.acceptWaitingEnvelopes()",
		Replacement: "if s.active {\n\t\ts.acceptWaitingEnvelopes()",
	},
	{
		Promise: "P3", Name: "silent-node-shown-stopped", Path: "internal/stop/snapshot/threads.go",
		Original:    "unreported[source.index]; shard.State == stateStopped {",
		Replacement: "unreported[source.index]; shard.State <= pb.ThreadState_THREAD_STATE_UNCONFIRMED { thread.State = stateStopped",
	},
	{
		Promise: "P3", Name: "no-revision-for-silent-node", Path: "internal/stop/epoch/members.go",
		Original:    "\tc.reviseSilentShards()\n",
		Replacement: "",
	},
	{
		Promise: "P4", Name: "sync-with-one-copy", Path: "internal/store/artifact/sync.go",
		Original:    "return t.isSufficient(view, attemptConfirmed)",
		Replacement: "return len(t.listTargets(attemptConfirmed)) > 0",
	},
	{
		Promise: "P4", Name: "read-without-verification", Path: "internal/store/artifact/verification.go",
		Original:    "err = c.id.checkMatch(actual)",
		Replacement: "_ = c.id.checkMatch(actual)",
	},
	{
		Promise: "P5", Name: "restart-repeats-sends", Path: "internal/threads/shard/restart.go",
		Original:    "thread.Redo = attempt.Redo",
		Replacement: "thread.Redo = nil",
	},
	{
		Promise: "P5", Name: "restart-repeats-log-lines", Path: "internal/threads/shard/restart.go",
		Original:    "addPrintedLines(thread, attempt.Printed)",
		Replacement: "",
	},
}

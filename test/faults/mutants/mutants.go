package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// mutant is a defect that breaks promise. It replaces the only occurrence of original in the file at
// path, which is relative to the module's root.
type mutant struct {
	promise, name         string
	path                  string
	original, replacement string
}

var mutants = []mutant{
	{
		promise: "P1", name: "commands-not-frozen", path: "internal/node/gate/gate.go",
		original:    "confirmed := g.config.Freezer.FreezeCommands()",
		replacement: "confirmed := make(chan struct{}); close(confirmed)",
	},
	{
		promise: "P1", name: "log-lines-not-held", path: "internal/debugserver/output.go",
		original:    "if s.output.isHolding && !s.output.isPublished(line) {",
		replacement: "if line.Sequence == 0 {",
	},
	{
		promise: "P2", name: "release-before-commit", path: "internal/shard/release.go",
		original:    " && s.pendingEnvelopes[count].index <= s.committedIndex;",
		replacement: ";",
	},
	{
		promise: "P2", name: "accept-while-closed", path: "internal/shard/links.go",
		original:    "if s.open {\n\t\ts.acceptWaitingEnvelopes()",
		replacement: "if s.active {\n\t\ts.acceptWaitingEnvelopes()",
	},
	{
		promise: "P3", name: "silent-node-shown-stopped", path: "internal/snapshot/threads.go",
		original:    "unreported[source.index]; shard.State == stateStopped {",
		replacement: "unreported[source.index]; shard.State <= pb.ThreadState_THREAD_STATE_UNCONFIRMED { thread.State = stateStopped",
	},
	{
		promise: "P3", name: "no-revision-for-silent-node", path: "internal/epoch/members.go",
		original:    "\tc.reviseSilentShards()\n",
		replacement: "",
	},
	{
		promise: "P4", name: "sync-with-one-copy", path: "internal/artifact/sync.go",
		original:    "return slices.ContainsFunc(confirmed, func(m *member) bool { return !view.shareDomain(m, confirmed[0]) })",
		replacement: "return len(confirmed) > 0",
	},
	{
		promise: "P4", name: "read-without-verification", path: "internal/artifact/verification.go",
		original:    "err = c.id.checkMatch(hashed.getID())",
		replacement: "_ = c.id.checkMatch(hashed.getID())",
	},
	{
		promise: "P5", name: "restart-repeats-sends", path: "internal/shard/rewind.go",
		original:    "thread.Redo = rewind.Redo",
		replacement: "thread.Redo = nil",
	},
	{
		promise: "P5", name: "restart-repeats-log-lines", path: "internal/shard/rewind.go",
		original:    "thread.Printed = append(thread.Printed, rewind.Printed...)",
		replacement: "",
	},
}

// runGo runs the go command in directory and returns its standard output.
func runGo(ctx context.Context, directory string, arguments ...string) (string, error) {
	var stderr strings.Builder
	command := exec.CommandContext(ctx, "go", arguments...)
	command.Dir, command.Stderr = directory, &stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("go %s: %w: %s", strings.Join(arguments, " "), err, &stderr)
	}
	return strings.TrimSpace(string(output)), nil
}

func findModuleRoot(ctx context.Context) (string, error) {
	return runGo(ctx, "", "list", "-m", "-f", "{{.Dir}}")
}

// writeOverlay writes the edited file and an overlay for go build into directory, and returns the overlay's path.
func (m mutant) writeOverlay(moduleRoot, directory string) (string, error) {
	sourcePath := filepath.Join(moduleRoot, m.path)
	source, err := os.ReadFile(sourcePath)
	if err != nil {
		return "", err
	}
	if count := strings.Count(string(source), m.original); count != 1 {
		return "", fmt.Errorf("%s contains %q %d times, expected once", m.path, m.original, count)
	}
	editedPath, overlayPath := filepath.Join(directory, filepath.Base(m.path)), filepath.Join(directory, "overlay.json")
	if err := os.WriteFile(editedPath, []byte(strings.Replace(string(source), m.original, m.replacement, 1)), 0o644); err != nil {
		return "", err
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {sourcePath: editedPath}})
	if err != nil {
		return "", err
	}
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o644)
}

package poolsession

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"allstop/internal/language/ninja"
	"allstop/internal/store/workspace"
)

// outputPolicy decides whether the output of a command on the client may reach the pool. Nothing observes which files
// such a command reads, so its output may quote any file that an .allstopignore excludes.
type outputPolicy struct {
	directory     string
	hasIgnoreFile func() bool
}

// newOutputPolicy takes userfiles.Server.HasFoundRules as hasFoundRules.
func newOutputPolicy(directory string, roots []string, hasFoundRules func() bool) outputPolicy {
	scanner := workspace.NewIgnoreScanner(roots...)
	// isFound stays set, since a running command may have read an excluded file before the removal of its rules.
	var isFound atomic.Bool
	return outputPolicy{directory, func() bool {
		if !isFound.Load() && (hasFoundRules() || slices.ContainsFunc(roots, workspace.HasIgnoreFileAbove) || scanner.ScanRoots().ReachesIgnoreFile()) {
			isFound.Store(true)
		}
		return isFound.Load()
	}}
}

// canSendOutput implements clientagent.Config.CanSendOutput.
func (p outputPolicy) canSendOutput(argv []string, output []byte) bool {
	if len(output) == 0 {
		return true
	}
	if hasCredential, err := workspace.ContainsCredential(bytes.NewReader(output)); hasCredential || err != nil || p.hasIgnoreFile() {
		return false
	}
	// A directory outside the project may have its own rules.
	words := strings.FieldsFunc(strings.Join(argv, " ")+" "+string(output), func(character rune) bool {
		return character <= ' ' || strings.ContainsRune(`"'():;,=<>|&`, character)
	})
	words = slices.DeleteFunc(words, func(word string) bool { return !strings.Contains(word, "/") })
	slices.Sort(words)
	return !slices.ContainsFunc(slices.Compact(words), func(word string) bool {
		// An option or an escape sequence may precede the path.
		path, err := filepath.EvalSymlinks(ninja.ResolvePath(p.directory, word[strings.IndexAny(word, "./"):]))
		return err == nil && workspace.HasIgnoreFileAbove(path)
	})
}

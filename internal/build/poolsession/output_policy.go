package poolsession

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"

	"allstop/internal/client/exclusion"
	"allstop/internal/language/ninja"
	"allstop/internal/store/workspace"
)

// outputPolicy decides whether the output of a command on the client may reach the pool. It may quote any excluded file.
type outputPolicy struct {
	directory  string
	exclusions *exclusion.Tracker
}

// canSendOutput implements clientagent.Config.CanSendOutput.
func (p outputPolicy) canSendOutput(argv []string, output []byte) bool {
	if len(output) == 0 {
		return true
	}
	if hasCredential, err := workspace.ContainsCredential(bytes.NewReader(output)); hasCredential || err != nil || p.exclusions.HasExclusions() {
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

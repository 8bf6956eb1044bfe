package commandclassifier

import (
	"path"
	"slices"
)

// AddCompilerFlags returns command with flags, which are shell text, after the name of each compiler that it calls with -c. A later flag
// of the command can therefore override them. A script is returned unchanged.
func (c *Classifier) AddCompilerFlags(command, flags string) string {
	a, isScript := c.analyzeRole(command)
	if isScript {
		return command
	}
	for _, offset := range slices.Backward(a.compilerEnds) {
		command = command[:offset] + " " + flags + command[offset:]
	}
	return command
}

// recordCompilation adds to compilerEnds if words, the call of a tool, compile.
func (a *analysis) recordCompilation(words []word) {
	if words[0].end > 0 && slices.ContainsFunc(words, func(argument word) bool { return argument.text == "-c" }) && driverName.MatchString(path.Base(words[0].text)) {
		a.compilerEnds = append(a.compilerEnds, words[0].end)
	}
}

// IsCompilerName reports whether name is that of a compiler that this package knows, with any target and version.
func IsCompilerName(name string) bool {
	return getToolKind(name) == compiler && driverName.MatchString(name)
}

package commandclassifier

// Role says what a command is made of, wherever it runs.
type Role uint8

const (
	// RoleScript is that of a command which may do anything, so that a second run can fail or destroy files.
	RoleScript Role = iota
	// RoleCachedCompilation is that of a command whose only tool is a compiler with -c behind a compiler cache.
	RoleCachedCompilation
	// RoleTool is that of any other command of tools, of programs that a pattern matches, and of the utilities around them.
	RoleTool
)

// FindRole also returns the command without the compiler caches that cannot change its result. Unlike ClassifyCommand, it ignores
// the flags, variables and wildcards that only tie a tool to the user's machine.
func (c *Classifier) FindRole(command string) (role Role, text string) {
	a, isScript := c.analyzeRole(command)
	switch {
	case isScript:
		return RoleScript, command
	case a.result.IsCompilation && !a.result.HasAddedProgram && a.caches != nil:
		return RoleCachedCompilation, a.applyEdits()
	}
	return RoleTool, a.applyEdits()
}

// HasAddedProgram reports whether command runs a program that only a pattern admits, or is a script.
func (c *Classifier) HasAddedProgram(command string) bool {
	a, isScript := c.analyzeRole(command)
	return isScript || a.result.HasAddedProgram
}

func (c *Classifier) analyzeRole(command string) (a *analysis, isScript bool) {
	a = &analysis{Classifier: c, request: Request{Command: command}, workingDirectory: c.directory, ignoresPlacement: true}
	err := a.checkScript(command, true)
	return a, err != nil || len(a.result.MissingPatterns) > 0 || a.result.Program == ""
}

package commandclassifier

import (
	"slices"
	"strings"
	"sync"

	"mvdan.cc/sh/v3/expand"
	"mvdan.cc/sh/v3/syntax"
)

// word is an expanded argument. Its extent is in the whole command, and is empty if the word cannot be replaced there.
type word struct {
	text       string
	start, end int
}

var parsers = sync.Pool{New: func() any { return syntax.NewParser(syntax.Variant(syntax.LangPOSIX)) }}

// checkScript analyses shell code. isWholeCommand is false for the argument of `sh -c`.
func (a *analysis) checkScript(script string, isWholeCommand bool) error {
	parser := parsers.Get().(*syntax.Parser)
	file, err := parser.Parse(strings.NewReader(script), "")
	parsers.Put(parser)
	if err != nil {
		return newLocalError("", "it is not a POSIX shell command")
	}
	return scriptWalker{a, isWholeCommand}.checkStatements(file.Stmts)
}

type scriptWalker struct {
	*analysis
	isWholeCommand bool
}

func (w scriptWalker) checkStatements(statements []*syntax.Stmt) error {
	for _, statement := range statements {
		if err := w.checkStatement(statement); err != nil {
			return err
		}
	}
	return nil
}

func (w scriptWalker) checkSubshell(statements ...*syntax.Stmt) error {
	defer func(directory string) { w.workingDirectory = directory }(w.workingDirectory)
	return w.checkStatements(statements)
}

func (w scriptWalker) checkStatement(statement *syntax.Stmt) error {
	if err := w.checkCommand(statement.Cmd); err != nil {
		return err
	}
	if statement.Background {
		return newLocalError("", "it starts a background process")
	}
	for _, redirection := range statement.Redirs {
		if err := w.checkRedirection(redirection); err != nil {
			return err
		}
	}
	return nil
}

func (w scriptWalker) checkCommand(command syntax.Command) error {
	switch command := command.(type) {
	case nil:
		return nil
	case *syntax.CallExpr:
		return w.checkCall(command)
	case *syntax.Block:
		return w.checkStatements(command.Stmts)
	case *syntax.Subshell:
		return w.checkSubshell(command.Stmts...)
	case *syntax.BinaryCmd:
		if command.Op != syntax.Pipe {
			return w.checkStatements([]*syntax.Stmt{command.X, command.Y})
		}
		if err := w.checkSubshell(command.X); err != nil {
			return err
		}
		return w.checkSubshell(command.Y)
	case *syntax.IfClause:
		for clause := command; clause != nil; clause = clause.Else {
			if err := w.checkStatements(slices.Concat(clause.Cond, clause.Then)); err != nil {
				return err
			}
		}
		return nil
	}
	return newLocalError("", "it has a loop, a case statement or a function")
}

func (w scriptWalker) checkRedirection(redirection *syntax.Redirect) error {
	switch redirection.Op {
	case syntax.RdrIn, syntax.RdrOut, syntax.DplIn, syntax.DplOut:
	default:
		// Commands that append to one file would not see each other's data.
		return newLocalError("", "it has the redirection %s", redirection.Op)
	}
	targets, err := w.appendWords(nil, redirection.Word)
	for _, target := range targets {
		w.addArguments(target.text)
		if isMachineFile(target.text) {
			return newLocalError("", "it uses %s", target.text)
		}
	}
	return err
}

// isMachineFile reports whether name is a device or kernel file whose content belongs to one machine.
func isMachineFile(name string) bool {
	return hasAnyPrefix(name, "/dev/", "/proc/", "/sys/") && !hasAnyPrefix(name, "/dev/null", "/dev/std", "/dev/shm/", "/proc/self/cwd")
}

func (w scriptWalker) checkCall(call *syntax.CallExpr) (err error) {
	for _, assignment := range call.Assigns {
		if len(call.Args) == 0 {
			return newLocalError("", "it sets the shell variable %s", assignment.Name.Value)
		}
		if err := w.checkAssignment(assignment.Name.Value); err != nil {
			return err
		}
		if assignment.Value != nil {
			if _, err := w.appendWords(nil, assignment.Value); err != nil {
				return err
			}
		}
	}
	words := make([]word, 0, len(call.Args))
	for _, argument := range call.Args {
		if words, err = w.appendWords(words, argument); err != nil {
			// The reason is still valid, but the summary should name the program.
			_ = w.checkProgram(words[:min(len(words), 2)])
			return err
		}
	}
	// The assignments of a simple command do not apply to the expansion of its own words.
	defer func(assignments []string) { w.assignments = assignments }(w.assignments)
	for _, assignment := range call.Assigns {
		value, _ := expand.Literal(&expand.Config{Env: expand.FuncEnviron(w.getVariable)}, assignment.Value) // appendWords has accepted it.
		w.addAssignment(assignment.Name.Value + "=" + value)
	}
	return w.checkProgram(words)
}

func (a *analysis) addAssignment(assignment string) {
	if a.ignoresPlacement {
		a.assignments = append(a.assignments, assignment)
	}
}

func (a *analysis) checkAssignment(name string) error {
	selectsPrograms := name == "COMPILER_PATH" || name == "GCC_EXEC_PREFIX" || name == "HOME" || hasAnyPrefix(name, "CCACHE_", "XDG_")
	if !a.ignoresPlacement && (selectsPrograms || slices.Contains(UnsupportedVariables, name) || isUnknownToolVariable(name)) || name == "PATH" {
		return newLocalError("", "it sets %s", name)
	}
	return nil
}

// appendWords appends the fields to which source expands.
func (w scriptWalker) appendWords(words []word, source *syntax.Word) ([]word, error) {
	var extent word
	if w.isWholeCommand {
		extent.start, extent.end = int(source.Pos().Offset()), int(source.End().Offset())
	}
	if literal, isLiteral := source.Parts[0].(*syntax.Lit); isLiteral && len(source.Parts) == 1 && !strings.ContainsAny(literal.Value, `\*?[~{`) {
		return append(words, word{literal.Value, extent.start, extent.end}), nil
	}
	if err := w.checkExpansions(source.Parts, false); err != nil {
		return words, err
	}
	fields, err := expand.Fields(&expand.Config{Env: expand.FuncEnviron(w.getVariable)}, source)
	if err != nil {
		return words, newLocalError("", "a word cannot be expanded: %v", err)
	}
	if len(fields) != 1 {
		extent = word{}
	}
	for _, field := range fields {
		words = append(words, word{field, extent.start, extent.end})
	}
	return words, nil
}

func (a *analysis) getVariable(name string) string {
	if name == "PWD" {
		return a.workingDirectory
	}
	for _, assignment := range slices.Backward(a.assignments) {
		if value, isAssigned := strings.CutPrefix(assignment, name+"="); isAssigned {
			return value
		}
	}
	if index := slices.IndexFunc(a.localEnvironment, func(entry string) bool { return strings.HasPrefix(entry, name+"=") }); a.ignoresPlacement && index >= 0 {
		return a.localEnvironment[index][len(name)+1:]
	}
	return a.variables[name]
}

// checkExpansions accepts the parts whose value is known before the command runs, and is the same on the pool.
func (a *analysis) checkExpansions(parts []syntax.WordPart, isQuoted bool) error {
	for index, part := range parts {
		switch part := part.(type) {
		case *syntax.SglQuoted:
		case *syntax.DblQuoted:
			if err := a.checkExpansions(part.Parts, true); err != nil {
				return err
			}
		case *syntax.Lit:
			if !a.ignoresPlacement && !isQuoted && (hasWildcard(part.Value) || index == 0 && strings.HasPrefix(part.Value, "~")) {
				return newLocalError("", "the shell expands %s", part.Value)
			}
		case *syntax.ParamExp:
			name := part.Param.Value
			if _, isSet := a.variables[name]; part.Exp != nil || !a.ignoresPlacement && !isSet && name != "PWD" && !slices.Contains(ForwardedVariables, name) {
				return newLocalError("", "it expands the variable %s", name)
			}
		default:
			return newLocalError("", "it has a command substitution or arithmetic")
		}
	}
	return nil
}

// hasWildcard reports whether unquoted text can match file names. A lone [ is the program of that name.
func hasWildcard(text string) bool {
	for index := 0; index < len(text); index++ {
		switch text[index] {
		case '\\':
			index++
		case '*', '?', '[':
			return text != "["
		}
	}
	return false
}

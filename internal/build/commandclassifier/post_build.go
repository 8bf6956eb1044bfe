package commandclassifier

import (
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// SplitCommand finds the longest start of a local command that may run on the pool, such as the link before CMake's POST_BUILD steps.
// If that succeeds, running rest in a new shell completes the command. rest is empty if there is no such start.
func (c *Classifier) SplitCommand(request Request) (start Command, rest string) {
	whole := request.Command
	file, err := syntax.NewParser(syntax.Variant(syntax.LangPOSIX)).Parse(strings.NewReader(whole), "")
	if err != nil || len(file.Stmts) != 1 {
		return Command{}, ""
	}
	for statement := file.Stmts[0]; !statement.Background && !statement.Negated; {
		list, isList := statement.Cmd.(*syntax.BinaryCmd)
		if !isList || list.Op != syntax.AndStmt {
			break
		}
		statement, request.Command = list.X, strings.TrimSpace(whole[:list.OpPos.Offset()])
		if start = c.ClassifyCommand(request); start.IsRemote() && !start.changesShell {
			return start, strings.TrimSpace(whole[int(list.OpPos.Offset())+len("&&"):])
		}
	}
	return Command{}, ""
}

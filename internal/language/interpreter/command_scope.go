package interpreter

import (
	"strconv"

	"go.starlark.net/starlark"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter/value"
)

// outputTailSize bounds the end of a command's output that the scope shows before the output is expanded.
const outputTailSize = 16 << 10

// QueryCommand answers a query of the debugger's scope Command. command is nil for a thread without a command.
func QueryCommand(command *pb.RecordedCommand, query *pb.Query) *pb.QueryResult {
	if command == nil {
		return value.InspectVariable(value.Variable{}, query)
	}
	stdout, stderr := command.Stdout, command.Stderr
	arguments := make([]starlark.Value, len(command.Argv))
	for index, argument := range command.Argv {
		arguments[index] = starlark.String(argument)
	}
	result := value.InspectVariable(value.Variable{Members: []value.Variable{
		{Name: "argv", Value: starlark.NewList(arguments)},
		{Name: "node", Value: starlark.String(command.Node)},
		{Name: "stdout", Value: starlark.String(stdout)},
		{Name: "stderr", Value: starlark.String(stderr)},
	}}, query)
	for _, child := range result.Children {
		if output := map[string][]byte{"stdout": stdout, "stderr": stderr}[child.Name]; child.Abbreviated && output != nil {
			child.Value = quoteTail(output)
		}
	}
	return result
}

// quoteTail returns the end of a command's output, which is the newest part, as a string literal.
func quoteTail(output []byte) string {
	if len(output) > outputTailSize {
		return "..." + strconv.Quote(string(output[len(output)-outputTailSize:]))
	}
	return strconv.Quote(string(output))
}

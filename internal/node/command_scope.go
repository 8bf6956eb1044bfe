package node

import (
	"strconv"

	"go.starlark.net/starlark"

	"allstop/internal/interpreter/value"
	"allstop/internal/pb"
)

// outputTailSize bounds the end of a command's output that the scope shows before the output is expanded.
const outputTailSize = 16 << 10

// queryCommand answers a query of the scope Command.
func (t *thread) queryCommand(query *pb.Query) *pb.QueryResult {
	run := t.command
	if run == nil {
		return value.InspectVariable(value.Variable{}, query)
	}
	var stdout, stderr []byte
	switch {
	case run.result != nil:
		stdout, stderr = run.result.Stdout, run.result.Stderr
	case run.started != nil:
		stdout, stderr = run.started.ReadOutput()
	}
	arguments := make([]starlark.Value, len(run.request.Argv))
	for index, argument := range run.request.Argv {
		arguments[index] = starlark.String(argument)
	}
	result := value.InspectVariable(value.Variable{Members: []value.Variable{
		{Name: "argv", Value: starlark.NewList(arguments)},
		{Name: "node", Value: starlark.String(t.build.node.record.Peer.Name)},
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

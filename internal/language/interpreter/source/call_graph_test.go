package source

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestEntriesThatReachABreakpoint(t *testing.T) {
	const library = "def target():\n    pass\n"
	const header = "load(\"library.star\", alias = \"target\")\ndef unrelated():\n    len([])\n"
	for text, expected := range map[string][]string{
		"def main():\n    spawn_thread(alias)":                                                      {"target", "main"},
		"def main():\n    join_thread(spawn_thread(alias))":                                         {"target", "main"},
		"def serve():\n    alias(receive_message())\ndef main():\n    send_message(1, 2)":           {"target", "serve"},
		"def serve():\n    receive_message()\ndef main():\n    send_message(1, 2)":                  {"target"},
		"def main():\n    continue_as(alias)":                                                       {"target", "main"},
		"def helper():\n    alias()\n    helper()\ndef main():\n    helper()":                       {"target", "helper", "main"},
		"def main():\n    def nested():\n        alias()\n    nested()":                             {"target", "main"},
		"def main():\n    breakpoint()":                                                             {"target", "main"},
		"def run(callee):\n    callee()\ndef main():\n    spawn_thread(run, alias)":                 {"target", "run", "main"},
		"table = [lambda: alias()]\ndef main():\n    table[0]()":                                    {"target", "main"},
		"def make():\n    return lambda: alias()\nvalue = make()\ndef main():\n    value()":         {"target", "make", "main"},
		"def make():\n    return struct(field = alias)\ndef main():\n    receive_message().field()": {"target", "main"},
		"def make():\n    return alias\ndef main():\n    max([], key = receive_message())":          {"target", "main"},
		"def make():\n    return alias\ndef main():\n    [].append(max(1, 2))":                      {"target"},
	} {
		index, err := NewIndex([]*pb.Module{{Path: "library.star", Source: []byte(library)}, {Path: "main.star", Source: []byte(header + text + "\n")}})
		require.NoError(t, err)
		resolved, err := index.ResolveBreakpoint(&pb.Breakpoint{File: "library.star", Line: 2})
		require.NoError(t, err)
		var actual []string
		for functionIndex, isReaching := range index.FindReachingEntries(resolved.Sites, "breakpoint") {
			if function := index.Functions[functionIndex]; isReaching && function.IsTopLevel && function.isDef {
				actual = append(actual, function.Name)
			}
		}
		require.Equal(t, expected, actual, text)
	}
}

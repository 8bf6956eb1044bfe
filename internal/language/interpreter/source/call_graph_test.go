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
		"def main():\n    spawn_thread(alias)":                                  {"target"},
		"def main():\n    continue_as(alias)":                                   {"target", "main"},
		"def helper():\n    alias()\n    helper()\ndef main():\n    helper()":   {"target", "helper", "main"},
		"def main():\n    def nested():\n        alias()\n    nested()":         {"target", "main"},
		"def main():\n    breakpoint()":                                         {"target", "main"},
		"def main():\n    spawn_thread(unrelated, alias)":                       {"target", "unrelated", "main"},
		"table = [lambda: alias()]\ndef main():\n    pass":                      {"target", "unrelated", "main"},
		"def make():\n    return lambda: alias()\nvalue = make()":               {"target", "unrelated", "make"},
		"def main():\n    send_message(get_current_thread(), {\"key\": alias})": {"target", "unrelated", "main"},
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

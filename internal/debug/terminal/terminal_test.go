package terminal

import (
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/debug/debugger"
)

func TestAbbreviationsFollowGDB(t *testing.T) {
	for word, expected := range map[string]string{
		"b": "break", "tb": "tbreak", "c": "continue", "cond": "condition", "d": "delete", "n": "next", "s": "step", "fin": "finish",
		"f": "frame", "t": "thread", "thread": "thread", "threads": "threads", "where": "backtrace", "p": "print", "l": "list", "stac": "stacks",
	} {
		command, err := findCommand(listCommands(), word)
		require.NoError(t, err)
		require.Equal(t, expected, command.name)
	}
	_, err := findCommand(listCommands(), "sta")
	require.EqualError(t, err, `ambiguous command "sta": start, stacks`)
}

func TestResolveLocation(t *testing.T) {
	program := &pb.Program{
		Modules:   []*pb.Module{{Path: "a/rules.star"}, {Path: "b/rules.star"}, {Path: "build.star"}, {Path: "lib/cc.star"}},
		Functions: []*pb.Function{{Name: "link", File: "lib/cc.star", Line: 4}},
	}
	for text, expected := range map[string]debugger.Frame{
		"7":                       {File: "build.star", Line: 7},
		"cc.star:2":               {File: "lib/cc.star", Line: 2},
		"./a/rules.star:3":        {File: "a/rules.star", Line: 3},
		"/home/me/b/rules.star:3": {File: "b/rules.star", Line: 3},
		"link":                    {Function: "link", File: "lib/cc.star", Line: 4},
	} {
		location, err := resolveLocation(program, debugger.NewCheckout(program, "", false), "build.star", text)
		require.NoError(t, err)
		require.Equal(t, expected, location)
	}
	for text, expected := range map[string]string{"rules.star:1": "ambiguous file", "c.star:1": "no file", "vendor/lib/cc.star:1": "no file", "0": "no location", "compile": "no location"} {
		_, err := resolveLocation(program, debugger.NewCheckout(program, "", false), "build.star", text)
		require.ErrorContains(t, err, expected)
	}
}

func TestHistoryKeepsTheLastDistinctLines(t *testing.T) {
	history := loadHistory("")
	for index := range historyLimit {
		history.addLine(strconv.Itoa(index))
	}
	history.path = filepath.Join(t.TempDir(), "allstop", "history")
	for _, line := range []string{"next", " ", "next"} {
		history.addLine(line)
	}
	loaded := editorHistory{loadHistory(history.path)}
	require.Equal(t, historyLimit, loaded.Len())
	require.Equal(t, []string{"next", "999", "1"}, []string{loaded.At(0), loaded.At(1), loaded.At(historyLimit - 1)})
}

package interpreter

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyFailuresOfTheBuildCountAsQuoted(t *testing.T) {
	const own, known, unknown = "thread 2 (a) on n failed: ", "thread 3 (b) on n failed: ", "thread 4 (c) on n failed: "
	var index FailureIndex
	index.AddFailure(known + "fail: \"x\"\n  at b")
	for reason, expected := range map[string][]string{
		"join_thread: " + unknown + "fail: y":                        {"2", "4"},
		"join_thread: ... " + unknown + "fail: y":                    {"2", "4"},
		"fail: " + known + `fail: "x"`:                               {"2", "3"},
		`fail: ["` + known + `fail: \"x\"\n  at b"]`:                 {"2", "3"},
		"fail: " + unknown + "fail: y":                               {"2"},
		"fail: " + known + "join_thread: " + unknown + "fail: other": {"2"},
	} {
		require.Equal(t, expected, index.ListFailedThreads(own+reason), reason)
	}
}

package remotemake

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInvocationFollowsTheOptionsOfMake(t *testing.T) {
	for arguments, expected := range map[string]Invocation{
		"all CFLAGS=-j":              {".", false},
		"-kj4":                       {".", true},
		"--jobs=1":                   {".", true},
		"--just-print":               {".", false},
		"-f -j -fjobs.mk":            {".", false},
		"-- -j":                      {".", false},
		"-C a -sCb --directory=../c": {"./a/b/../c", false},
		"-C a --dir /b -j":           {"/b", true},
	} {
		require.Equal(t, expected, ParseInvocation(strings.Fields(arguments)), arguments)
	}
	for makeFlags, expected := range map[string]bool{"": false, "kj2": true, " -j8 --jobserver-auth=3,4": true, "k -- JOBS=-j": false, "prefix=/j": false} {
		require.Equal(t, expected, ParseInvocation(nil, makeFlags).HasJobCount, makeFlags)
	}
}

package remotemake

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInvocationFollowsTheOptionsOfMake(t *testing.T) {
	for arguments, expected := range map[string]Invocation{
		"all CFLAGS=-j":              {".", false, nil},
		"-kj4":                       {".", true, nil},
		"--jobs=1":                   {".", true, nil},
		"--just-print":               {".", false, nil},
		"-f -j -fjobs.mk --file a":   {".", false, []string{"-j", "jobs.mk", "a"}},
		"-- -j":                      {".", false, nil},
		"-C a -sCb --directory=../c": {"./a/b/../c", false, nil},
		"-C a --dir /b -j":           {"/b", true, nil},
	} {
		require.Equal(t, expected, ParseInvocation(strings.Fields(arguments)), arguments)
	}
	for makeFlags, expected := range map[string]bool{"": false, "kj2": true, " -j8 --jobserver-auth=3,4": true, "k -- JOBS=-j": false, "prefix=/j": false} {
		require.Equal(t, expected, ParseInvocation(nil, makeFlags).HasJobCount, makeFlags)
	}
}

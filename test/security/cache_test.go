//go:build linux

package security_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestUsersHaveSeparateCachedResults(t *testing.T) {
	t.Parallel()
	p := startPool(t)
	path := harness.WriteProgram(t, `def main(): return run_command(["od", "-N8", "/dev/urandom"], cache = True).stdout`)
	runProgram := func(configPath string) string {
		return getResult[string](t, p.runAs(configPath, "run", path, "--json"))
	}
	first, second := p.issueCredentials("user", "first"), p.issueCredentials("user", "second")
	expected := runProgram(first)
	require.NotEqual(t, expected, runProgram(second))
	require.Equal(t, expected, runProgram(first))
}

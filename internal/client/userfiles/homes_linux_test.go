package userfiles

import (
	"os/user"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHomeIsKnownWithoutItsVariableAndUnderSudo(t *testing.T) {
	own, err := user.Current()
	caller, callerErr := user.LookupId("1")
	if err != nil || callerErr != nil {
		t.Skip("the accounts have no entries")
	}
	t.Setenv("HOME", "")
	t.Setenv("SUDO_UID", caller.Uid)
	require.Subset(t, ListHomeDirectories(), []string{own.HomeDir, caller.HomeDir})
}

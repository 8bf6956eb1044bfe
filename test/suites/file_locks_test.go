//go:build linux

package suites_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness"
)

func TestLockOfAProcessOnTheClientIsVisibleToATest(t *testing.T) {
	harness.SkipWithoutPrograms(t, "flock", "python3")
	c := newComparison(t)
	const lockRange = `python3 -c 'import fcntl, sys; fcntl.lockf(open(sys.argv[1]), fcntl.LOCK_SH | fcntl.LOCK_NB)'`
	directory := c.createCMakeProject("", "touch whole range free",
		scriptTest{name: "whole", script: "flock -n whole true"}, scriptTest{name: "range", script: lockRange + " range"},
		// Only the signal of its timer ends the inner wait.
		scriptTest{name: "free", script: "flock free flock -w 0.1 -E 7 free true; test $? = 7"})
	for name, lockFile := range map[string]func(*os.File) error{
		"whole": func(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX) },
		"range": func(file *os.File) error {
			return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
		},
	} {
		file, err := os.OpenFile(directory+"/data/"+name, os.O_RDWR, 0)
		require.NoError(t, err)
		t.Cleanup(func() { file.Close() })
		require.NoError(t, lockFile(file))
	}
	expected := map[string]string{"whole": "failed", "range": "failed", "free": "passed"}
	require.Equal(t, expected, c.runCTest(directory))
	statuses, log := c.runOnPool(directory)
	require.Equal(t, expected, statuses, log)
	require.NotContains(t, log, "free: it runs on this machine")
}

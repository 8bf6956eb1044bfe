package fileview

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/internal/exec/command"
)

func TestModesLinksAndAttributesOfTheNodeAreDependencies(t *testing.T) {
	f, directory := newFixture(t, command.Config{}), t.TempDir()
	prefix := "cd " + directory + "; "
	runOnHost(t, prefix+setupScript)
	for script, change := range map[string]string{"stat -c%a b": "chmod 751 b", "stat -c%h other": "ln other a/second"} {
		dependencies := f.recordDependencies(nil, prefix+script)
		runOnHost(t, prefix+change)
		require.Contains(t, f.findDifference(nil, dependencies), "changed", script)
	}
	dependencies := f.recordDependencies(nil, prefix+"ls -l other")
	if err := unix.Setxattr(directory+"/other", "user.note", []byte("new"), 0); err != nil {
		t.Skip("the file system has no extended attributes:", err)
	}
	require.Contains(t, f.findDifference(nil, dependencies), `/other" changed`)
}

func TestFileOfSysIsComparedByItsContent(t *testing.T) {
	const counterPath = "/sys/class/net/lo/statistics/tx_packets"
	if _, err := os.Stat(counterPath); err != nil {
		t.Skip(err)
	}
	f := newFixture(t, command.Config{})
	f.recordDependencies(nil, "cat /sys/class/net/lo/mtu")
	r := f.startScript(nil, "cat "+counterPath)
	r.waitForSuccess()
	dependencies, uncacheableReason := r.ListDependencies()
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	require.NoError(t, err)
	defer unix.Close(socket)
	require.NoError(t, unix.Bind(socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	address, err := unix.Getsockname(socket)
	require.NoError(t, err)
	require.NoError(t, unix.Sendto(socket, []byte("packet"), 0, address))
	// Other traffic may have changed the counter during the run.
	require.Contains(t, uncacheableReason+f.findDifference(nil, dependencies), `tx_packets" changed`)
}

func TestOnlyUnixStreamSocketsAreCacheable(t *testing.T) {
	f := newFixture(t, command.Config{})
	for call, isCacheable := range map[string]bool{
		"socket(my $a, 1, 1, 0)": true, "socketpair(my $a, my $b, 1, 1, 0)": true,
		"socket(my $a, 1, 2, 0)": false, "socketpair(my $a, my $b, 1, 2, 0)": false, "socket(my $a, 16, 3, 0)": false,
	} {
		r := f.startScript(nil, "perl -e '"+call+"'")
		r.waitForSuccess()
		_, uncacheableReason := r.ListDependencies()
		require.Equal(t, isCacheable, uncacheableReason == "", call)
	}
}

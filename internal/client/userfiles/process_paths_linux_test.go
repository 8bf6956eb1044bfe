package userfiles

import (
	"errors"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/pb"
)

// The links of a zombie can be examined, but not read.
func TestLinkThatCannotBeReadIsWithheldAndNotRemembered(t *testing.T) {
	zombie := exec.Command("true")
	require.NoError(t, zombie.Start())
	defer func() { require.NoError(t, zombie.Wait()) }()
	err := error(unix.EINTR)
	for errors.Is(err, unix.EINTR) {
		err = unix.Waitid(unix.P_PID, zombie.Process.Pid, &unix.Siginfo{}, unix.WEXITED|unix.WNOWAIT, nil)
	}
	require.NoError(t, err)
	server, link := startServer(t, newTestConfig(t)), fmt.Sprintf("/proc/%d/cwd", zombie.Process.Pid)
	// A racy stamp is never taken for that of a fact.
	for filestamp.ReadStamp(link).IsRacy() {
		time.Sleep(filestamp.FineResolution)
	}
	require.Equal(t, pb.FileKind_FILE_KIND_WITHHELD, queryFact(t, server, link).Kind)
	require.NoError(t, server.Close())
	require.Empty(t, startServer(t, server.config).state.listQueriedPaths())
}

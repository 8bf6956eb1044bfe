//go:build linux

package operations_test

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

func TestConfirmedAuditRecordIsLoggedDespiteASlowReaderAndACrash(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{})
	controller := p.controllers[0]
	p.runClient("quota", "set", "logged-user", "--queued-builds", "1")
	harness.WaitUntil(t, "the log has the first record", func() bool { return strings.Contains(controller.readLog(), "logged-user") })
	controller.stopProcess()

	// The log becomes a full pipe.
	logPath := p.getPath(controller.name + ".log")
	require.NoError(t, os.Remove(logPath))
	require.NoError(t, unix.Mkfifo(logPath, 0o600))
	reader, err := os.OpenFile(logPath, os.O_RDONLY|unix.O_NONBLOCK, 0)
	require.NoError(t, err)
	defer reader.Close()
	writer, err := os.OpenFile(logPath, os.O_WRONLY, 0)
	require.NoError(t, err)
	pipeSize, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	require.NoError(t, err)
	_, err = writer.Write(make([]byte, pipeSize))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	controller.startProcess()
	require.NoError(t, os.Remove(logPath))
	p.waitUntilHealthy()

	p.runClient("quota", "set", "queued-user", "--queued-builds", "1")
	controller.killProcess()
	pipeContent, err := io.ReadAll(reader)
	require.NoError(t, err)
	controller.startProcess()
	p.waitUntilHealthy()
	require.Contains(t, p.runClient("audit"), "queued-user")
	controller.stopProcess()
	knownbug.ExpectFailure(t, "audit-record-missing-from-logs", true, strings.Contains(string(pipeContent)+controller.readLog(), "queued-user"))
}

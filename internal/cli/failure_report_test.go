package cli

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestFailureReportCountsLaterFailures(t *testing.T) {
	path, app := filepath.Join(t.TempDir(), "report.html"), &application{Streams: Streams{Stderr: io.Discard}}
	pages := []failurePage{{threadID: 2, content: []byte("<h1>first</h1>"), failureCount: 20}, {threadID: 30, failureCount: 21}}
	require.NoError(t, app.writeFailureReport(path, pages, &pb.BuildEnd{Error: "thread 2 (unit) failed"}))
	page, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(page), "At least 21 more failures followed this stop.")
}

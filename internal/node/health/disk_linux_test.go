package health

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefusedWriteImpairsTheNodeButIsNoMeasuredShortage(t *testing.T) {
	m := newTestMonitor(t)
	if m.CheckDisk() {
		t.Skip("the disk of the temporary directory is short of space")
	}
	m.ReportShortage(syscall.ENOSPC)
	require.True(t, m.CheckDisk())
	require.False(t, m.MeasureShortage())
}

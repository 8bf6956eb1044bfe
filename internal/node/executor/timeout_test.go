package executor

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

// alarmHost passes each alarm to the test, which calls it.
type alarmHost struct {
	Host
	alarms chan func()
}

func (h alarmHost) StartTimeout(_ int64, expire func()) func() bool {
	h.alarms <- expire
	return func() bool { return true }
}

func TestTimeoutLeavesOutYields(t *testing.T) {
	host := alarmHost{alarms: make(chan func(), 1)}
	var yieldDuration atomic.Int64
	hasExpired := false
	stop := (&Executor{Config: Config{Host: host}}).startTimeout(&Job{Request: &pb.CommandRequest{TimeoutNs: int64(time.Hour)}},
		func() time.Duration { return time.Duration(yieldDuration.Load()) }, func() { hasExpired = true })
	for range 3 {
		yieldDuration.Add(int64(time.Hour))
		(<-host.alarms)()
		require.False(t, hasExpired)
	}
	// A stall of this process extends the timeout too.
	for !hasExpired {
		(<-host.alarms)()
	}
	require.True(t, stop())
}

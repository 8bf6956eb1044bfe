package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyCompetingBuildsArePaced(t *testing.T) {
	p, now := newPacer(), time.Now()
	allowsThreeBroadcasts := func() bool {
		sendTime := time.Now()
		for range 3 {
			if !p.directives.urgentBudget.AllowN(sendTime, controlBurstSize) {
				return false
			}
		}
		return true
	}
	p.recordFrame(1, now)
	p.recordFrame(1, now.Add(contentionTimeout))
	require.True(t, allowsThreeBroadcasts())
	p.recordFrame(2, now.Add(contentionTimeout))
	require.False(t, allowsThreeBroadcasts())
	p.recordFrame(2, now.Add(2*contentionTimeout))
	require.True(t, allowsThreeBroadcasts())
}

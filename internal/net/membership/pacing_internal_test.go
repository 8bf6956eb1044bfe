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
	p.noteFrame(1, now)
	p.noteFrame(1, now.Add(contentionTimeout))
	require.True(t, allowsThreeBroadcasts())
	p.noteFrame(2, now.Add(contentionTimeout))
	require.False(t, allowsThreeBroadcasts())
	p.noteFrame(2, now.Add(2*contentionTimeout))
	require.True(t, allowsThreeBroadcasts())
}

package membership

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/limits"
	"allstop/internal/net/transport"
)

func TestOnlyCompetingBuildsArePaced(t *testing.T) {
	synctest.Test(t, checkOnlyCompetingBuildsArePaced)
}

func checkOnlyCompetingBuildsArePaced(t *testing.T) {
	p, now := newPacer(), time.Now()
	allowsThreeBroadcasts := func() bool {
		sentCount := 0
		links := make([]messageSender, 3*limits.DefaultNodeCount)
		for index := range links {
			links[index] = &modelLink{sendFrame: func(transport.Message) { sentCount++ }}
		}
		p.directives.sendBroadcast(&broadcast{isUrgent: true}, links)
		p.directives.mutex.Lock()
		isSentAtOnce := sentCount == len(links)
		p.directives.mutex.Unlock()
		time.Sleep(time.Second)
		return isSentAtOnce
	}
	p.recordFrame(1, now)
	p.recordFrame(1, now.Add(contentionTimeout))
	require.True(t, allowsThreeBroadcasts())
	p.recordFrame(2, now.Add(contentionTimeout))
	require.False(t, allowsThreeBroadcasts())
	p.recordFrame(2, now.Add(2*contentionTimeout))
	require.True(t, allowsThreeBroadcasts())
}

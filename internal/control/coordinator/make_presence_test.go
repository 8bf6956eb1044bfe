package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/control/presence"
	"allstop/internal/language/interpreter"
)

func TestClientOfMakeHasTheFullTimeToReconnect(t *testing.T) {
	for entryFunction, timeout := range map[string]time.Duration{interpreter.RecipeFunction: presence.ReconnectionTimeout, "run_edge": agentExitTimeout} {
		tracker, now := newClientPresence(Config{Record: &pb.BuildRecord{
			Options: &pb.BuildOptions{ClientKeyDigest: []byte("key")}, Program: &pb.Program{TargetMap: &pb.TargetMap{EntryFunction: entryFunction}},
		}}), time.Now()
		tracker.AddConnection()(0, now)
		require.Empty(t, tracker.Expire(now.Add(timeout-time.Second)), entryFunction)
		require.NotEmpty(t, tracker.Expire(now.Add(timeout)), entryFunction)
	}
}

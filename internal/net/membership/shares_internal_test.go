package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestUsersAboveTheMaxMinShareAreHeavy(t *testing.T) {
	for name, test := range map[string]struct {
		demands       map[string]float64
		expectedHeavy []string
	}{
		"one user":                          {map[string]float64{"a": 1}, []string{"a"}},
		"similar users on an idle pool":     {map[string]float64{"a": 10, "b": 6}, []string{"a", "b"}},
		"small user on an idle pool":        {map[string]float64{"a": 10, "b": 4}, []string{"a"}},
		"above an equal share":              {map[string]float64{"a": 150, "b": 150, "c": 40}, []string{"a", "b", "c"}},
		"within the share that others left": {map[string]float64{"a": 150, "b": 2, "c": 40}, []string{"a"}},
	} {
		require.Equal(t, test.expectedHeavy, divideSlots(test.demands, 100).HeavyUsers, name)
	}
	require.Nil(t, divideSlots(nil, 100))
}

func TestRiseOfADemandCountsSlowlyAndItsFallAtOnce(t *testing.T) {
	var tracker shareTracker
	// Each of the two nodes has half of the slots and of the demands.
	listHeavyUsers := func(elapsed time.Duration, newcomerDemand float32) []string {
		node := &pb.NodeStatus{Record: &pb.NodeRecord{Slots: 50}, Load: &pb.NodeLoad{UserDemands: map[string]float32{"steady": 30}}}
		if newcomerDemand > 0 {
			node.Load.UserDemands["newcomer"] = newcomerDemand / 2
		}
		return tracker.updateShares([]*pb.NodeStatus{node, node}, elapsed).HeavyUsers
	}
	steady, both := []string{"steady"}, []string{"newcomer", "steady"}
	require.Equal(t, steady, listHeavyUsers(time.Minute, 0))
	require.Equal(t, steady, listHeavyUsers(time.Second, 50), "a short burst")
	require.Equal(t, both, listHeavyUsers(time.Second, 120), "a burst that fills the pool")
	require.Equal(t, both, listHeavyUsers(time.Minute, 50), "a lasting demand")
	require.Equal(t, steady, listHeavyUsers(time.Second, 5), "the end of a build")

	listHeavyUsers(time.Hour, 0)
	listHeavyUsers(time.Second, 0)
	require.NotContains(t, tracker.meanDemands, "newcomer")
}

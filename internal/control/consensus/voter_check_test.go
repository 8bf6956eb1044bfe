package consensus

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConcurrentAdditionsAreCheckedOneAfterTheOther(t *testing.T) {
	t.Parallel()
	group := newTestGroup(t, 3)
	limitVoters := func(config *Config) {
		config.CheckVoterChange = func(_, after map[string]string) error {
			if len(after) > 4 {
				return errors.New("too many voters")
			}
			return nil
		}
	}
	for _, member := range group.members {
		member.startNode(enableBootstrap, limitVoters)
	}
	group.waitUntilReady()
	added := []*testMember{group.addMember(), group.addMember()}
	results := make(chan error)
	for index, member := range added {
		member.startNode()
		go func() {
			results <- group.members[index].node.AddMember(t.Context(), member.name, member.proxy.GetAddress(), nil)
		}()
	}
	require.EqualError(t, errors.Join(<-results, <-results), "too many voters")
	group.members[0].waitForStatus(func(status *Status) bool { return len(status.Members) == 4 && len(status.ListVoterZones()) == 4 })
}

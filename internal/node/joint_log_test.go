package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSealOfTheActiveLogFencesAHostThatChangesItsBackups(t *testing.T) {
	host := &shardHost{log: &hostedLog{}, previousLog: &hostedLog{}}
	require.True(t, host.isFencedBy(host.log))
	require.True(t, host.isFencedBy(host.previousLog))
	require.False(t, host.isFencedBy(&hostedLog{}))
	host.previousLog.mayHaveOldSeal = true
	require.False(t, host.isFencedBy(host.previousLog))
}

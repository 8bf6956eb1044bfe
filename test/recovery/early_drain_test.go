package recovery_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

func TestShardIsHandedOverRepeatedlyBeforeTheStart(t *testing.T) {
	p := startHandoverPool(t, 4)
	countLogLines := func(message string) (count int) {
		for _, node := range p.Nodes {
			count += strings.Count(node.ReadLog(), message)
		}
		return count
	}
	client := p.Client.StartAdapter()
	arguments := dapclient.Object{"program": harness.WriteProgram(t, "def main():\n    return 1\n")}
	require.NoError(t, client.BeginSession(t.Context(), "launch", arguments, func() error {
		for index := 0; countLogLines("received a shard") < 3; index++ {
			require.Less(t, index, 10*len(p.Nodes))
			name := p.Nodes[index%len(p.Nodes)].Name
			p.Client.RunAllstop("drain", name).RequireSuccess(t)
			p.Client.RunAllstop("drain", name, "--undo").RequireSuccess(t)
		}
		return nil
	}))
	build, err := client.WaitForEnd(t.Context())
	require.NoError(t, err)
	require.JSONEq(t, "1", string(build.Result))
	require.Zero(t, countLogLines("recovered a shard"), "a stop would show the threads as lost")
}

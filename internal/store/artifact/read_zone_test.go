package artifact

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/net/membership"
)

func TestWorkspaceFileIsReadFromTheZoneOfItsReader(t *testing.T) {
	c := startCluster(t, 9)
	var labels []map[string]string
	for index := range c.nodes {
		labels = append(labels, map[string]string{membership.ZoneLabel: fmt.Sprint("zone-", index%replicaCount)})
	}
	c.setLabels(labels...)
	for _, reader := range c.nodes {
		self := reader.remote.getView().membersByName[reader.name]
		for index := range 20 {
			holders := reader.remote.listLikelyHolders(computeID(fmt.Append(nil, index)).digest, readOptions{})
			if isReplica := len(holders) < replicaCount; !isReplica {
				require.True(t, holders[0].domains.SharesZone(self.domains), "%s reads first from %s", reader.name, holders[0].GetName())
			}
		}
	}
}

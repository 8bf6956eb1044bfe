package harness

import (
	"context"
	"errors"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// reusableClusters has the clusters of BorrowCluster. idle is the subset that no test uses.
var reusableClusters struct {
	mutex     sync.Mutex
	all, idle []*Cluster
}

// BorrowCluster returns a cluster of one controller and four nodes, which only this test uses until it ends. Earlier
// tests may have left ended builds and artifacts there. The test must not stop or signal its members.
func BorrowCluster(t testing.TB) *Cluster {
	t.Helper()
	cluster, isNew := takeIdleCluster(t)
	if isNew {
		cluster.StartMembers()
	}
	t.Cleanup(func() {
		if t.Failed() {
			cluster.logProblems()
			cluster.StopMembers()
			return
		}
		listing := cluster.RunAllstop("ps", "--json").RequireSuccess(t)
		for _, unended := range DecodeJSON[struct{ Builds []struct{ Build string } }](t, listing).Builds {
			cluster.RunAllstop("kill", unended.Build) // It may have ended since.
		}
		reusableClusters.mutex.Lock()
		defer reusableClusters.mutex.Unlock()
		reusableClusters.idle = append(reusableClusters.idle, cluster)
	})
	return cluster
}

func takeIdleCluster(t testing.TB) (cluster *Cluster, isNew bool) {
	reusableClusters.mutex.Lock()
	defer reusableClusters.mutex.Unlock()
	if idle := reusableClusters.idle; len(idle) > 0 {
		reusableClusters.idle = idle[1:]
		return idle[0].WithTest(t), false
	}
	directory, err := os.MkdirTemp(packageDirectory, "cluster-")
	require.NoError(t, err)
	cluster = newCluster(t, directory, 4, "--controllers", "1")
	reusableClusters.all = append(reusableClusters.all, cluster)
	return cluster, true
}

func stopReusableClusters() (err error) {
	for _, cluster := range reusableClusters.all {
		err = errors.Join(err, NewCommand(context.Background(), "cluster", "down", "--directory", cluster.Directory).Run())
	}
	return err
}

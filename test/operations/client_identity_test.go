//go:build linux

package operations_test

import (
	"context"
	"encoding/json"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/internal/client"
	"allstop/test/harness"
)

func TestRunningClientRefusesAnotherPoolInItsConfiguration(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 3})
	p.syncText("own")
	other := &pool{t: t, directory: harness.CreateSearchableDirectory(t), subnet: p.subnet, addressCount: 100}
	require.NoError(t, os.Symlink(p.getPath("authority"), other.getPath("authority")))
	other.addController("c0").startProcess("--bootstrap")
	other.issueCredentials("administrator", "operator", "--controllers", other.listControllerAddresses())
	for range 3 {
		other.addNode().startProcess()
	}
	other.waitUntilHealthy()
	other.syncText("other")

	config, err := client.LoadConfig(p.getPath("operator.credentials"))
	require.NoError(t, err)
	original, err := client.New(config)
	require.NoError(t, err)
	defer original.Close()
	expected, err := original.GetBuild(t.Context(), 1)
	require.NoError(t, err)
	// A child process, such as the watchdog, receives the configuration as JSON.
	encoded, err := json.Marshal(config)
	require.NoError(t, err)
	child, err := client.New(harness.DecodeJSON[*client.Config](t, string(encoded)))
	require.NoError(t, err)
	defer child.Close()

	require.NoError(t, os.Rename(other.getPath("operator.credentials"), config.Path))
	stopDaemons(p.controllers...)
	var requests sync.WaitGroup
	for _, current := range []*client.Client{original, child} {
		requests.Go(func() {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			current.AnnounceWaits(func(text string) {
				if strings.Contains(text, "belongs to another pool") {
					cancel()
				}
			})
			_, err := current.GetBuild(ctx, 1)
			assert.Error(t, err, "the other pool has answered")
		})
	}
	requests.Wait()

	startDaemons(p.controllers...)
	p.waitUntilHealthy()
	actual, err := original.GetBuild(t.Context(), 1)
	require.NoError(t, err)
	require.Equal(t, expected.SubmitTimeUnixMs, actual.SubmitTimeUnixMs)
}

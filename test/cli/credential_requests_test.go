//go:build linux

package cli_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// startManualPool returns a pool of three nodes with the administrator "operator", and the address of its controller.
func startManualPool(t *testing.T) (pool manualPool, address string) {
	pool, address = manualPool{t, harness.CreateSearchableDirectory(t)}, reserveAddress(t)
	harness.RunAllstop(t, "credentials", "create-authority", "--authority", pool.getPath("authority")).RequireSuccess(t)
	pool.startDaemon("controller", "c0", "--listen", address, "--controllers", "c0="+address, "--bootstrap")
	for index := range 3 {
		pool.startDaemon("node", fmt.Sprint("n", index), "--listen", "127.0.0.1:0", "--controllers", address)
	}
	pool.issueCredentials("administrator", "operator", "--controllers", address).RequireSuccess(t)
	harness.WaitUntil(t, "all nodes are alive", func() bool { return strings.Count(pool.runAs("operator", "nodes").Stdout, "alive") == 3 })
	return pool, address
}

func TestUserGetsCredentialsWithoutReceivingAKey(t *testing.T) {
	t.Parallel()
	pool, address := startManualPool(t)
	createRequest := func(name string) string {
		request := harness.RunAllstop(t, "credentials", "request", "--key", pool.getPath(name+".key")).RequireSuccess(t)
		require.NotContains(t, request, "PRIVATE")
		// A request that has passed through a Windows editor.
		require.NoError(t, os.WriteFile(pool.getPath(name+".request"), []byte("\ufeff"+strings.ReplaceAll(request, "\n", "\r\n")), 0o644))
		return pool.getPath(name + ".request")
	}
	acceptAnswer := func(keyName, outputName string) harness.Result {
		return harness.RunAllstop(t, "credentials", "accept", pool.getPath("carol"), "--key", pool.getPath(keyName), "--output", pool.getPath(outputName))
	}
	pool.issueCredentials("user", "carol", "--controllers", address, "--request", createRequest("carol"), "--group", "team").RequireSuccess(t)
	answer, err := os.ReadFile(pool.getPath("carol"))
	require.NoError(t, err)
	require.NotContains(t, string(answer), "PRIVATE")
	requireFailure(t, pool.runAs("carol", "ps"), 2, "credentials accept")

	createRequest("other")
	requireFailure(t, acceptAnswer("other.key", "carol.json"), 2, "cannot be used with the key")
	requireFailure(t, acceptAnswer("carol.key", "operator"), 2, "already exists")
	requireFailure(t, harness.RunAllstop(t, "credentials", "request", "--key", pool.getPath("carol.key")), 2, "already exists")
	requireFailure(t, pool.issueCredentials("user", "eve", "--controllers", address, "--request", pool.getPath("operator")), 2, "CERTIFICATE REQUEST")
	for range 2 {
		require.Contains(t, acceptAnswer("carol.key", "carol.json").RequireSuccess(t), "user carol (groups team)")
	}
	pool.runAs("carol.json", "ps").RequireSuccess(t)
}

package architecture_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOperationsPageListsThePresentFormatVersions(t *testing.T) {
	page, err := os.ReadFile(filepath.Join(internalDirectory, "../docs/operations.md"))
	require.NoError(t, err)
	for _, format := range []struct{ name, path, constant string }{
		{"Wire protocol", "net/transport/handshake.go", "ProtocolVersion"},
		{"Certificate", "net/identity/identity.go", "formatVersion"},
		{"Client configuration", "client/config.go", "ConfigVersion"},
		{"Raft log", "control/consensus/storage.go", "storageFormatVersion"},
		{"debug state", "control/debugserver/saver.go", "stateFormatVersion"},
		{"Pool snapshot", "control/poolstate/state.go", "snapshotFormatVersion"},
		{"Pool identity", "node/pool_history.go", "historyFormatVersion"},
		{"Artifact store", "store/artifact/disk.go", "formatVersion"},
		{"Log segment", "control/coordinator/logs.go", "logFormatVersion"},
		{"trace segment", "threads/trace/collector.go", "FormatVersion"},
		{"stored outcome", "control/coordinator/outcome.go", "outcomeFormatVersion"},
		{"failure cut", "stop/snapshot/recorded.go", "FailureCutVersion"},
		{"Workspace manifest", "base/filetree/manifest.go", "workspaceFormatVersion"},
		{"tree manifest", "base/filetree/manifest.go", "FormatVersion"},
		{"table of Ninja targets", "build/poolsession/upload.go", "targetTableVersion"},
		{"Shard image", "threads/shard/state.go", "imageFormatVersion"},
		{"Starlark value", "language/interpreter/value/encode.go", "formatVersion"},
		{"Dump", "debug/dump/file.go", "fileVersion"},
		{"Local cluster", "client/localcluster/cluster_linux.go", "formatVersion"},
		{"Ninja state", "build/ninjabuild/state.go", "stateHeader"},
		{"Files derived from excluded ones", "client/exclusion/record.go", "recordHeader"},
		{"Action cache", "exec/actioncache/disk.go", "formatVersion"},
		{"Snapshot of an unchanged build", "build/ninjabuild/snapshot.go", "snapshotVersion"},
		{"Digests of your files", "client/userfiles/state.go", "stateFormatVersion"},
		{"Durations of tests", "build/testsuite/order.go", "historyVersion"},
		{"Meson's list", "build/testsuite/meson_listing.go", "mesonListingVersion"},
		{"Failed local command", "client/clientagent/saved_failures.go", "savedFailureVersion"},
	} {
		source, err := os.ReadFile(filepath.Join(internalDirectory, format.path))
		require.NoError(t, err)
		declared := regexp.MustCompile(`\b` + format.constant + ` += [^\d\n]*(\d+)`).FindSubmatch(source)
		require.NotNil(t, declared, "%s does not declare %s", format.path, format.constant)
		documented := regexp.MustCompile(`(?m)^\|[^|]*` + format.name + `[^|]*\| (\d+)`).FindSubmatch(page)
		require.NotNil(t, documented, "docs/operations.md has no version of %q", format.name)
		assert.Equal(t, string(declared[1]), string(documented[1]), "the version of %q in docs/operations.md", format.name)
	}
}

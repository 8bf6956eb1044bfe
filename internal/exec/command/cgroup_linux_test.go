package command

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAgentDestroysOnlyItsOwnStaleCgroups(t *testing.T) {
	config := Config{AgentName: "first", Directory: t.TempDir()}
	factory, err := newCgroupFactory(config)
	if err != nil {
		t.Skip(err)
	}
	child, err := factory.createCgroup()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, child.RemoveTree()) })

	_, err = newCgroupFactory(Config{AgentName: "second", Directory: config.Directory})
	require.NoError(t, err)
	require.DirExists(t, string(child))
	_, err = newCgroupFactory(config)
	require.NoError(t, err)
	require.NoDirExists(t, string(child))
}

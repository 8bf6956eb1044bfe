//go:build linux

package userfiles_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLookupThroughADirectoryDoesNotAskForItsTime(t *testing.T) {
	t.Parallel()
	const directoryCount = 40
	content, paths := files{}, ""
	for index := range directoryCount {
		content[fmt.Sprintf("src/module%d/header", index)] = "text\n"
		paths += fmt.Sprintf(" SRC/module%d/header", index)
	}
	p := newProject(t, startCluster(t), "alice", content)
	p.requireLocalResult("cat" + paths)
	p.queryCount.Store(0)
	p.requireLocalResult("cat -u" + paths)
	require.Less(t, p.queryCount.Load(), int64(directoryCount/2), "the coordinator has the facts, but no cache has the time of a directory")
}

func TestDirectoryThatALookupHasPassedHasTheClientsTime(t *testing.T) {
	t.Parallel()
	p := newProject(t, startCluster(t), "alice", files{"src/empty": "", "build/read/inner/old": "", "build/written/inner/old": ""})
	p.startBuild()
	p.server.ExpectOutputs([]string{p.getPath("build/read/inner/new"), p.getPath("build/written/inner/new")})
	for _, seconds := range []string{"1100000000", "1200000000"} {
		runOnHost(t, p.directory, "touch -d @"+seconds+" build/read build/written")
		// The write copies the ancestors of its path to the upper layer.
		o := p.runScript("cat read/inner/old; echo " + seconds + " >written/inner/new; stat -c%Y read written")
		require.Empty(t, o.FallbackReason)
		require.Equal(t, seconds+"\n"+seconds+"\n", o.output)
	}
}

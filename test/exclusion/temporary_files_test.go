//go:build linux

package exclusion_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// The first project is the control, whose command keeps the excluded file.
func TestCopyOfATemporaryExcludedFileStaysOnTheClient(t *testing.T) {
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	buildProject := func(seed int, lastCommand string) *project {
		p := newKeyProject(t, cluster, seed, map[string]string{
			"CMakeLists.txt": "", "first.sh": "echo secret >../temporary.key; cp ../temporary.key ../copy.h; " + lastCommand,
		})
		p.writeFile(".allstopignore", "/key.h\n/temporary.key\n")
		p.writeFile("out/build.ninja", manifestRules+"build first: script\n  script = ../first.sh\n"+
			"build copy: probe\n  path = ../copy.h\nbuild control: probe\n  path = ../first.sh\nbuild unused.o: cc ../CMakeLists.txt\n")
		waitForNewTimes()
		harness.RunCommand(t, p.newPoolCommand("first")).RequireSuccess(t)
		require.Equal(t, "secret\n", harness.ReadFile(t, p.getPath("copy.h")))
		return p
	}
	buildProject(0, "true").requirePlacement("1\n")
	buildProject(1, "rm ../temporary.key").requirePlacement("1\n")
}

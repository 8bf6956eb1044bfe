//go:build linux

package native_test

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// writeProgramProject returns the directory of a build that runs script beside the program of source, as src/parser.cc.
func writeProgramProject(t *testing.T, source, script string) string {
	harness.SkipWithoutPrograms(t, "c++", "gdb")
	directory := writeFiles(t, map[string]string{
		"src/parser.cc": source,
		"build.star":    fmt.Sprintf("def main():\n    run_command([\"sh\", \"-c\", %q], inputs = {\"program\": get_source(\"program\")})\n", script),
	})
	runScript(t, directory, "c++ -g -pthread $PWD/src/parser.cc -o program")
	return directory
}

// The two hits share a stop unless the host delays one thread.
func TestStopsNameTheBreakpointsOfAllNativeThreadsThatHit(t *testing.T) {
	t.Parallel()
	directory := writeProgramProject(t, `#include <pthread.h>
#include <thread>
pthread_barrier_t barrier; int left, right;
int main() {
  pthread_barrier_init(&barrier, 0, 2);
  std::thread other([] { pthread_barrier_wait(&barrier);
    left++;
  });
  pthread_barrier_wait(&barrier);
  right++;
  other.join();
}
`, "./program")
	e := launchParser(t, harness.BorrowCluster(t), directory, dapclient.Object{"program": filepath.Join(directory, "build.star")}, dap.SourceBreakpoint{Line: 7}, dap.SourceBreakpoint{Line: 10})
	var shownIDs []int
	for lastEpoch := 0; ; {
		event, err := e.WaitForEvent(harness.NewContext(t), "stopped", "terminated")
		require.NoError(t, err)
		if event.Event == "terminated" {
			break
		}
		var stop struct {
			Epoch            int
			HitBreakpointIDs []int
		}
		require.NoError(t, json.Unmarshal(event.Body, &stop))
		if shownIDs = append(shownIDs, stop.HitBreakpointIDs...); stop.Epoch != lastEpoch {
			lastEpoch = stop.Epoch
			e.continueBuild()
		}
	}
	slices.Sort(shownIDs)
	require.Len(t, slices.Compact(shownIDs), 2)
}

//go:build linux

package makepool_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

func TestNativeFrameHasOnlyTheSourceThatMakeHasCompiled(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc", "ar")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	// The rule of crash.o lacks the header.
	p := newProject(t, cluster, map[string]string{
		"Makefile": "CFLAGS = -g\ncheck: app\n>@touch waiting; until test -e begin; do sleep 0.05; done; rm waiting begin\n>./app\n" +
			"app: main.o libcrash.a\n>$(CC) $^ -o $@\nlibcrash.a: crash.o\n>ar rc $@ $^\n",
		"main.c": "int crash(void);\nint main(void) { return crash(); }\n", "crash.c": "#include \"crash.h\"\n",
		"crash.h": "int crash(void) { return *(volatile int *)0; }\n",
	})
	listSourcePaths := func() (paths []string) {
		client, build := p.startMake()
		p.waitForFile("waiting")
		editor, ctx := cluster.StartAdapter(), harness.NewContext(t)
		require.NoError(t, editor.BeginSession(ctx, "attach", dapclient.Object{"build": build}, nil))
		p.writeFile("begin", "")
		stop, err := editor.WaitForStop(ctx)
		require.NoError(t, err)
		frames, err := editor.GetStack(ctx, stop.ThreadId)
		require.NoError(t, err)
		for _, frame := range frames[:2] {
			if frame.Source != nil {
				paths = append(paths, frame.Source.Path)
			}
		}
		require.NoError(t, editor.CallAdapter(ctx, "disconnect", dapclient.Object{}, nil))
		require.Error(t, client.Wait())
		return paths
	}
	require.Equal(t, []string{p.getPath("crash.h"), p.getPath("main.c")}, listSourcePaths())

	// Make builds nothing for a replacement with an old time.
	p.writeFile("other.h", "// Never compiled.\n")
	require.NoError(t, os.Chtimes(p.getPath("other.h"), time.Time{}, time.Now().Add(-time.Hour)))
	require.NoError(t, os.Rename(p.getPath("other.h"), p.getPath("crash.h")))
	require.Equal(t, []string{p.getPath("main.c")}, listSourcePaths())

	// The program is linked again, and so is newer than the edited header.
	p.writeFile("crash.h", "// Edited.\n")
	require.NoError(t, os.Remove(p.getPath("app")))
	require.Equal(t, []string{p.getPath("main.c")}, listSourcePaths())
}

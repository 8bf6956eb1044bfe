//go:build linux

package userfiles_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// namespaceSource makes the call that its first argument names, with CLONE_NEWUSER if it has a second one. It ignores a refusal.
const namespaceSource = `#define _GNU_SOURCE
#include <sched.h>
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int count, char **arguments) {
	unsigned long long flags = count > 2 ? CLONE_NEWUSER : 0, clone_arguments[8] = {flags, 0, 0, 0, SIGCHLD};
	if (!strcmp(arguments[1], "unshare")) unshare(flags | CLONE_FS);
	if (!strcmp(arguments[1], "clone")) syscall(SYS_clone, (long)flags | SIGCHLD, 0, 0, 0, 0);
	if (!strcmp(arguments[1], "clone3")) syscall(435, clone_arguments, sizeof clone_arguments);
	wait(0);
}
`

func TestEdgeOrActionThatCreatesANamespaceRunsOnTheClient(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc")
	directory := harness.CreateSearchableDirectory(t)
	require.NoError(t, os.WriteFile(directory+"/listener.c", []byte(harness.ListenerSource), 0o644))
	runOnHost(t, directory, "cc listener.c -o listener")
	// With another account, the sandbox itself creates a namespace. Under a listener, the node traces the calls.
	wrappers := map[string][]string{"own account": {"env"}}
	if os.Geteuid() == 0 && exec.Command(directory+"/listener", "true").Run() == nil {
		wrappers["other account"] = harness.GetAccountChange()
		wrappers["other account and a listener"] = append([]string{directory + "/listener"}, harness.GetAccountChange()...)
	}
	for name, wrapper := range wrappers {
		t.Run(name, func(t *testing.T) {
			ownerID := harness.UnprivilegedID
			if name == "own account" {
				ownerID = os.Geteuid()
			}
			p := newProject(t, harness.StartWrappedCluster(t, ownerID, wrapper...), "alice", files{"src/call.c": namespaceSource})
			runOnHost(t, p.getPath("src"), "cc call.c -o call")
			for _, call := range []string{"unshare", "clone", "clone3"} {
				script := "SRC/call " + call
				p.requireLocalResult(script)
				p.requireLocalResult(script, setAction)
				require.Contains(t, p.runScript(script+" user").FallbackReason, "creates a namespace", call)
				require.Contains(t, p.runScript(script+" user", setAction).FallbackReason, "creates a namespace", call)
			}
		})
	}
}

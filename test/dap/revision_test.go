package dap_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// mailboxProgram leaves one message from "sender" in the mailboxes of "remote", on node-3, and of "local".
const mailboxProgram = `
def wait_forever():
    value = 1
    sleep_ms(3600000)

def send_both(receivers):
    for index, receiver in enumerate(receivers):
        send_message(receiver, [index])
    wait_forever()

def main():
    remote = spawn_thread(wait_forever, name = "remote", labels = {"os": "macos"})
    local = spawn_thread(wait_forever, name = "local", labels = {"os": "linux"})
    join_thread(spawn_thread(send_both, [remote, local], name = "sender", labels = {"os": "linux"}))
`

// pauseWithFullMailboxes returns a build of mailboxProgram in a complete stop, and its threads by name.
func pauseWithFullMailboxes(t *testing.T, cluster *harness.Cluster) (build string, threads map[string]dapclient.Thread) {
	build = cluster.SubmitProgram(mailboxProgram)
	harness.WaitUntil(t, "both messages are in their mailboxes", func() bool {
		snapshot := harness.DecodeJSON[dapclient.Snapshot](t, cluster.RunAllstop("pause", build, "--json").RequireSuccess(t))
		threads = map[string]dapclient.Thread{}
		isReady := snapshot.Complete && len(snapshot.Messages) == 2
		for _, thread := range snapshot.Threads {
			threads[thread.Name] = thread
			isReady = isReady && (thread.Activity == "sleep" || thread.Activity == "join")
		}
		for _, message := range snapshot.Messages {
			isReady = isReady && message.Location == "mailbox"
		}
		// The coordinator has cached the messages of this stop, so the test needs the next.
		cluster.RunAllstop("resume", build).RequireSuccess(t)
		return isReady
	})
	harness.WaitUntil(t, "the stop is complete", func() bool {
		cluster.RunAllstop("pause", build).RequireSuccess(t)
		if strings.Contains(cluster.RunAllstop("inspect", build, "threads", "state=unconfirmed").RequireSuccess(t), "No thread matches") {
			return true
		}
		cluster.RunAllstop("resume", build).RequireSuccess(t)
		return false
	})
	return build, threads
}

func (e *editor) getScopeReference(thread int, name string) int {
	e.t.Helper()
	for _, scope := range callAdapter[dap.ScopesResponseBody](e, "scopes", object{"frameId": e.getStack(thread)[0].Id}).Scopes {
		if scope.Name == name {
			return scope.VariablesReference
		}
	}
	e.t.Fatalf("thread %d has no scope %q", thread, name)
	return 0
}

func pauseMember(t *testing.T, cluster *harness.Cluster, name string) {
	cluster.SendSignal(name, syscall.SIGSTOP)
	t.Cleanup(func() { cluster.SendSignal(name, syscall.SIGCONT) })
}

// The requests wait for a paused node until a revision lists its thread as unreachable.
func TestRequestsFollowReplacedRevision(t *testing.T) {
	cluster := startCluster(t)
	build, threads := pauseWithFullMailboxes(t, cluster)
	remote, local := threads["remote"], threads["local"]
	e := attachEditor(t, cluster, "", build)
	e.waitForStop()
	messageScope, remoteFrame := e.getScopeReference(threads["sender"].ID, "Messages"), e.getStack(remote.ID)[0].Id
	remoteLocals, remoteCommand := e.getScopeReference(remote.ID, "Locals"), e.getScopeReference(remote.ID, "Command")

	terminal := cluster.NewCommand("debug", "--attach", build)
	input, err := terminal.StdinPipe()
	require.NoError(t, err)
	output, err := terminal.StdoutPipe()
	require.NoError(t, err)
	terminal.Stderr = terminal.Stdout
	require.NoError(t, terminal.Start())
	lines := bufio.NewReader(output)
	fmt.Fprintln(input, "summary")
	for line := ""; !strings.Contains(line, "2 pending messages"); {
		line, err = lines.ReadString('\n')
		require.NoError(t, err)
	}

	pauseMember(t, cluster, remote.Node)
	snapshotRequest := e.SendRequest("allstop/snapshot", nil)
	scopeRequest := e.SendRequest("variables", object{"variablesReference": messageScope})
	reportRequest := e.SendRequest("evaluate", object{"expression": ":messages", "context": "repl"})
	refusedRequests := []dapclient.Pending{
		e.SendRequest("variables", object{"variablesReference": remoteLocals}),
		e.SendRequest("evaluate", object{"expression": "value", "frameId": remoteFrame}),
	}
	fmt.Fprintln(input, "messages")
	require.NoError(t, input.Close())
	pagePath := filepath.Join(t.TempDir(), "stop.html")
	pageCommand := cluster.NewCommand("inspect", build, "--html", pagePath)
	require.NoError(t, pageCommand.Start())
	assert.Len(t, cluster.InspectBuild(build).Messages, 1)

	var snapshot dapclient.Snapshot
	if assert.NoError(t, snapshotRequest.WaitForResponse(e.ctx, &snapshot)) {
		assert.Greater(t, snapshot.Revision, 1)
		assert.NotEmpty(t, e.TakeEvents("allstop/revision"), "the event precedes the response")
		assert.Equal(t, []dapclient.PendingMessage{{From: threads["sender"].ID, To: local.ID, Sequence: 1, Location: "mailbox", Value: "[1]"}}, snapshot.Messages)
		if later := cluster.InspectBuild(build); later.Revision == snapshot.Revision {
			assert.Equal(t, later, snapshot)
		}
	}
	var scope dap.VariablesResponseBody
	assert.NoError(t, scopeRequest.WaitForResponse(e.ctx, &scope))
	assert.Len(t, scope.Variables, 1)
	var report dap.EvaluateResponseBody
	assert.NoError(t, reportRequest.WaitForResponse(e.ctx, &report))
	assert.Contains(t, report.Result, "1 pending message\n")
	for _, request := range append(refusedRequests, e.SendRequest("variables", object{"variablesReference": remoteCommand})) {
		assert.Regexp(t, fmt.Sprintf("thread %d .* is (unreachable|lost)", remote.ID), request.WaitForResponse(e.ctx, nil))
	}

	transcript, err := io.ReadAll(lines)
	require.NoError(t, err)
	require.NoError(t, terminal.Wait())
	assert.Regexp(t, `(?s)Revision \d+: .*1 pending message\n`, string(transcript))
	require.NoError(t, pageCommand.Wait())
	page, err := os.ReadFile(pagePath)
	require.NoError(t, err)
	assert.NotContains(t, string(page), "not available")
}

func TestMessageKeepsItsReferenceAcrossRevisions(t *testing.T) {
	cluster := startCluster(t)
	build, threads := pauseWithFullMailboxes(t, cluster)
	e := attachEditor(t, cluster, "", build)
	e.waitForStop()
	messages := e.getScope(threads["sender"].ID, "Messages")
	require.Len(t, messages, 2)
	cluster.KillMember(threads["remote"].Node)
	e.waitForEvent("allstop/revision")
	require.Len(t, e.getScope(threads["sender"].ID, "Messages"), 1)
	for _, message := range messages {
		require.Equal(t, message.Value, "["+e.listChildren(message)[0].Value+"]", message.Name)
	}
}

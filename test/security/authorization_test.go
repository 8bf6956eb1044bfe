//go:build linux

package security_test

import (
	"context"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
	"allstop/test/dapclient"
	"allstop/test/harness"
)

// listBuildOperations returns every command on a running build, in an order in which all succeed.
func listBuildOperations(build string) [][]string {
	return [][]string{
		{"logs", build}, {"trace", build}, {"audit", build}, {"share", build},
		{"pause", build}, {"inspect", build, "--json"}, {"refresh", build}, {"restart", build, "1"}, {"resume", build},
		{"kill", build},
	}
}

func attachDebugger(t *testing.T, configPath, build string) error {
	adapter, ctx := harness.StartAdapter(t), harness.NewContext(t)
	if err := adapter.BeginSession(ctx, "attach", dapclient.Object{"build": build, "config": configPath}, nil); err != nil {
		return err
	}
	return adapter.CallAdapter(ctx, "disconnect", dapclient.Object{}, nil)
}

func (p *pool) downloadArtifact(configPath, digest string) (result harness.Result, path string) {
	path = filepath.Join(p.t.TempDir(), "artifact")
	return p.runAs(configPath, "artifact", "get", digest, "--output", path), path
}

// requireNoAccess checks that the user of configPath can neither read nor change the build.
func (p *pool) requireNoAccess(configPath, build, digest string) {
	for _, operation := range append(listBuildOperations(build), []string{"wait", build}, []string{"debug", "--attach", build}, []string{"share", build, "stranger"}) {
		result := p.runAs(configPath, operation...)
		requireRefusal(p.t, result, exitPermission, "belongs to owner, who has not shared it")
		require.Empty(p.t, result.Stdout, operation)
	}
	require.ErrorContains(p.t, attachDebugger(p.t, configPath, build), "has not shared it")
	result, path := p.downloadArtifact(configPath, digest)
	requireRefusal(p.t, result, exitPermission, "not found, or .* has no permission")
	require.NoFileExists(p.t, path)
}

func TestAuthorization(t *testing.T) {
	t.Parallel()
	p := startPool(t)
	owner, sharedUser, otherUser := p.issueCredentials("user", "owner"), p.issueCredentials("user", "colleague"), p.issueCredentials("user", "stranger")
	operator := p.issueCredentials("administrator", "operator")

	for name, configPath := range map[string]string{"owner": owner, "colleague": sharedUser, "operator": operator} {
		p.runSubtest(name+" may do everything, on the record", func(t *testing.T, p *pool) {
			build, digest := p.submitIdleBuild(owner)
			if name == "colleague" {
				p.runAs(owner, "share", build, name).RequireSuccess(t)
				requireRefusal(t, p.runAs(sharedUser, "share", build, "stranger"), exitPermission, "only its owner")
			}
			require.NoError(t, attachDebugger(t, configPath, build))
			for _, operation := range listBuildOperations(build) {
				p.runAs(configPath, operation...).RequireSuccess(t)
			}
			requireRefusal(t, p.runAs(configPath, "wait", build), exitBuildFailed, "killed by "+name)
			require.Contains(t, p.runAs(configPath, "logs", build).RequireSuccess(t), digest)
			result, path := p.downloadArtifact(configPath, digest)
			result.RequireSuccess(t)
			require.Equal(t, "confidential", harness.ReadFile(t, path))
			expected := "(?s)owner +submit.*" + strings.ReplaceAll("U +attach.*U +pause.*U +restart.*U +resume.*U +kill", "U", name)
			require.Regexp(t, expected, p.runAs(owner, "audit", build).RequireSuccess(t))
		})
	}

	p.runSubtest("a stranger may do nothing to a running, stopped or ended build", func(t *testing.T, p *pool) {
		build, digest := p.submitIdleBuild(owner)
		p.requireNoAccess(otherUser, build, digest)
		p.runAs(owner, "pause", build).RequireSuccess(t)
		p.requireNoAccess(otherUser, build, digest)
		require.Equal(t, 1, int(p.InspectBuild(build).Epoch))
		p.runAs(owner, "kill", build).RequireSuccess(t)
		p.requireNoAccess(otherUser, build, digest)
		require.NotContains(t, p.RunAllstop("audit").RequireSuccess(t), "stranger")
	})

	p.runSubtest("only those who may debug a failed build open its cut", func(t *testing.T, p *pool) {
		result := p.runAs(owner, "run", "--json", harness.WriteProgram(t, "def main(): fail('confidential')"))
		build := harness.DecodeJSON[dapclient.Build](t, result.Stdout).Build
		for _, operation := range [][]string{{"inspect", build}, {"debug", "--attach", build}, {"dump", build, "--output", filepath.Join(t.TempDir(), "dump")}} {
			requireRefusal(t, p.runAs(otherUser, operation...), exitPermission, "has not shared it")
			p.runAs(operator, operation...).RequireSuccess(t)
		}
		require.Regexp(t, "operator +open failure", p.runAs(owner, "audit", build).RequireSuccess(t))
	})

	p.runSubtest("sharing can be withdrawn", func(t *testing.T, p *pool) {
		build, digest := p.submitIdleBuild(owner)
		guest := p.issueCredentials("user", "guest")
		p.runAs(operator, "share", build, "guest").RequireSuccess(t)
		waitForFollower := p.followLog(guest, build)
		p.runAs(owner, "share", build, "guest", "--remove").RequireSuccess(t)
		p.requireNoAccess(guest, build, digest)
		p.runAs(owner, "kill", build).RequireSuccess(t)
		require.Equal(t, exitPermission, waitForFollower())
	})

	p.runSubtest("a listing shows no result or error of another user", func(t *testing.T, p *pool) {
		p.runAs(owner, "run", harness.WriteProgram(t, "def main(): return 'confidential'")).RequireSuccess(t)
		requireRefusal(t, p.runAs(owner, "run", harness.WriteProgram(t, "def main(): fail('confidential')")), exitBuildFailed, "confidential")
		listing := p.runAs(otherUser, "ps", "--json").RequireSuccess(t)
		require.Contains(t, listing, "failed")
		require.NotContains(t, listing, "confidential")
	})

	p.runSubtest("only an administrator changes the pool", func(t *testing.T, p *pool) {
		for _, operation := range [][]string{
			{"audit"}, {"drain", "node-0"}, {"nodes", "remove", "node-0"}, {"credentials", "revoke", "user", "stranger"},
			{"controllers", "add", "controller-0", p.controllerAddress}, {"controllers", "remove", "controller-0"},
		} {
			requireRefusal(t, p.runAs(owner, operation...), exitPermission, "administrator")
		}
		p.runAs(operator, "credentials", "revoke", "user", "stranger").RequireSuccess(t)
		require.Regexp(t, "operator +revoke.*user stranger", p.runAs(operator, "audit").RequireSuccess(t))
	})
}

func TestSessionsNeedAccessAndAreAudited(t *testing.T) {
	t.Parallel()
	p := startPool(t)
	owner, guest := p.issueCredentials("user", "owner"), p.issueCredentials("user", "guest")
	program := harness.WriteProgram(t, `def main(): run_command(["sh", "-c", "echo confidential >file; false"])`)
	requireRefusal(t, p.runAs(owner, "run", program), exitBuildFailed, "exit code 1")
	operations := [][]string{
		{"shell", "b-1", "1", "--", "cat", "file"}, {"export", "b-1", "1", "--output-directory", t.TempDir()}, {"gdb", "b-1", "1"}, {"inspect", "b-1", "native"},
	}
	for _, operation := range operations {
		requireRefusal(t, p.runAs(guest, operation...), exitPermission, "has not shared it")
	}
	// The command line asks for the stop first, so the service needs a client of its own.
	config, err := client.LoadConfig(guest)
	require.NoError(t, err)
	guestClient, err := client.New(config)
	require.NoError(t, err)
	defer guestClient.Close()
	target := &pb.CommandTarget{Thread: 1}
	_, err = debugger.InspectCommands(t.Context(), guestClient, &pb.InspectCommandsRequest{Build: 1, Targets: []*pb.CommandTarget{target}})
	require.Equal(t, codes.PermissionDenied, status.Code(err))
	session := client.Session{Start: &pb.SessionStart{Build: 1, Target: target, Kind: pb.SessionKind_SESSION_KIND_SHELL}, Stdout: io.Discard, Stderr: io.Discard}
	_, err = guestClient.RunSession(t.Context(), session)
	require.Equal(t, codes.PermissionDenied, status.Code(err))

	p.runAs(owner, "share", "b-1", "guest").RequireSuccess(t)
	require.Equal(t, "confidential\n", p.runAs(guest, operations[0]...).RequireSuccess(t))
	p.runAs(guest, operations[1]...).RequireSuccess(t)
	requireRefusal(t, p.runAs(guest, operations[2]...), exitUsage, "has ended without a core file")
	require.Regexp(t, `(?s)guest +shell.*thread 1 on node-\d cat file.*guest +export.*guest +gdb`, p.runAs(owner, "audit", "b-1").RequireSuccess(t))

	session.HandleStarted = func(context.Context) <-chan *pb.SessionInput {
		p.runAs(owner, "share", "b-1", "guest", "--remove").RequireSuccess(t)
		inputs := make(chan *pb.SessionInput, 1)
		inputs <- &pb.SessionInput{Stdin: []byte("cat file\n")}
		return inputs
	}
	_, err = guestClient.RunSession(harness.NewContext(t), session)
	require.Equal(t, codes.PermissionDenied, status.Code(err))
}

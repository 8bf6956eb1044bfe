//go:build linux

// Package userfiles_test runs commands on the files of a client, which is the test process, and compares them with local runs.
package userfiles_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.starlark.net/starlark"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/internal/client/clientagent"
	"allstop/internal/client/exclusion"
	"allstop/internal/client/userfiles"
	"allstop/internal/exec/command"
	"allstop/internal/exec/userfilecache"
	"allstop/internal/store/artifact"
	"allstop/test/harness"
)

func TestMain(m *testing.M) {
	command.RunHelperIfRequested()
	harness.RunLongTests(m)
}

// buildProgram runs each command that the client answers with, in a thread on a node with the given labels.
const buildProgram = `
def run(argv, cwd, hints, env, check):
    result = run_on_user_files(argv, cwd, hints, env = env)
    if check and result.exit_code != 0:
        fail("the command has failed")
    return result
def main():
    result = None
    while True:
        labels, arguments = call_client(result)
        result = join_thread(spawn_thread(run, name = "command", labels = labels, *arguments))
`

// files maps a path to the text of a file, or to "-> " and the target of a link. A text that begins with "#!" is executable.
type files = map[string]string

// project is a directory of one user, with the subdirectories src and build.
type project struct {
	*testing.T
	cluster   *harness.Cluster
	pool      *client.Client
	directory string
	env       []string
	// buildName is the name of the build directory, and system is the label os of the nodes, if it matters.
	buildName, system string
	// checksExitCode makes a failed command fail its build.
	checksExitCode bool

	// The rest belongs to the current build.
	server                   *userfiles.Server
	build                    ids.Build
	requests, results        chan starlark.Value
	queryCount, uploadedSize atomic.Int64
}

func newProject(t *testing.T, cluster *harness.Cluster, user string, content files) *project {
	configPath := filepath.Join(t.TempDir(), "client.json")
	administrator, err := client.LoadConfig(cluster.ConfigPath)
	require.NoError(t, err)
	authority := filepath.Join(cluster.Directory, "authority")
	if _, err := os.Stat(authority); err != nil {
		authority = filepath.Join(cluster.Directory, "credentials")
	}
	harness.RunAllstop(t, "credentials", "issue", "user", user, "--authority", authority,
		"--controllers", strings.Join(administrator.Controllers, ","), "--output", configPath).RequireSuccess(t)
	config, err := client.LoadConfig(configPath)
	require.NoError(t, err)
	p := &project{T: t, cluster: cluster, directory: filepath.Join(t.TempDir(), user), env: []string{"PATH=/usr/bin:/bin"}, buildName: "build"}
	p.pool, err = client.New(config)
	require.NoError(t, err)
	t.Cleanup(p.pool.Close)
	p.writeFiles(content)
	return p
}

func (p *project) getPath(name string) string { return filepath.Join(p.directory, name) }

func (p *project) writeFiles(content files) {
	for name, text := range content {
		path := p.getPath(name)
		require.NoError(p, os.MkdirAll(filepath.Dir(path), 0o755))
		if target, isLink := strings.CutPrefix(text, "-> "); isLink {
			require.NoError(p, os.Symlink(target, path))
		} else if require.NoError(p, os.WriteFile(path, []byte(text), 0o644)); strings.HasPrefix(text, "#!") {
			require.NoError(p, os.Chmod(path, 0o755))
		}
	}
}

// startBuild begins another build, whose client knows only what the last one has saved.
func (p *project) startBuild() {
	ctx := harness.NewContext(p)
	if p.server != nil {
		require.NoError(p, p.server.Close())
		_, err := p.pool.KillBuild(ctx, p.build)
		require.NoError(p, err)
	}
	require.NoError(p, os.MkdirAll(p.getPath(p.buildName), 0o755))
	var build atomic.Uint64
	exclusions, roots := exclusion.NewTracker(p.getPath(p.buildName), "build.ninja"), []string{p.getPath(p.buildName), p.getPath("src")}
	p.Cleanup(exclusions.Close)
	userfiles.ReadRules(exclusions, roots)
	server := userfiles.NewServer(userfiles.Config{
		User: p.pool.GetIdentity().Name, Roots: roots, Exclusions: exclusions, StatePath: p.getPath("state"), SharedStatePath: p.getPath("shared"),
		Upload: func(ctx context.Context, sources []artifact.Source) ([]*pb.ArtifactRef, error) {
			p.uploadedSize.Add(sources[0].Artifact.Size)
			return p.pool.UploadInputs(ctx, ids.Build(build.Load()), sources)
		},
	})
	runner, err := command.NewInPlaceRunner(command.FreezerSignal)
	require.NoError(p, err)
	p.Cleanup(runner.Close)
	requests, results := make(chan starlark.Value), make(chan starlark.Value, 1)
	agent, err := clientagent.New(clientagent.Config{
		Pool: p.pool, Commands: runner.NewGroup("test"),
		HandleQuery: func(ctx context.Context, query []byte) ([]byte, error) {
			p.queryCount.Add(1)
			return server.AnswerQuery(ctx, query)
		},
		HandleCall: func(ctx context.Context, call *clientagent.Call) (starlark.Value, error) {
			if call.Payload != starlark.None {
				results <- call.Payload
			}
			select {
			case request := <-requests:
				return request, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		},
	})
	require.NoError(p, err)
	p.Cleanup(agent.Close)
	prepared, err := client.PrepareBuild(ctx, client.Submission{File: harness.WriteProgram(p, buildProgram)})
	require.NoError(p, err)
	prepared.Options.ClientKeyDigest = agent.GetKeyDigest()
	status, err := p.pool.SubmitBuild(ctx, prepared)
	require.NoError(p, err)
	build.Store(uint64(status.Build))
	agent.JoinBuild(status.Build)
	p.server, p.build, p.requests, p.results = server, status.Build, requests, results
	p.queryCount.Store(0)
	p.uploadedSize.Store(0)
}

// job is a shell command in the build directory.
type job struct {
	*userfiles.Job
	project *project
	script  string
	// editHints, unless nil, lets the client claim what is not true of its machine.
	editHints func(*pb.FileHints)
}

// beginJob replaces SRC in script with the source directory. A script with " -c " is a compilation to out.o.
func (p *project) beginJob(script string, adjustments ...func(*userfiles.JobConfig)) *job {
	if p.server == nil {
		p.startBuild()
	}
	script = strings.ReplaceAll(script, "SRC", p.getPath("src"))
	words := strings.Fields(script)
	config := userfiles.JobConfig{Directory: p.getPath(p.buildName), Env: p.env, Programs: words[:1], Arguments: words[1:]}
	if index := slices.Index(words, "-c"); index >= 0 {
		script += " -MD -MF out.d -o out.o"
		config.Inputs, config.ReplacedOutputs, config.Depfile = words[index+1:index+2], []string{"out.o"}, "out.d"
		config.IsRelocatable, config.PreprocessorArgv = true, []string{"/bin/sh", "-c", script + " -E -P -w"}
	}
	for _, adjust := range adjustments {
		adjust(&config)
	}
	return &job{Job: p.server.BeginJob(config), project: p, script: script}
}

// outcome is that of one run.
type outcome struct {
	*userfiles.Verification
	output, reason string
	exitCode       int
	isCached       bool
}

func (j *job) startRun() {
	p := j.project
	hints, err := j.EncodeHints()
	require.NoError(p, err)
	if j.editHints != nil {
		decoded := &pb.FileHints{}
		require.NoError(p, userfilecache.DecodeMessage(hints, decoded))
		j.editHints(decoded)
		hints = userfilecache.EncodeMessage(decoded)
	}
	env, labels := starlark.NewDict(0), starlark.NewDict(0)
	for _, entry := range p.env {
		name, value, _ := strings.Cut(entry, "=")
		require.NoError(p, env.SetKey(starlark.String(name), starlark.String(value)))
	}
	if p.system != "" {
		require.NoError(p, labels.SetKey(starlark.String("os"), starlark.String(p.system)))
	}
	argv := starlark.Tuple{starlark.String("/bin/sh"), starlark.String("-c"), starlark.String(j.script)}
	p.requests <- starlark.Tuple{labels, starlark.Tuple{argv, starlark.String(p.getPath(p.buildName)), starlark.Bytes(hints), env, starlark.Bool(p.checksExitCode)}}
}

func (j *job) finishRun() (o outcome) {
	p := j.project
	var result starlark.Value
	select {
	case result = <-p.results:
	case <-harness.NewContext(p).Done():
		require.FailNow(p, "the command has not ended", j.script)
	}
	getField := func(name string) starlark.Value {
		field, err := result.(starlark.HasAttrs).Attr(name)
		require.NoError(p, err)
		return field
	}
	var err error
	o.Verification, err = j.VerifyReport([]byte(getField("report").(starlark.Bytes)))
	require.NoError(p, err)
	require.NoError(p, starlark.AsInt(getField("exit_code"), &o.exitCode))
	o.output, o.reason, o.isCached = string(getField("stdout").(starlark.String)), string(getField("reason").(starlark.String)), bool(getField("cached").Truth())
	return o
}

func (j *job) runOnce() outcome {
	j.startRun()
	return j.finishRun()
}

// runScript repeats script while the node's facts are stale.
func (p *project) runScript(script string, adjustments ...func(*userfiles.JobConfig)) (o outcome) {
	p.Helper()
	j := p.beginJob(script, adjustments...)
	for range 3 {
		if o = j.runOnce(); o.ChangedPath == "" {
			return o
		}
	}
	require.FailNow(p, "the facts stay stale", "%s: %s", script, o.ChangedPath)
	return o
}

// requireLocalResult checks that script has the output and the files on a node that it has here, where it then runs.
func (p *project) requireLocalResult(script string, adjustments ...func(*userfiles.JobConfig)) outcome {
	p.Helper()
	o := p.runScript(script, adjustments...)
	require.Empty(p, o.FallbackReason+o.LostPath, script)
	require.Zero(p, o.exitCode, "%s\n%s", script, o.output)
	local := exec.Command("/bin/sh", "-c", p.beginJob(script).script)
	local.Dir, local.Env = p.getPath(p.buildName), p.env
	expected, err := local.CombinedOutput()
	require.NoError(p, err, "%s", expected)
	require.Equal(p, string(expected), o.output, script)
	for _, change := range o.Changes {
		if change.Kind != pb.FileKind_FILE_KIND_REGULAR {
			continue
		}
		content, err := os.ReadFile(change.Path)
		require.NoError(p, err, script)
		if change.Artifact == nil {
			// A compiler wraps the lines of a depfile by their length.
			listWords := func(text []byte) []string { return strings.Fields(strings.ReplaceAll(string(text), "\\\n", "")) }
			require.Equal(p, listWords(content), listWords(change.Content), script)
			continue
		}
		actual, err := p.pool.ReadArtifact(p.Context(), change.Artifact, change.Path)
		require.NoError(p, err)
		require.True(p, slices.Equal(content, actual), "%s: %s differs", script, change.Path)
	}
	return o
}

func runOnHost(t *testing.T, directory, script string) {
	local := exec.Command("sh", "-ec", script)
	local.Dir = directory
	output, err := local.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func startCluster(t *testing.T) *harness.Cluster {
	return harness.StartCluster(t, 3, "--controllers", "1")
}

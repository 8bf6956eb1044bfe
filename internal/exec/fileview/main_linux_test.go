package fileview

import (
	"context"
	"crypto/sha256"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/filetree"
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
)

func TestMain(m *testing.M) {
	command.RunHelperIfRequested()
	os.Exit(m.Run())
}

// Neither root exists on the host. The first needs a new entry in "/", and the second one in another directory.
const (
	sourceRoot = "/allstop-test/my source"
	buildRoot  = "/usr/allstop-test-build"
)

// files maps a path relative to sourceRoot, or an absolute one, to the text of a file, to "-> " and the target of
// a link, or to one of the constants below. A text that begins with "#!" is executable.
type files = map[string]string

const directoryText, deletedText = "(directory)", "(deleted)"

// fixture is a Store whose artifacts are in memory.
type fixture struct {
	testing.TB
	*Store
	group    *command.Group
	contents sync.Map
	uploads  []*pb.WorkspaceFile
	// beforeCopy, unless nil, precedes the creation of each file, and can fail it.
	beforeCopy func(ctx context.Context, content string) error
	// handleFetch, unless nil, gets the arguments of each call of FetchPinned.
	handleFetch func(refs []*pb.ArtifactRef)
}

func newFixture(t testing.TB, config command.Config) *fixture {
	directory := t.TempDir()
	config.Directory, config.HiddenPaths, config.Slots = filepath.Join(directory, "commands"), []string{directory}, 8
	runner, err := command.NewRunner(config)
	if err != nil && config.Freezer == command.FreezerCgroup {
		t.Skip(err)
	}
	require.NoError(t, err)
	f := &fixture{TB: t, group: runner.NewGroup("test")}
	service, err := OpenService(ServiceConfig{Directory: filepath.Join(directory, "views"), Capacity: 1 << 30, Sandbox: runner.DescribeSandbox(), Artifacts: f})
	require.NoError(t, err)
	f.Store = service.NewStore(f.newConfig("alice"))
	t.Cleanup(func() {
		runner.Close()
		f.Close()
	})
	return f
}

func (f *fixture) newConfig(owner string) Config {
	return Config{
		GetOwner:     func() string { return owner },
		ReadManifest: func(ctx context.Context, ref *pb.ArtifactRef) ([]byte, error) { return f.ReadArtifact(ctx, 0, ref) },
		ListUploads:  func() ([]*pb.WorkspaceFile, error) { return f.uploads, nil },
	}
}

// beginBuild replaces the store with that of another build on the same node.
func (f *fixture) beginBuild(owner string) {
	f.Close()
	f.Store = f.NewStore(f.newConfig(owner))
}

func (f *fixture) ReadArtifact(_ context.Context, _ ids.Build, ref *pb.ArtifactRef) ([]byte, error) {
	return []byte(f.getContent(ref)), nil
}

func (f *fixture) PrefetchArtifact(context.Context, ids.Build, *pb.ArtifactRef) error { return nil }

func (f *fixture) FetchPinned(_ context.Context, _ ids.Build, refs ...*pb.ArtifactRef) error {
	if f.handleFetch != nil {
		f.handleFetch(refs)
	}
	return nil
}

func (f *fixture) putContent(content string, isExecutable bool) *pb.ArtifactRef {
	digest := sha256.Sum256([]byte(content))
	f.contents.Store(digest, content)
	return &pb.ArtifactRef{Digest: digest[:], Size: int64(len(content)), Executable: isExecutable}
}

func (f *fixture) getContent(ref *pb.ArtifactRef) string {
	content, _ := f.contents.Load([sha256.Size]byte(ref.Digest))
	return content.(string)
}

func (f *fixture) CopyToFile(ctx context.Context, _ ids.Build, ref *pb.ArtifactRef, path string) error {
	if f.beforeCopy != nil {
		if err := f.beforeCopy(ctx, f.getContent(ref)); err != nil {
			return err
		}
	}
	return os.WriteFile(path, []byte(f.getContent(ref)), 0o600)
}

func (f *fixture) storeFile(file *os.File) (*pb.ArtifactRef, error) {
	info, err := file.Stat()
	require.NoError(f, err)
	content, err := io.ReadAll(file)
	return f.putContent(string(content), info.Mode()&0o100 != 0), err
}

func (f *fixture) convertFiles(layer files) (entries []*pb.TreeEntry) {
	for _, name := range slices.Sorted(maps.Keys(layer)) {
		entry, text := &pb.TreeEntry{Path: name}, layer[name]
		if !filepath.IsAbs(name) {
			entry.Path = sourceRoot + "/" + name
		}
		switch target, isLink := strings.CutPrefix(text, "-> "); {
		case isLink:
			entry.Kind = &pb.TreeEntry_Link{Link: target}
		case text == directoryText:
			entry.Kind = &pb.TreeEntry_Directory{Directory: true}
		case text == deletedText:
			entry.Kind = &pb.TreeEntry_Deleted{Deleted: true}
		default:
			entry.Kind = &pb.TreeEntry_File{File: f.putContent(text, strings.HasPrefix(text, "#!"))}
		}
		entries = append(entries, entry)
	}
	return entries
}

func (f *fixture) newTree(first files, layers ...files) *filetree.Tree {
	tree, err := filetree.NewTree([]string{sourceRoot, buildRoot}, f.convertFiles(first))
	require.NoError(f, err)
	for _, layer := range layers {
		tree = f.applyFiles(tree, layer)
	}
	return tree
}

func (f *fixture) applyFiles(tree *filetree.Tree, layer files) *filetree.Tree {
	tree, err := tree.ApplyChanges(f.convertFiles(layer))
	require.NoError(f, err)
	return tree
}

// run is a command with its session.
type run struct {
	*Session
	fixture *fixture
	command *command.Command
}

func (f *fixture) startProcess(tree *filetree.Tree, process command.Process) *run {
	r, err := f.tryProcess(tree, process)
	require.NoError(f, err)
	return r
}

func (f *fixture) tryProcess(tree *filetree.Tree, process command.Process) (*run, error) {
	started, err := f.group.NewCommand()
	require.NoError(f, err)
	require.NoError(f, started.CreateDirectory(nil))
	session, err := f.StartSession(f.Context(), tree, &process, started.KillProcesses)
	require.NoError(f, err)
	return &run{session, f, started}, started.StartProcess(f.Context(), process)
}

func (f *fixture) startScript(tree *filetree.Tree, script string) *run {
	process := command.Process{Argv: []string{"sh", "-ec", script}}
	if tree != nil {
		process.WorkPath = sourceRoot
	}
	return f.startProcess(tree, process)
}

// waitForSuccess returns the stdout of the command.
func (r *run) waitForSuccess() string {
	r.fixture.Helper()
	<-r.command.Done()
	require.NoError(r.fixture, r.EndTransfers())
	stdout, stderr := r.command.ReadOutput()
	require.Zero(r.fixture, r.command.GetExit().Code, "stdout: %s\nstderr: %s", stdout, stderr)
	return string(stdout)
}

func (r *run) listChangedFiles() files {
	changes, err := r.ListChanges(r.fixture.storeFile)
	require.NoError(r.fixture, err)
	changed := files{}
	for _, change := range changes {
		text := "-> " + change.GetLink()
		switch {
		case change.GetFile() != nil:
			text = r.fixture.getContent(change.GetFile())
		case change.GetDirectory():
			text = directoryText
		case change.GetDeleted():
			text = deletedText
		}
		changed[strings.TrimPrefix(change.Path, sourceRoot+"/")] = text
	}
	return changed
}

// recordDependencies runs script, which must be cacheable.
func (f *fixture) recordDependencies(tree *filetree.Tree, script string) []*pb.Dependency {
	f.Helper()
	r := f.startScript(tree, script)
	r.waitForSuccess()
	dependencies, uncacheableReason := r.ListDependencies()
	require.Empty(f, uncacheableReason, script)
	require.Empty(f, f.findDifference(tree, dependencies), script)
	r.command.Close()
	return dependencies
}

func (f *fixture) findDifference(tree *filetree.Tree, dependencies []*pb.Dependency) string {
	return f.FindDifference(tree, dependencies, time.Now())
}

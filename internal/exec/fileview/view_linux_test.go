package fileview

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
)

func TestCommandSeesLayersAndFetchesOnlyWhatItUses(t *testing.T) {
	users := []string{""}
	if os.Geteuid() == 0 {
		users = append(users, "nobody")
	}
	for _, user := range users {
		f := newFixture(t, command.Config{User: user})
		f.beforeCopy = func(_ context.Context, content string) error {
			if content == "unused" {
				return errors.New("an unused file was fetched")
			}
			return nil
		}
		first := f.newTree(files{"thé": "1", "d/old": "unused", "d/kept": "2", "e/unused": "unused", "link": "-> d/../d", "tool": "#!/bin/sh\necho tool", "gone/x": "x"})
		second := f.applyFiles(first, files{"thé": "3", "d/old": deletedText, "d/new": "4", buildRoot + "/generated": "5"})
		r := f.startScript(second, `pwd; cat thé link/* `+buildRoot+`/generated; ./tool; ls d
			printf 6 >>thé; touch d/kept; mv d/new moved; rm -r gone; mkdir -p gone/y; ln -s thé made; mkfifo fifo; printf 7 >`+buildRoot+`/out`)
		require.Equal(t, sourceRoot+"\n3245tool\nkept\nnew\n", r.waitForSuccess())
		require.Equal(t, files{
			"thé": "36", "d/kept": "2", "d/new": deletedText, "moved": "4", "gone/x": deletedText, "gone/y": directoryText, "made": "-> thé", buildRoot + "/out": "7",
		}, r.listChangedFiles())
		require.Equal(t, "3", f.startScript(second, "cat thé").waitForSuccess())
		require.Equal(t, "1", f.startScript(first, "cat thé; test ! -e d/new").waitForSuccess())
	}
}

// TestViewEqualsRealDirectory runs random scripts in a chain of trees, and in one directory of the host.
func TestViewEqualsRealDirectory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.Config{})
	operations := []string{
		"echo $RANDOM_TEXT >P", "echo more >>P", "mkdir -p P", "mkdir -p P", "rm -r P", "rmdir P", "cp -P P P", "cat P", "ls -F P", "chmod +x P",
		"ln -sn P P", "test -f P && mv -T P P", "(cd -P P && cat P)",
	}
	const listing = `find . -printf '%p %y %m %l\n' | sort; find . -type f | sort | xargs -r cat`
	for seed := range uint64(6) {
		random, directory, tree := rand.New(rand.NewPCG(seed, 0)), t.TempDir(), f.newTree(nil)
		require.NoError(t, os.Chmod(directory, 0o755))
		var history []*pb.TreeEntry
		for step := range 10 {
			script := fmt.Sprintf("set +e; umask 022; RANDOM_TEXT=%d\n", random.Uint32())
			for range 10 {
				line := operations[random.IntN(len(operations))]
				for range 3 {
					name := fmt.Sprintf("%c/%c/%c", 'a'+random.IntN(3), 'a'+random.IntN(2), 'a'+random.IntN(2))[:1+2*random.IntN(3)]
					line = strings.Replace(strings.Replace(line, "P && mv -T P", name+" && mv -T "+name, 1), " P", " "+name, 1)
					line = strings.Replace(line, ">P", ">"+name, 1)
				}
				script += line + "; echo $?\n"
			}
			if step%3 == 0 {
				script += listing
			}
			reference := exec.Command("sh", "-c", script)
			reference.Dir, reference.Env = directory, []string{"PATH=/usr/bin:/bin"}
			expected, err := reference.Output()
			require.NoError(t, err)
			r := f.startScript(tree, script)
			require.Equal(t, string(expected), r.waitForSuccess(), "seed %d, step %d:\n%s", seed, step, script)
			changes, err := r.ListChanges(f.storeFile)
			require.NoError(t, err)
			// The next script inherits the lower layer, and every third one that of an earlier script.
			if step%3 != 1 {
				r.command.Close()
			} else {
				defer r.command.Close()
			}
			// Halfway, a new build begins with all files in its first layer.
			if history = append(history, changes...); step == 4 {
				tree, err = filetree.NewTree(tree.Roots, history)
			} else {
				tree, err = tree.ApplyChanges(changes)
			}
			require.NoError(t, err)
		}
	}
}

func TestFreezeDoesNotWaitForATransfer(t *testing.T) {
	for _, freezer := range []string{command.FreezerCgroup, command.FreezerSignal} {
		t.Run(freezer, func(t *testing.T) {
			f := newFixture(t, command.Config{Freezer: freezer})
			requested, delivered := make(chan struct{}), make(chan struct{})
			f.beforeCopy = func(ctx context.Context, _ string) error {
				requested <- struct{}{}
				select {
				case <-delivered:
				case <-ctx.Done():
				}
				return ctx.Err()
			}
			tree := f.newTree(files{"tool": "#!/bin/sh\ncat data", "data": "content", "other": ""})
			r := f.startScript(tree, "./tool; echo")
			for range 2 {
				<-requested
				for range 3 {
					<-f.group.FreezeCommands()
					f.group.ThawCommands()
				}
				<-f.group.FreezeCommands()
				delivered <- struct{}{}
				f.group.ThawCommands()
			}
			require.Equal(t, "content\n", r.waitForSuccess())

			r = f.startScript(tree, "cat other")
			<-requested
			r.command.Close()
			require.Equal(t, command.KilledExitCode, r.command.GetExit().Code)
			require.NoDirExists(t, r.directory)
		})
	}
}

func TestFailedTransferKillsTheCommand(t *testing.T) {
	f := newFixture(t, command.Config{})
	f.beforeCopy = func(context.Context, string) error { return os.ErrDeadlineExceeded }
	r := f.startScript(f.newTree(files{"data": ""}), "cat data || true; sleep 600")
	<-r.command.Done()
	require.ErrorIs(t, r.EndTransfers(), os.ErrDeadlineExceeded)
	require.ErrorContains(t, r.EndTransfers(), sourceRoot+"/data")
}

func TestExitsOfChildrenInterruptNoCall(t *testing.T) {
	f := newFixture(t, command.Config{})
	f.startScript(f.newTree(files{"data": ""}), `for i in $(seq 100); do sleep 0.001 & for j in $(seq 100); do test -f data; done; done`).waitForSuccess()
}

func TestManifestCannotNameForeignArtifacts(t *testing.T) {
	f := newFixture(t, command.Config{})
	entries := f.convertFiles(files{"foreign": "secret", "uploaded": "own"})
	f.uploads = []*pb.WorkspaceFile{{Artifact: entries[1].GetFile()}}
	loadManifest := func(manifest *pb.TreeManifest) (*pb.ArtifactRef, error) {
		encoded, err := manifest.MarshalVT()
		require.NoError(t, err)
		ref := f.putContent(string(encoded), false)
		_, err = f.LoadTree(t.Context(), &pb.CommandView{Tree: ref})
		return ref, err
	}
	roots := []string{sourceRoot}
	valid, err := loadManifest(&pb.TreeManifest{FormatVersion: 1, Roots: roots, Entries: entries[1:]})
	require.NoError(t, err)
	for expected, manifest := range map[string]*pb.TreeManifest{
		"foreign is not in the workspace": {FormatVersion: 1, Roots: roots, Entries: entries},
		"write_tree did not make it":      {FormatVersion: 1, Parent: valid, Entries: entries},
		"format version of the tree is 2": {FormatVersion: 2},
		"outside the roots":               {FormatVersion: 1, Roots: []string{buildRoot}, Entries: entries[1:]},
		"outside the other roots":         {FormatVersion: 1, Roots: []string{"/a", "/a-b", "/a/b"}},
		`a root is "/"`:                   {FormatVersion: 1, Roots: []string{"/"}},
	} {
		_, err := loadManifest(manifest)
		require.ErrorContains(t, err, expected)
	}
}

func TestRootsAtUnusualPaths(t *testing.T) {
	f, directory := newFixture(t, command.Config{}), t.TempDir()
	runOnHost(t, "cd "+directory+"; mkdir real; touch real/host file; ln -s real link")
	startInRoot := func(root string) (*run, error) {
		tree, err := filetree.NewTree([]string{root}, f.convertFiles(files{root + "/own": ""}))
		require.NoError(t, err)
		return f.tryProcess(tree, command.Process{Argv: []string{"sh", "-ec", "pwd -P; ls; touch new /tmp/new; test -e " + directory}, WorkPath: root})
	}
	for _, root := range []string{directory + "/real", directory + "/link", directory + "/link/a", directory + "/file/a,b:c", "/tmp/allstop-absent/a", f.directory} {
		r, err := startInRoot(root)
		require.NoError(t, err, root)
		require.Equal(t, root+"\nown\n", r.waitForSuccess())
	}
	runOnHost(t, "cd "+directory+`; test "$(echo * real/*)" = "file link real real/host"`)
	for _, root := range []string{"/proc", "/proc/sys", "/allstop/work"} {
		_, err := startInRoot(root)
		require.ErrorContains(t, err, "reserves this path")
	}
}

func TestChangeOfRootFailsOnlyACommandWithATree(t *testing.T) {
	f := newFixture(t, command.Config{})
	const script = "chroot /usr true || true"
	r := f.startScript(f.newTree(nil), script)
	<-r.command.Done()
	require.ErrorContains(t, r.EndTransfers(), "change its root directory")
	r = f.startScript(nil, script)
	r.waitForSuccess()
	_, uncacheableReason := r.ListDependencies()
	require.Contains(t, uncacheableReason, "change its root directory")
}

func TestOpenedDirectoryOfATreeKeepsItsTimes(t *testing.T) {
	f := newFixture(t, command.Config{})
	tree := f.newTree(files{"data/a": "1", "data/nested/b": "2", "data/link": "-> a"})
	f.startScript(tree, `exec 3<data; before=$(stat -c %z data); sleep 0.02; cat data/* data/nested/* || true; test "$(stat -c %z data)" = "$before"`).waitForSuccess()
	f.startScript(tree, "tar cf /tmp/data.tar data").waitForSuccess()
}

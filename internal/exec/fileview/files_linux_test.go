package fileview

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
)

func TestPackedFileNeedsItsContentInAnUploadedPack(t *testing.T) {
	f := newFixture(t, command.Config{})
	// runBuild follows the earlier ones, whose layer it inherits.
	runBuild := func(upload, pack string, offset uint32) error {
		f.beginBuild("alice")
		f.uploads = []*pb.WorkspaceFile{{Artifact: f.putContent(upload, false)}}
		entries := f.convertFiles(files{"data": "secret"})
		entries[0].PackNumber, entries[0].PackOffset = 1, offset
		manifest := &pb.TreeManifest{FormatVersion: 1, Roots: []string{sourceRoot}, Entries: entries, Packs: []*pb.ArtifactRef{f.putContent(pack, false)}}
		encoded, err := manifest.MarshalVT()
		require.NoError(t, err)
		tree, err := f.LoadTree(t.Context(), &pb.CommandView{Tree: f.putContent(string(encoded), false)})
		if err != nil {
			return err
		}
		r := f.startScript(tree, "cat data")
		defer r.Close()
		if <-r.command.Done(); r.EndTransfers() == nil {
			require.Equal(t, "secret", r.waitForSuccess())
		}
		return r.EndTransfers()
	}
	require.NoError(t, runBuild("a secret.", "a secret.", 2))
	require.ErrorContains(t, runBuild("a guessed", "a guessed", 2), "its content in a pack has digest")
	require.ErrorContains(t, runBuild("secret", "a secret.", 2), "is not in the workspace")
	require.ErrorContains(t, runBuild("a secret.", "a secret.", 4), "within one of 1 packs")
}

func TestDeclaredInputsAreCreatedBeforeTheStartAndNotRecorded(t *testing.T) {
	f := newFixture(t, command.Config{})
	var copyCount atomic.Int64
	f.beforeCopy = func(context.Context, string) error {
		copyCount.Add(1)
		return nil
	}
	tree := f.newTree(files{"a/old.o": "1", "a/undeclared": "2"}, files{"a/b/new.o": "3"})
	inputs := ListInputs(tree, sourceRoot, []string{"a/old.o", sourceRoot + "/a/b/new.o", "a/../a/old.o", "a", "/bin/sh"})
	session, err := f.StartSession(t.Context(), tree, &command.Process{Argv: []string{"true"}, WorkPath: sourceRoot}, nil, inputs...)
	require.NoError(t, err)
	defer session.Close()
	require.EqualValues(t, 2, copyCount.Load())
	require.NotContains(t, session.ListAccesses().String(), sourceRoot+"/a")
}

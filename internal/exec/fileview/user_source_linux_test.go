package fileview

import (
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/exec/userfilecache"
)

// CopyToFile alone would connect to the holder of each input.
func TestUncachedInputsAreFetchedInOneBatch(t *testing.T) {
	f := newFixture(t, command.Config{})
	if !f.Sandbox.IsIsolated {
		t.Skip("the agent cannot create namespaces")
	}
	var mutex sync.Mutex
	var batchSizes []int
	f.handleFetch = func(refs []*pb.ArtifactRef) {
		mutex.Lock()
		defer mutex.Unlock()
		batchSizes = append(batchSizes, len(refs))
	}
	fetchInputs := func(contents ...string) {
		hints := &pb.FileHints{Platform: runtime.GOOS + "/" + runtime.GOARCH}
		for _, content := range contents {
			secret, size, err := userfilecache.ComputeSecret(strings.NewReader(content))
			require.NoError(t, err)
			hints.Facts = append(hints.Facts, &pb.FileFact{
				Path: sourceRoot + "/" + content, Kind: pb.FileKind_FILE_KIND_REGULAR, Size: size, Proof: secret.ComputeProof("alice"), Artifact: f.putContent(content, false),
			})
		}
		userFiles, err := f.OpenUserFiles(userfilecache.EncodeMessage(hints))
		require.NoError(t, err)
		batchSizes = nil
		userFiles.FetchInputs(t.Context())
	}
	fetchInputs("a", "b", "c")
	require.Equal(t, []int{3, 1, 1, 1}, batchSizes)
	fetchInputs("a", "b", "c", "d", "e")
	require.Equal(t, []int{2, 1, 1}, batchSizes)
	require.Equal(t, int64(5), f.files.fileCount.Load())
}

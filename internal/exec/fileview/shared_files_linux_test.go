package fileview

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/exec/command"
)

func TestFileThatOneBuildWaitsForBlocksNoOtherBuild(t *testing.T) {
	f := newFixture(t, command.Config{})
	key := fileKey{path: "/sdk/library", permissions: 0o644, size: 4}
	writeContent := func(file *cachedFile) error { return os.WriteFile(file.path, []byte("text"), 0o644) }
	started, resumed, files := make(chan struct{}), make(chan struct{}), make(chan *cachedFile, 1)
	go func() {
		file, _ := f.provideFile(t.Context(), fileRequest{key: key, writeContent: func(file *cachedFile) error { // The file is nil after an error.
			close(started)
			<-resumed
			return writeContent(file)
		}})
		files <- file
	}()
	<-started
	other := f.NewStore(f.newConfig("bob"))
	defer other.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	file, err := other.provideFile(ctx, fileRequest{key: key, writeContent: writeContent})
	close(resumed)
	require.Same(t, file, <-files, "error: %v", err)
	require.NoError(t, err)
	require.Equal(t, int64(1), f.files.fileCount.Load())
}

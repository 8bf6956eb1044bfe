package outputdownload

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

// Exactly one of the two may create the file.
func TestNewOutputReplacesNoFileThatIsCreatedConcurrently(t *testing.T) {
	directory := t.TempDir()
	for index := range 500 {
		change := &stagedChange{FileFact: &pb.FileFact{Path: fmt.Sprint(directory, "/", index), Kind: pb.FileKind_FILE_KIND_REGULAR, Permissions: 0o600}, stagingPath: directory + "/staged"}
		require.NoError(t, os.WriteFile(change.stagingPath, nil, 0o600))
		isStarted, creationErr := make(chan struct{}), make(chan error)
		go func() {
			close(isStarted)
			// The calls vary the moment of the creation.
			for range index % 50 {
				isPresent(directory)
			}
			creationErr <- os.Symlink("target", change.Path)
		}()
		<-isStarted
		installationErr := new(transaction).createEntry(change)
		require.NotEqual(t, <-creationErr == nil, installationErr == nil)
	}
}

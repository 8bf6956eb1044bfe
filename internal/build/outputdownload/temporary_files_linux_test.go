package outputdownload

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestTemporaryFilesChangeNoExistingPath(t *testing.T) {
	directory, stagingPath := t.TempDir(), t.TempDir()+"/content"
	t.Setenv("TMPDIR", directory)
	require.NoError(t, os.WriteFile(stagingPath, []byte("new"), 0o600))
	require.NoError(t, os.WriteFile(directory+"/file", []byte("old"), 0o600))
	require.NoError(t, os.Mkdir(directory+"/existing", 0o700))
	staged := StagedChanges{
		{FileFact: &pb.FileFact{Path: "/existing", Kind: pb.FileKind_FILE_KIND_DIRECTORY}},
		{FileFact: &pb.FileFact{Path: "/link", Kind: pb.FileKind_FILE_KIND_LINK, Text: "existing"}},
	}
	for _, name := range []string{"/file", "/existing/a", "/link/a", "/../a", "/report\xff"} {
		staged = append(staged, stagedChange{FileFact: &pb.FileFact{Path: name, Kind: pb.FileKind_FILE_KIND_REGULAR}, stagingPath: stagingPath})
	}
	copyDirectory, err := InstallTemporaryFiles(staged)
	require.ErrorContains(t, err, `"link/a" is not in a directory`)
	content, err := os.ReadFile(directory + "/file")
	require.NoError(t, err)
	require.Equal(t, "old", string(content))
	require.NoFileExists(t, directory+"/existing/a")
	require.NoFileExists(t, directory+"/../a")
	require.NoFileExists(t, directory+"/a")
	require.FileExists(t, copyDirectory+"/report\xff")
}

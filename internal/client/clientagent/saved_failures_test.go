package clientagent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
)

func TestSavedFailureOfVersion1OpensWithItsProgram(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	failures, err := getFailuresDirectory()
	require.NoError(t, err)
	directory := getFailurePath(failures, []byte{1}, 2)
	encoded, err := proto.Marshal(&pb.SavedFailure{FormatVersion: 1, Pids: []uint32{7}})
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(directory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, savedFailureName), encoded, 0o600))

	arguments, err := findSavedFailure([]byte{1}, 2).listDebuggerArguments(&pb.SessionStart{}, t.TempDir())
	require.NoError(t, err)
	require.Equal(t, []string{"gdb", "--quiet", filepath.Join(directory, "7.program"), filepath.Join(directory, "7")}, arguments)
}

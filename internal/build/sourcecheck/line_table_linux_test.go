package sourcecheck

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDefaultedFunctionFitsTheLineTableOfClang(t *testing.T) {
	if _, err := exec.LookPath("clang++"); err != nil {
		t.Skip(err)
	}
	const source = "struct Base { virtual ~Base() = default; };\nstatic Base instance;\nint main() { return 0; }\n"
	directory := t.TempDir()
	sourcePath, programPath := filepath.Join(directory, "main.cpp"), filepath.Join(directory, "program")
	require.NoError(t, os.WriteFile(sourcePath, []byte(source), 0o600))
	command := exec.Command("clang++", "-g", "main.cpp", "-o", programPath)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	info, err := os.Stat(sourcePath)
	require.NoError(t, err)
	require.False(t, contradictsLineTable(programPath, info, []byte(source)))
	require.True(t, contradictsLineTable(programPath, info, []byte("\n"+source)))
}

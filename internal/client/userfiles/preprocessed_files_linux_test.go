package userfiles

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness/knownbug"
)

func TestLineMarkersRelativeToAnotherDirectoryWithholdTheFile(t *testing.T) {
	for source, isSent := range map[string]bool{
		"licensed/solver.c": false, "solver.c": false, "key.h": false, "../public.c": true, `../\303\251.c`: true,
	} {
		directory := t.TempDir()
		writeTree(t, directory, map[string]string{
			".allstopignore": "/licensed/\n/key.h\n", "licensed/solver.c": "", "key.h": "", "public.c": "", "é.c": "",
			"build/key.h": "", "build/copy.c": `# 0 "` + source + "\"\n",
		})
		require.Equal(t, isSent, NewServer(Config{Roots: []string{directory + "/build", directory}}).CanSendFile(directory+"/build/copy.c"), source)
	}
}

func TestLineMarkerOfAnExcludedFileThatAlsoNamesABuildFileWithholdsTheCopy(t *testing.T) {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{
		".allstopignore": "/licensed/\n", "licensed/a.c": "int key;\n", "build/a.c": "", "build/copy.c": "# 0 \"a.c\"\nint key;\n",
	})
	knownbug.ExpectFailure(t, "files-36", false, NewServer(Config{Roots: []string{directory + "/build", directory}}).CanSendFile(directory+"/build/copy.c"))
}

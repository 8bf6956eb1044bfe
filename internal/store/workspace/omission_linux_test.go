package workspace

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryOmissionIsNamed(t *testing.T) {
	outside := writeFiles(t, t.TempDir(), map[string]string{"rules": "notes\n"})
	directory := writeFiles(t, t.TempDir(), map[string]string{
		"notes": "", "key_test.go": testKey, ".ssh/config": "", "src/a.c": "",
		"deploy/cluster.json": `{"nodes": 3}`, "deploy/credentials/README": "", "deploy/data/a": "",
		"pool/cluster.json": `{"controller_ports": [1], "node_ports": [2]}`, "pool/data/a": "",
	})
	for link, target := range map[string]string{
		".allstopignore": filepath.Join(outside, "rules"), "vendor": outside, "broken": "none", "key": "key_test.go", "alias": "src", "src/deploy": "../deploy/data",
		"src/.gitignore": "a.c",
	} {
		require.NoError(t, os.Symlink(target, filepath.Join(directory, link)))
	}
	require.NoError(t, syscall.Mkfifo(filepath.Join(directory, "pipe\x1b"), 0o600))
	fileSet := requireSelection(t, directory,
		"alias/.gitignore alias/a.c deploy/cluster.json deploy/credentials/README deploy/data/a src/.gitignore src/a.c src/deploy/a", map[string]Reason{
			"notes": ReasonAllstopIgnore, "key_test.go": ReasonCredential, ".ssh/": ReasonCredential, "pool/cluster.json": ReasonCluster, "pool/data/": ReasonCluster,
			".allstopignore": ReasonOutsideLink, "vendor": ReasonOutsideLink, "broken": ReasonBrokenLink, "key": ReasonOmittedTarget,
			"alias/deploy": ReasonNestedLink, "pipe\x1b": ReasonSpecialFile,
		})
	require.Contains(t, fileSet.DescribeOmissions(), `Not uploaded (socket, pipe or device): "pipe\x1b"`)
	require.Contains(t, fileSet.DescribeOmissions(), `"src/.gitignore" is not a regular file`)

	require.NoError(t, os.Remove(filepath.Join(outside, "rules")))
	_, err := ScanDirectory(directory)
	require.ErrorContains(t, err, allstopIgnoreName)
}

func TestManyIgnoredFilesTakeOneLine(t *testing.T) {
	contents := map[string]string{".gitignore": "*.o"}
	for index := range 25 {
		contents[fmt.Sprintf("%02d.o", index)] = ""
	}
	fileSet, _ := scanPaths(t, writeFiles(t, t.TempDir(), contents))
	require.Regexp(t, `^Not uploaded \(ignored by Git's rules\): "00.o", .* "09.o" and 15 more, [^\n]*$`, fileSet.DescribeOmissions())
}

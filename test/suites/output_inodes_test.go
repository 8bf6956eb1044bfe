//go:build linux

package suites_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOutputKeepsItsInodeNumberBetweenTests(t *testing.T) {
	// Each script leaves output, and its number in recorded. The value is whether a node can run it.
	for script, runsOnNode := range map[string]bool{
		"echo text >output; stat -c %i output >recorded":                                     true,
		"echo text >new; ls -i | sed -n 's/ new$//p' >recorded; mv new output":               true,
		"mkdir output; echo text >output/file; stat -c %i output >recorded":                  true,
		"mv file output; cp file.inode recorded":                                             true,
		"mv file output; echo more >>output; cp file.inode recorded":                         true,
		"echo more >>file; ln -s file output; cp file.inode recorded":                        true,
		"rm file; echo new >file; ln -s file output; stat -c %i file >recorded":              true,
		"rmdir empty; mkdir empty; ln -s empty output; stat -c %i empty >recorded":           true,
		"mkdir new; stat -c %i new >recorded; rmdir empty; mv new empty; ln -s empty output": false,
	} {
		t.Run(script, func(t *testing.T) {
			c := newComparison(t)
			directory := c.createCMakeProject("", "echo old >file; stat -c %i file >file.inode; mkdir empty", scriptTest{name: "writer", script: script},
				scriptTest{name: "differs", script: "test $(stat -Lc %i output) != $(cat recorded)", properties: "DEPENDS writer"},
				scriptTest{name: "equals", script: "test $(stat -Lc %i output) = $(cat recorded)", properties: "DEPENDS writer"})
			statuses, log := c.runOnPool(directory, "--explain")
			require.Equal(t, map[string]string{"writer": "passed", "differs": "failed", "equals": "passed"}, statuses, log)
			require.Equal(t, runsOnNode, !strings.Contains(log, "writer: it runs on this machine"), log)
		})
	}
}

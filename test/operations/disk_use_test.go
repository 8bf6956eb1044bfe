//go:build linux

package operations_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness"
)

func TestDiskUseLevelsOffWhileOneOutputIsRebuilt(t *testing.T) {
	const diskSize, outputSize, buildCount = 400 << 20, 20_000_000, 60
	p := startPool(t, poolOptions{nodeCount: 3})
	for _, node := range p.nodes {
		node.moveToDisk(diskSize)
	}
	directory := harness.CreateSearchableDirectory(t)
	writeFile := func(name, content string) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o755))
	}
	writeFile("build.ninja", "rule expand\n  command = ./expand.tool\nbuild output: expand source\n")
	writeFile("expand.tool", fmt.Sprintf("#!/bin/sh\nyes $(cat source) | head -c %d > output\n", outputSize))
	var usedSizes []uint64
	for index := range buildCount {
		writeFile("source", fmt.Sprint(index))
		// All builds use one node, which would be full after 20 of them.
		p.runClient("ninja", "-C", directory, "--remote", "*.tool", "--label", "name=n0")
		var disk unix.Statfs_t
		require.NoError(t, unix.Statfs(p.nodes[0].getDataPath(), &disk))
		usedSizes = append(usedSizes, (disk.Blocks-disk.Bfree)*uint64(disk.Bsize)>>20)
		require.Less(t, usedSizes[index], uint64(diskSize*3/4)>>20, "MiB in use after each build: %v", usedSizes)
	}
	t.Logf("MiB in use after each build: %v", usedSizes)
	require.Greater(t, p.nodes[0].readMetric("allstop_artifact_reclaimed_bytes_total"), float64(buildCount/2*outputSize))
	for _, node := range p.nodes {
		require.NotContains(t, node.readLog(), `"kind":"disk"`)
	}
}

//go:build linux

package promises

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// issueUserConfig returns the path of a client configuration for a new user of cluster.
func issueUserConfig(t *testing.T, cluster *harness.Cluster, user string) string {
	var addresses []string
	for _, member := range cluster.ListMembers() {
		if member.Role == "controller" {
			addresses = append(addresses, member.Address)
		}
	}
	path := filepath.Join(t.TempDir(), user+".json")
	harness.RunAllstop(t, "credentials", "issue", "user", user, "--authority", filepath.Join(cluster.Directory, "credentials"),
		"--controllers", strings.Join(addresses, ","), "--output", path).RequireSuccess(t)
	return path
}

// The outputs of most of these commands depend on the checkout's path without containing it.
func TestSecondUserGetsTheOutputsOfNinja(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "ninja", "gcc")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	firstConfig, secondConfig := issueUserConfig(t, cluster, "alice"), issueUserConfig(t, cluster, "bob")
	const twoHeaders = "#include \"x.h\"\n#include \"y.h\"\nint count = __COUNTER__;"
	for name, scenario := range map[string]struct {
		command, source, secondScript string
		expectsHit                    bool
	}{
		"equal inputs":        {command: "gcc -c CHECKOUT/a.c -o o", source: "int a;", expectsHit: true},
		"symbols of ld":       {command: "ld -r -b binary CHECKOUT/a.c -o o"},
		"symbols through gcc": {command: "gcc -shared -Wl,-b,binary,CHECKOUT/a.c,-b,default -o o"},
		"symbols of objcopy":  {command: "objcopy -I binary -O default CHECKOUT/a.c o"},
		"build id":            {command: "gcc -g -shared -Wl,--build-id ../a.c -o o && strip o", source: "int a;"},
		"debug link":          {command: "gcc -g -shared -Wl,--build-id=none ../a.c -o t && objcopy -g --add-gnu-debuglink=t t o && rm t", source: "int a;"},
		"macro in a flag":     {command: "gcc -DX=__FILE__ -c CHECKOUT/a.c -o o", source: "int size = sizeof(X);"},
		"pasted macro":        {command: "gcc -c CHECKOUT/a.c -o o", source: "#define JOIN(a, b) a##b\nint size = sizeof(JOIN(__FI, LE__));"},
		"name of a lambda": {
			command: "clang -x c++ -O2 -c CHECKOUT/a.c -o o",
			source:  "template <class T> int g(T) { return sizeof(__PRETTY_FUNCTION__); }\nint f() { return g([] {}); }",
		},
		"pragma once and times": {command: "gcc -c ../a.c -o o", source: twoHeaders, secondScript: "touch -d 2001-01-01 y.h"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			harness.SkipWithoutPrograms(t, strings.Fields(scenario.command)[0])
			manifest := "rule run\n  command = " + scenario.command + "\nbuild o: run ../a.c\n"
			script := "cat > a.c <<'END'\n// " + name + "\n" + scenario.source + "\nEND\n" +
				"printf '#pragma once\\n#if __COUNTER__\\n#endif\\n' | tee x.h y.h; touch -d 2002-01-01 x.h y.h\n"
			firstLog := newNinjaProject(t, cluster, "first", manifest, script).runBuild("--config", firstConfig)
			second := newNinjaProject(t, cluster, "second-checkout", manifest, script+scenario.secondScript)
			log := second.runBuild("--config", secondConfig)
			second.requireOutputsOfNinja(log)
			if scenario.expectsHit {
				require.Contains(t, log, "o: cache hit", "first build:\n%s", firstLog)
			}
		})
	}
}

// Every third edge is slow, so edges queue on some nodes and move to others.
func TestEdgesThatMoveBetweenNodesUseTheCache(t *testing.T) {
	t.Parallel()
	const edgeCount = 9
	manifest := "rule run\n  command = sleep $duration && touch $out\n"
	for index := range edgeCount {
		manifest += fmt.Sprintf("build %d: run\n  duration = 0.%d\n", index, index%3/2*3)
	}
	p := newNinjaProject(t, harness.StartCluster(t, 3, "--controllers", "1", "--slots", "1"), "checkout", manifest, "echo sleep > .allstopremote")
	for _, expected := range []string{"the cache has no run", ": cache hit"} {
		log := p.runBuild()
		require.Equal(t, edgeCount, strings.Count(log, expected), log)
		p.removeOutputs()
	}
}

// damageFiles replaces text in all files below directory, keeps their sizes and modification times, and returns their number.
func damageFiles(t *testing.T, directory, text, replacement string) (fileCount int) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		// A node removes files during the walk, and an overlay's work directory is unreadable.
		if err != nil || !entry.Type().IsRegular() {
			return nil
		}
		info, statErr := entry.Info()
		if content, _ := os.ReadFile(path); statErr == nil && bytes.Contains(content, []byte(text)) {
			fileCount++
			require.NoError(t, os.Chmod(path, 0o600))
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte(replacement), int64(bytes.Index(content, []byte(text))))
			require.NoError(t, err)
			require.NoError(t, file.Close())
			require.NoError(t, os.Chmod(path, info.Mode()))
			require.NoError(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
		}
		return nil
	}))
	return fileCount
}

func TestDamagedInputOnALiveNodeReachesNoOutput(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "ninja", "gcc")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	manifest := "rule cc\n  command = gcc -DNAME=$out -c ../a.c -o $out\n"
	for _, output := range strings.Fields("a b c d e f") {
		manifest += "build " + output + ": cc ../a.c\n"
	}
	p := newNinjaProject(t, cluster, "checkout", manifest, `printf '#include "a.h"\nint NAME = VALUE;\n' > a.c; echo '#define VALUE 123456789' > a.h`)
	p.runBuild()
	fileCount := 0
	for _, member := range cluster.ListMembers() {
		if member.Role == "node" {
			fileCount += damageFiles(t, member.DataDirectory, "VALUE 123456789", "VALUE 923456789")
		}
	}
	require.Positive(t, fileCount)
	// The second build gets the cache entries that the first has written.
	for _, arguments := range [][]string{{"--no-cache"}, nil} {
		p.removeOutputs()
		p.requireOutputsOfNinja(p.runBuild(arguments...))
	}
}

//go:build linux

package ninja_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestUndeclaredDependencies(t *testing.T) {
	t.Parallel()
	runOnCluster(t, map[string]func(*testing.T, *harness.Cluster){
		"examined file": testExaminedFile, "writable source": testWritableSource, "shared log": testSharedLog,
		"omitted entry": testOmittedEntry, "private directory": testPrivateDirectory, "file of the nodes": testFileOfTheNodes,
		"unused directory": testUnusedDirectory, "written omission": testWrittenOmission, "ignore file": testIgnoreFile,
	})
}

func testExaminedFile(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, "build o: run ../a\n  script = stat -c %y ../a > o\n", map[string]string{"a": "1"})
	p.requireEdges([]string{"o"})
	p.writeFile("a", "2")
	require.NotContains(t, p.requireEdges([]string{"o"}), "; cache hit")
}

func testWritableSource(t *testing.T, cluster *harness.Cluster) {
	for _, script := range []string{"cat <> ../a > o", "ln -f ../a o", "touch ../a; cp ../a o", "cp ../a o; echo >> ../a"} {
		p := newProject(t, cluster, "build o: run\n  script = "+script+"\n", nil)
		for _, content := range []string{"1", "2"} {
			p.writeFile("a", content)
			p.requireEdges([]string{"o"})
			p.requireFile("out/o", content)
			p.requireEdges(nil)
		}
	}
}

func testSharedLog(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, "rule log\n  command = echo $out >> ../log; touch $out\nbuild x: log ../a\nbuild y: log || x\n", map[string]string{"a": "1", "log": ""})
	p.requireEdges([]string{"x", "y"})
	p.writeFile("a", "2")
	p.requireEdges([]string{"x"})
	p.requireEdges(nil)
}

func testOmittedEntry(t *testing.T, cluster *harness.Cluster) {
	for _, name := range []string{"data/.env", "data/1\xe9"} {
		p := newProject(t, cluster, "build o: run\n  script = find ../data -type f -exec cat {} + | sort > o\n", map[string]string{name: "1\n", "data/b": "2\n"})
		require.Contains(t, p.runNinja().Stderr, "which is not uploaded")
		p.requireFile("out/o", "1\n2\n")
		p.requireEdges(nil)
		p.writeFile("data/b", "3\n")
		p.requireEdges([]string{"o"})
		require.NoError(t, os.Remove(p.getPath(name)))
		p.requireEdges([]string{"o"})
		p.requireFile("out/o", "3\n")
	}
}

func testPrivateDirectory(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, "build o: run\n  script = cd /; ls tmp; touch \"$$OLDPWD/o\"\n", nil)
	p.requireEdges([]string{"o"})
	harness.CreateSearchableDirectory(t)
	p.requireEdges(nil)
}

// The client shares the nodes' files here. It ignores a new modification time, so only they see this change.
func testFileOfTheNodes(t *testing.T, cluster *harness.Cluster) {
	tool := harness.CreateSearchableDirectory(t) + "/tool"
	require.NoError(t, os.WriteFile(tool, nil, 0o644))
	p := newProject(t, cluster, "build o: run\n  script = stat -c %Y "+tool+" > o\nbuild other: run\n  script = touch other\n", nil)
	p.requireEdges([]string{"o", "other"})
	p.requireEdges(nil)
	require.NoError(t, os.Chtimes(tool, time.Time{}, time.Unix(1000, 0)))
	require.Contains(t, p.requireEdges([]string{"o"}), tool+" changed on the nodes")
	p.requireFile("out/o", "1000\n")
	p.requireEdges(nil)
}

func testUnusedDirectory(t *testing.T, cluster *harness.Cluster) {
	for script, expected := range map[string]string{
		"cat ../data/a": "1", "cat ../data/a || true": "1", "cat ../*/a || true": "1", "mkdir -p ../data; ls ../data": "a\n",
		"mkdir ../data && rmdir ../data || echo exists": "exists\n",
	} {
		p := newProject(t, cluster, "build o: run ../script\n  script = sh ../script > o\nbuild copy: run o\n  script = cp o copy\n", map[string]string{"script": "", "data/a": "1"})
		p.requireEdges([]string{"o", "copy"})
		p.writeFile("script", script)
		result := p.runNinja()
		result.RequireSuccess(t)
		require.Contains(t, result.Stderr, "which no edge has used before")
		p.requireFile("out/copy", expected)
		p.requireEdges(nil)
	}
}

func testWrittenOmission(t *testing.T, cluster *harness.Cluster) {
	p := newProject(t, cluster, "build o: run\n  script = echo 2 >> ../.env; touch o\n", map[string]string{".env": "1"})
	p.runNinja().RequireSuccess(t)
	p.requireFile(".env", "12\n")
}

func testIgnoreFile(t *testing.T, cluster *harness.Cluster) {
	for file, rules := range map[string]string{".allstopignore": "out/\n*.o\ndata/\n", "data/.allstopignore": "/secret\r\n", "../.allstopignore": "secret\n"} {
		p := newProject(t, cluster, `build a.o: run
  script = echo public > a.o
build b: run a.o ../data/secret
  script = cat a.o ../data/secret > b
build c: run b
  script = cp a.o c
`, map[string]string{file: rules, "data/secret": "secret"})
		result := p.runNinja()
		result.RequireSuccess(t)
		require.Regexp(t, `b needs .*/data.*, which is not uploaded`, result.Stderr)
		require.Equal(t, 1, strings.Count(result.Stderr, "[local]"), result.Stderr)
		p.requireFile("out/b", "public\nsecret")
	}
}

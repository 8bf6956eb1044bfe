//go:build linux

package ninja_test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// libraryManifest lacks the edges of the library. Its symbol file lacks the sizes of variables, as Meson's does for constants.
const libraryManifest = `compile = cc -shared -fPIC -o lib.so ../lib.c
extract = nm -D --defined-only -j lib.so > new; cmp -s new lib.so.TOC || cp new lib.so.TOC; rm new
rule SHSYM
  command = $extract
  restat = 1
rule solink
  command = $compile; $extract
  restat = 1
rule link
  command = cc -fno-pie -no-pie -o $out $in ./lib.so
build app: link ../app.c | lib.so.TOC
build result: run app | lib.so.TOC
  script = ./app > result
build copy: run lib.so
  script = cp lib.so copy
`

func TestProgramIsRelinkedOnlyIfTheLibraryInterfaceChanges(t *testing.T) {
	harness.SkipUnlessLong(t)
	runOnCluster(t, map[string]func(*testing.T, *harness.Cluster){
		"Meson": func(t *testing.T, cluster *harness.Cluster) {
			testLibraryEdits(t, cluster, "build lib.so: run ../lib.c\n  script = $compile\nbuild lib.so.TOC: SHSYM lib.so\n", "lib.so", "lib.so.TOC")
		},
		"GN": func(t *testing.T, cluster *harness.Cluster) {
			testLibraryEdits(t, cluster, "build lib.so lib.so.TOC: solink ../lib.c\n", "lib.so")
		},
	})
}

func testLibraryEdits(t *testing.T, cluster *harness.Cluster, statements string, libraryEdges ...string) {
	p := newProject(t, cluster, libraryManifest+statements, map[string]string{
		"app.c": "#include <stdio.h>\nextern const char name[]; int get(void); int main() { printf(\"%s %d\", name, get()); }",
	})
	edgesWithoutLink := slices.Concat(libraryEdges, []string{"copy", "result"})
	allEdges := slices.Concat(edgesWithoutLink, []string{"app"})
	for _, edit := range []struct {
		source, expectedResult string
		expectedEdges          []string
	}{
		{`const char name[] = "a"; int get(void) { return atoi("1"); }`, "a 1", allEdges},
		{`const char name[] = "b"; int get(void) { return atoi("1") + !getenv("="); }`, "b 2", edgesWithoutLink},
		// The symbol file stays the same, so a second build links app, and repeats result.
		{`const char name[] = "abcdef"; int get(void) { return atoi("3"); }`, "abcdef 3", append(allEdges, "result")},
		{`const char name[] = "abcdef"; int get(void) { return atoi("4"); } void added(void) {}`, "abcdef 4", allEdges},
	} {
		p.writeFile("lib.c", "#include <stdlib.h>\n"+edit.source)
		p.requireEdges(edit.expectedEdges)
		p.requireFile("out/result", edit.expectedResult)
		p.requireEdges(nil)

		program, err := os.ReadFile(p.getPath("out/app"))
		require.NoError(t, err)
		require.NoError(t, os.Remove(p.getPath("out/app")))
		p.requireEdges([]string{"app", "result"}, "--no-cache")
		p.requireFile("out/app", string(program))
	}
}

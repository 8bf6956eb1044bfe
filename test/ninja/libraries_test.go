//go:build linux

package ninja_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// libraryManifest has the shape of Meson's. Its symbol file lacks the sizes of variables, as Meson's does for constants.
const libraryManifest = `rule SHSYM
  command = nm -D --defined-only -j $in > $out.new; cmp -s $out.new $out || cp $out.new $out; rm $out.new
  restat = 1
build lib.so: run ../lib.c
  script = cc -shared -fPIC -o lib.so ../lib.c
build lib.symbols: SHSYM lib.so
build app: run ../app.c | lib.symbols
  script = cc -fno-pie -no-pie -o app ../app.c ./lib.so
build result: run app
  script = ./app > result
`

func TestProgramIsRelinkedOnlyIfTheLibraryInterfaceChanges(t *testing.T) {
	p := newProject(t, harness.StartCluster(t, 3), libraryManifest, map[string]string{
		"app.c": "#include <stdio.h>\nextern const char name[]; int get(void); int main() { printf(\"%s %d\", name, get()); }",
	})
	allEdges, edgesWithoutLink := []string{"lib.so", "lib.symbols", "app", "result"}, []string{"lib.so", "lib.symbols", "result"}
	for _, edit := range []struct {
		source, expectedResult string
		expectedEdges          []string
	}{
		{`const char name[] = "a"; int get(void) { return atoi("1"); }`, "a 1", allEdges},
		{`const char name[] = "b"; int get(void) { return atoi("1") + !getenv("="); }`, "b 2", edgesWithoutLink},
		// The symbol file stays the same, so a second build links app, and repeats result.
		{`const char name[] = "abcdef"; int get(void) { return atoi("3"); }`, "abcdef 3", append(edgesWithoutLink, "app", "result")},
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

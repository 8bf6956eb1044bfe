//go:build linux

package ninjapool_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestRulesThatAnEdgeRemovesBeforeTheirFirstUseStillApply(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gcc")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	const regeneration = "build build.ninja: run removed\n  generator = 1\n  script = touch build.ninja\n"
	for name, test := range map[string]struct{ ruleDirectory, includeDirectory, headerName, edges string }{
		"project":           {".", "..", "key.h", ""},
		"named":             {"../sdk a", "../../sdk a", "key.h", ""},
		"nested":            {"../sdk/nested", "../../sdk", "nested/key.h", ""},
		"regeneration":      {".", "..", "key.h", regeneration},
		"namedregeneration": {"../sdk", "../../sdk", "key.h", regeneration},
	} {
		t.Run(name, func(t *testing.T) {
			marker := "EXCLUDED_MARKER_" + name
			p := newProject(t, cluster, `rule cc
  command = gcc '-I`+test.includeDirectory+`' -c $in -o $out
build removed: run
  script = sh ../remove.sh && touch removed
build a.o: cc ../a.c || removed
`+test.edges, map[string]string{
				"CMakeLists.txt": "", "a.c": "#include <" + test.headerName + ">\n", "remove.sh": "rm -f '../" + test.ruleDirectory + "/.allstopignore'",
				test.ruleDirectory + "/.allstopignore": "key.h\n", test.ruleDirectory + "/key.h": "#warning " + marker + "\n",
			})
			result := harness.RunCommand(t, p.newCommand("ninja", "-C", p.getPath("out"), "--label", "os=linux", "--explain"))
			result.RequireSuccess(t)
			require.Contains(t, result.Stdout, marker)
			require.NotContains(t, listStoredMarkers(t, cluster), marker)
			require.Contains(t, result.Stderr, "an .allstopignore excludes it")
		})
	}
}

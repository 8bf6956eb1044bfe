//go:build linux

package native_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

func TestBreakpointAppliesToOneOfTwoSourcesThatAreStagedUnderOneName(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "cc")
	directory := t.TempDir()
	runScript(t, directory, `for name in first second; do mkdir $name; printf 'int main(void) {\n  return !"%s";\n}\n' $name >$name/main.c; done`)
	require.NoError(t, os.WriteFile(directory+"/build.star", []byte(`
def main():
    for name in ["first", "second"]:
        compiled = run_command(["cc", "-g", "main.c", "-o", "test"], inputs = {"main.c": get_source(name + "/main.c")}, outputs = ["test"])
        run_command(["./test"], inputs = compiled.outputs)
`), 0o644))
	output := debugInTerminal(t, harness.BorrowCluster(t).NewCommand("debug", directory+"/build.star"), "logpoint second/main.c:2 reached\nrun\n")
	require.Contains(t, output, "] reached")
	knownbug.ExpectFailure(t, "native-5", 1, strings.Count(output, "] reached"))
}

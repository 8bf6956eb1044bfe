package remotesuite

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// mayReadWithheldVariable runs compileCommand, which must turn its standard input source into the file "program", and searches that file.
func mayReadWithheldVariable(t *testing.T, withheld *withheldVariables, compileCommand, source string) bool {
	command := exec.Command("sh", "-c", `printf %s "$0" | { `+compileCommand+"; }", source)
	command.Dir = t.TempDir()
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	name, _ := withheld.findMention(nil, []string{filepath.Join(command.Dir, "program")}, func(string) bool { return false })
	return name != ""
}

func withholdOneVariable(t *testing.T) *withheldVariables {
	nodeEnvironment := os.Environ()
	t.Setenv("XYZZY_PLUGH", "1")
	return newWithheldVariables(nodeEnvironment, nil)
}

func TestUseOfTheThirdArgumentOfMainIsFound(t *testing.T) {
	harness.SkipUnlessLong(t)
	harness.SkipWithoutPrograms(t, "cc")
	withheld := withholdOneVariable(t)
	const prefix = "int puts(const char *); __attribute__((noinline)) static int increment(int n) { return n + 1; }\n" +
		"__attribute__((noinline)) int print_entry(int n, char **a, char **e) { return puts(e[n]); }\n"
	for _, flags := range []string{"-O0", "-O2 -s -fcf-protection", "-O2 -s -no-pie"} {
		for source, expected := range map[string]bool{
			"int main(int n, char **a, char **e) { while (*e) puts(*e++); }":            true,
			"int main(int n, char **a, char **e) { return print_entry(n, a, e); }":      true,
			"int main(int n, char **a, char **e) { return puts(e[increment(n)]); }":     true,
			"int main(int n, char **a) { return print_entry(increment(n) % 7, a, a); }": false,
		} {
			assert.Equal(t, expected, mayReadWithheldVariable(t, withheld, "cc -xc -o program - "+flags, prefix+source), "%s: %s", flags, source)
		}
	}
}

func TestStaticProgramMayListItsEnvironment(t *testing.T) {
	harness.SkipUnlessLong(t)
	harness.SkipWithoutPrograms(t, "cc")
	require.True(t, mayReadWithheldVariable(t, withholdOneVariable(t), "cc -static -xc -o program -", "extern char **environ; int main(void) { return **environ; }"))
}

func TestGoProgramThatListsItsEnvironmentIsFound(t *testing.T) {
	harness.SkipUnlessLong(t)
	withheld := withholdOneVariable(t)
	const compileCommand, prefix = "cat >main.go && go build -ldflags=-s -o program main.go", `package main; import "os"; `
	require.True(t, mayReadWithheldVariable(t, withheld, compileCommand, prefix+"func main() { os.Exit(len(os.Environ())) }"))
	require.False(t, mayReadWithheldVariable(t, withheld, compileCommand, prefix+"func main() { os.Exit(len(os.Args)) }"))
}

func TestProfiledProgramMayUseTheThirdArgumentOfMain(t *testing.T) {
	harness.SkipUnlessLong(t)
	harness.SkipWithoutPrograms(t, "cc")
	withheld := withholdOneVariable(t)
	for _, flags := range []string{"-pg", "-pg -O2 -s", "-pg -mfentry", "-pg -fno-pie -no-pie"} {
		assert.True(t, mayReadWithheldVariable(t, withheld, "cc -xc -o program - "+flags, "int main(int n, char **a, char **e) { return **e; }"), flags)
	}
}

package condition

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInvalidSyntaxNamesItsToken(t *testing.T) {
	for text, expected := range map[string]string{
		"a = 1": "`=`", "a++ > 1": "`++`", "size() > 1": "`(`", `name == "a"`: "`\"`", "(int)a": "`a`", "09": "`09`", "a.1": "`.1`", "a[1": "incomplete", "": "incomplete",
		strings.Repeat("(", 2000): "above the limit",
	} {
		require.ErrorContains(t, CheckSyntax(text), expected, text)
	}
}

// generateExpression returns an expression without undefined behavior under -fwrapv.
func generateExpression(random *rand.Rand, depth int) string {
	choose := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	if depth == 0 {
		return choose("0", "1", "2", "7u", "'a'", "0xffffffff", "2147483647", "4294967296", "3ul", "010")
	}
	left := generateExpression(random, depth-1)
	switch random.IntN(6) {
	case 0:
		return choose("-", "~", "!") + "(" + left + ")"
	case 1:
		return "((" + left + ")" + choose("/", "%", "<<", ">>") + choose("3", "5u", "7l") + ")"
	case 2:
		return "((" + left + ") * " + choose("0.5", "1e-1f") + " > 1)"
	}
	return left + " " + choose(append(slices.Concat(binaryOperators[:7]...), "+", "-", "*")...) + " " + generateExpression(random, depth-1)
}

func TestValuesMatchTheCCompiler(t *testing.T) {
	if _, err := exec.LookPath("cc"); err != nil {
		t.Skip(err)
	}
	random, source := rand.New(rand.NewPCG(1, 2)), "int printf(const char *, ...);\nint main(void) {\n"
	var actual strings.Builder
	for range 500 {
		text := generateExpression(random, 3)
		compiled, err := CompileText(text, nil)
		require.NoError(t, err, text)
		value, err := compiled.Operands[0].computeValue(nil)
		require.NoError(t, err, text)
		source += fmt.Sprintf("printf(\"%%s = %%lu\\n\", %q, (unsigned long)(%[1]s));\n", text)
		fmt.Fprintf(&actual, "%s = %d\n", text, value)
	}
	compiler := exec.Command("sh", "-c", `cc -w -fwrapv -x c - -o "$0/values" && "$0/values"`, t.TempDir())
	compiler.Stdin = strings.NewReader(source + "}\n")
	expected, err := compiler.CombinedOutput()
	require.NoError(t, err, string(expected))
	require.Equal(t, string(expected), actual.String())
}

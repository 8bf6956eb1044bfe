package interpreter

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"go.starlark.net/starlark"
)

func TestTopLevelCodeUsesTheNumbersOfItsFirstRun(t *testing.T) {
	compiled, err := compileFiles("A = math.exp(1)\nB = math.sqrt(4)\nC = math.log(3)\ndef main(): pass")
	require.NoError(t, err)
	first, err := LoadProgram(t.Context(), compiled, fakeWorkspace{})
	require.NoError(t, err)
	require.Equal(t, []float64{math.Exp(1), math.Log(3)}, first.GetTopLevelNumbers())

	// Another processor differs in the last bit.
	expected := math.Nextafter(math.Log(3), 2)
	compiled.TopLevelNumbers = []float64{math.Exp(1), expected}
	second, err := LoadProgram(t.Context(), compiled, fakeWorkspace{})
	require.NoError(t, err)
	require.Equal(t, starlark.Float(expected), second.modules[compiled.MainFile].globals["C"])
}

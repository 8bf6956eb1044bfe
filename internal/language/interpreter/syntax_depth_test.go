package interpreter

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLongOperatorChainIsRefusedBeforeItOverflowsTheStack(t *testing.T) {
	for _, operation := range []string{"+a", "()", ".a", "[a]"} {
		_, err := compileFiles("def main():\n    a = 1\n    return a" + strings.Repeat(operation, (4<<20-100)/len(operation)) + "\n")
		require.ErrorContains(t, err, "build.star:3:", operation)
		require.ErrorContains(t, err, "exceeds the limit", operation)
	}
	require.Equal(t, "20001", newFixture(t, "def main():\n    a = 1\n    return a"+strings.Repeat("+a", 20_000)+"\n").runToResult())
}

package harness

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// RequireInOrder checks that text contains each of expected, after the previous one.
func RequireInOrder(t *testing.T, text string, expected ...string) {
	t.Helper()
	rest := text
	for _, part := range expected {
		var found bool
		_, rest, found = strings.Cut(rest, part)
		require.True(t, found, "%q is missing or out of order in:\n%s", part, text)
	}
}

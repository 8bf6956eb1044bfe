package keyvalue

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEntriesAreSortedByKey(t *testing.T) {
	require.Equal(t, []string{"A=2", "A1=1"}, FormatEntries(map[string]string{"A1": "1", "A": "2"}))
}

func TestOverridesReplaceAllEntriesOfTheirKeys(t *testing.T) {
	entries := []string{"A=1", "AB=2", "A=3"}
	require.Equal(t, []string{"AB=2", "A=x=y"}, SetEntries(entries, "A=x=y"))
	require.Equal(t, []string{"A=1", "AB=2", "A=3"}, entries)
	require.True(t, HasKey(entries, "AB"))
	require.False(t, HasKey(RemoveKeys(entries, "A"), "A"))
}

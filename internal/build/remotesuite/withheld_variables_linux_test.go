package remotesuite

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProjectInASystemDirectoryIsSearchedLikeAnyOther(t *testing.T) {
	nodeEnvironment := os.Environ()
	// /etc/passwd has this word, which is too short to count in an installed file.
	t.Setenv("bin", "1")
	findName := func(root string) string {
		name, _ := newWithheldVariables(nodeEnvironment, []string{root}).findMention(nil, []string{"/etc/passwd"}, func(string) bool { return false })
		return name
	}
	require.Equal(t, "bin", findName("/etc"))
	require.Empty(t, findName("/home"))
}

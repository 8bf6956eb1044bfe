package userfiles

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func canSendLinkedPackage(t *testing.T, rules string) bool {
	const packageCount = 12
	directory, files := t.TempDir(), map[string]string{".allstopignore": rules, "p0/a.c": ""}
	for index := range packageCount {
		for dependency := range index {
			files[fmt.Sprintf("p%d/deps/p%d", index, dependency)] = fmt.Sprintf("-> ../../p%d", dependency)
		}
	}
	writeTree(t, directory, files)
	server := startServer(t, Config{Roots: []string{directory}})
	for range packageCount {
		server.config.Exclusions.Refresh()
	}
	return server.CanSendFile(directory + "/p0/a.c")
}

func TestLinkedPackagesStayBelowTheAliasLimit(t *testing.T) {
	require.True(t, canSendLinkedPackage(t, "unrelated\n/secrets\np3/key.h\n"))
}

func TestLinkedPackagesStayBelowTheAliasLimitWithALeadingWildcard(t *testing.T) {
	require.True(t, canSendLinkedPackage(t, "**/secrets/key.h\n*/deps/**/p3/**/key.h\n"))
	require.False(t, canSendLinkedPackage(t, "**/p9/deps/p5/**/p2/*/p0/a.c\n"))
}

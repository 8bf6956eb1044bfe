package userfiles

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness/knownbug"
)

func canSendExcludedLinkTarget(t *testing.T, ruleDirectory string) bool {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{
		"project/module": "-> ../module", "project/key.h": "", "project/public.h": "",
		ruleDirectory + "/.allstopignore": "link.h\n", ruleDirectory + "/link.h": "-> " + directory + "/project/key.h",
	})
	server := NewServer(Config{Roots: []string{directory + "/project"}})
	require.True(t, server.CanSendFile(directory+"/project/public.h"))
	return server.CanSendFile(directory + "/project/key.h")
}

func TestRulesOfALinkedDirectoryApplyToLinkTargets(t *testing.T) {
	require.False(t, canSendExcludedLinkTarget(t, "module"))
}

func TestRulesBelowALinkedDirectoryApplyToLinkTargets(t *testing.T) {
	knownbug.ExpectFailure(t, "operator-59", false, canSendExcludedLinkTarget(t, "module/nested"))
}

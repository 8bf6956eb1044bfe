package workspace

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzGitIgnoreNeverAdmitsCredential(f *testing.F) {
	f.Add("\ufeff*.o\r\n!.env\n/a/**\n\\{x\\ \n[", ".env")
	f.Fuzz(func(t *testing.T, content, entryPath string) {
		rule, _ := findRules(parseIgnoreFile(ignoreFile{prefix: "src/"}, content), "src/"+entryPath, false)
		require.True(t, rule == nil || !rule.admitsCredential)
	})
}

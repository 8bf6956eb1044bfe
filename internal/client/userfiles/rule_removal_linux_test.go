package userfiles

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestExclusionsAccumulateDuringABuild(t *testing.T) {
	for _, initialRule := range []string{"key.h", "sdk/key.h", "sdk"} {
		for _, laterRules := range []string{"", "other\n", initialRule + "\n!" + initialRule + "\n"} {
			directory := t.TempDir()
			writeTree(t, directory, map[string]string{".allstopignore": initialRule, "sdk": "-> include", "include/key.h": "", "public.h": ""})
			server := startServer(t, Config{Roots: []string{directory}})
			writeTree(t, directory, map[string]string{".allstopignore": laterRules})
			server.config.Exclusions.Refresh()
			require.NotEqual(t, pb.FileKind_FILE_KIND_REGULAR, queryFact(t, server, directory+"/include/key.h").Kind, "%q, then %q", initialRule, laterRules)
			require.Equal(t, pb.FileKind_FILE_KIND_REGULAR, queryFact(t, server, directory+"/public.h").Kind)
		}
	}
}

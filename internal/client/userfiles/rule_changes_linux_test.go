package userfiles

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestRulesThatChangeDuringABuildApplyToLaterJobs(t *testing.T) {
	type files = map[string]string
	for name, test := range map[string]struct{ initialFiles, laterFiles files }{
		"new file":           {nil, files{"include/.allstopignore": "key.h\n"}},
		"new file in parent": {nil, files{".allstopignore": "key.h\n"}},
		"edited file":        {files{".allstopignore": "old.h\n"}, files{".allstopignore": "key.h\n"}},
		"edited link target": {files{".allstopignore": "-> rules", "rules": "old.h\n"}, files{"rules": "key.h\n"}},
		"new link":           {files{".allstopignore": "secret.h\n"}, files{"module/secret.h": "-> ../include/key.h"}},
		"new rule and link":  {nil, files{"module/.allstopignore": "secret.h\n", "module/secret.h": "-> ../include/key.h"}},
		"new rule for alias": {files{"module/.allstopignore": "old.h\n", "module/sdk": "-> ../include"}, files{"module/.allstopignore": "sdk/key.h\n"}},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			writeTree(t, directory, files{"include/key.h": "", "include/public.h": ""})
			writeTree(t, directory, test.initialFiles)
			server := startServer(t, Config{Roots: []string{directory}})
			require.Equal(t, pb.FileKind_FILE_KIND_REGULAR, queryFact(t, server, directory+"/include/key.h").Kind)
			writeTree(t, directory, test.laterFiles)
			_, err := server.BeginJob(JobConfig{Directory: directory}).EncodeHints()
			require.NoError(t, err)
			require.Equal(t, pb.FileKind_FILE_KIND_WITHHELD, queryFact(t, server, directory+"/include/key.h").Kind)
			require.Equal(t, pb.FileKind_FILE_KIND_REGULAR, queryFact(t, server, directory+"/include/public.h").Kind)
		})
	}
}

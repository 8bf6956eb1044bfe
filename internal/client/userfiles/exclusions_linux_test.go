package userfiles

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/store/artifact"
)

// writeTree creates a link for a text that begins with "-> ".
func writeTree(t *testing.T, directory string, files map[string]string) {
	for name, text := range files {
		path := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		if target, isLink := strings.CutPrefix(text, "-> "); isLink {
			require.NoError(t, os.Symlink(target, path))
		} else {
			require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
		}
	}
}

func TestExclusionsApplyByEveryPath(t *testing.T) {
	const key = "-----BEGIN PRIVATE KEY-----\nAAAA\n"
	for name, test := range map[string]struct {
		files map[string]string
		// Each path is looked up without its links, after linkPath if that is set.
		linkPath                 string
		outputs, withheld, shown []string
	}{
		"directory with an output": {
			files:   map[string]string{"project/.allstopignore": "licensed/\n"},
			outputs: []string{"project/licensed/sub/version.h"}, withheld: []string{"project/licensed/a.h", "project/licensed/sub/a.h", "project/licensed/sub/version.h"},
		},
		"build directory": {
			files:    map[string]string{"project/.allstopignore": "build/\n"},
			withheld: []string{"project/build/secrets.h"}, shown: []string{"project/a.h"},
		},
		"output": {
			files:   map[string]string{"project/.allstopignore": "secrets.h\n"},
			outputs: []string{"project/build/secrets.h"}, withheld: []string{"project/build/secrets.h"}, shown: []string{"project/build/a.h"},
		},
		"project":   {files: map[string]string{".allstopignore": "project/\n"}, withheld: []string{"project/a.h", "project/build/a.h"}},
		"dangling":  {files: map[string]string{"project/.allstopignore": "-> absent"}, withheld: []string{"project/a.h"}},
		"cycle":     {files: map[string]string{"project/.allstopignore": "b.h\n", "project/x": "-> .", "project/y": "-> ."}, linkPath: "project/x/y/x/a.h", shown: []string{"project/a.h"}},
		"file link": {files: map[string]string{"project/.allstopignore": "/key.h\n", "project/key.h": "-> sub/b.h"}, withheld: []string{"project/sub/b.h"}, shown: []string{"project/sub/a.h"}},
		"file in a linked directory": {
			files:    map[string]string{"project/.allstopignore": "vendor/key.h\n", "project/vendor": "-> ../sdk"},
			withheld: []string{"sdk/key.h"}, shown: []string{"sdk/a.h"},
		},
		"linked directory": {files: map[string]string{"project/.allstopignore": "vendor/\n", "project/vendor": "-> ../sdk"}, withheld: []string{"sdk/a.h"}},
		"two links": {
			files:    map[string]string{"project/sub/.allstopignore": "vendor/inner/key.h\n", "project/sub/vendor": "-> ../../sdk", "sdk/inner": "-> deep"},
			linkPath: "project/sub/vendor/inner/a.h", withheld: []string{"sdk/deep/key.h"}, shown: []string{"sdk/deep/a.h"},
		},
		"link with rules only in a subdirectory": {
			files:    map[string]string{"project/a/b/.allstopignore": "secret.h\n", "project/a/b/secret.h": "-> ../../key.h"},
			withheld: []string{"project/key.h"}, shown: []string{"project/a.h"},
		},
		"link in a linked directory": {
			files:    map[string]string{"project/z/.allstopignore": "vendor/secret.h\n", "project/z/vendor": "-> ../a", "project/a/secret.h": "-> ../key.h"},
			withheld: []string{"project/key.h"}, shown: []string{"project/a.h"},
		},
		"repository": {
			files:    map[string]string{"project/.git": "-> ../sdk/data", "sdk/data/objects/a": "", "sdk/data/refs/a": "", "sdk/data/HEAD": ""},
			withheld: []string{"sdk/data/config"},
		},
		"private keys": {
			files: map[string]string{
				"project/chain.pem": strings.Repeat("certificate\n", 20_000) + key, "project/marked.pem": "\ufeff" + key,
				"project/split.pem": strings.Repeat("\n", 64<<10-10) + key, "project/wide.pem": "\xff\xfe" + strings.Join(strings.Split(key, ""), "\x00"),
				"project/library.so": "\x7fELF" + strings.Repeat("\n", 100_000) + key,
			},
			withheld: []string{"project/chain.pem", "project/marked.pem", "project/split.pem", "project/wide.pem"}, shown: []string{"project/library.so"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			for _, name := range append(test.withheld, test.shown...) {
				writeTree(t, directory, map[string]string{name: ""})
			}
			writeTree(t, directory, test.files)
			require.NoError(t, os.MkdirAll(directory+"/project/build", 0o755))
			server := startServer(t, Config{Roots: []string{directory + "/project/build", directory + "/project", directory + "/sdk"}})
			for _, output := range test.outputs {
				server.ExpectOutputs([]string{directory + "/" + output})
			}
			server.walkPath(server.top, directory+"/"+test.linkPath, readClock(), func(*pathNode, *pb.FileFact) {})
			for _, name := range test.withheld {
				require.NotEqual(t, pb.FileKind_FILE_KIND_REGULAR, queryFact(t, server, directory+"/"+name).Kind, name)
			}
			for _, name := range test.shown {
				require.Equal(t, pb.FileKind_FILE_KIND_REGULAR, queryFact(t, server, directory+"/"+name).Kind, name)
			}
		})
	}
}

func TestUploadSendsNothingOfAFileThatHasChangedSinceItWasJudged(t *testing.T) {
	config := newTestConfig(t)
	path, uploadCount := config.Roots[0]+"/large", 0
	require.NoError(t, os.WriteFile(path, make([]byte, maxSiblingSize+1), 0o644))
	config.Upload = func(_ context.Context, sources []artifact.Source) ([]*pb.ArtifactRef, error) {
		uploadCount++
		file, err := sources[0].Open()
		require.NoError(t, err)
		defer file.Close()
		require.NoError(t, os.WriteFile(path, []byte("secret"), 0o644))
		content, err := io.ReadAll(file)
		require.Empty(t, content)
		return nil, err
	}
	server := startServer(t, config)
	query, err := (&pb.FileQuery{Kind: pb.FileQueryKind_FILE_QUERY_KIND_CONTENT, Path: path, FactId: queryFact(t, server, path).Id}).MarshalVT()
	require.NoError(t, err)
	_, err = server.AnswerQuery(t.Context(), query)
	require.NoError(t, err)
	require.Equal(t, 1, uploadCount)
}

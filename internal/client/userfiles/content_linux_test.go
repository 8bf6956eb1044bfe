package userfiles

import (
	"context"
	"errors"
	"os"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/exec/userfilecache"
	"allstop/internal/store/artifact"
)

// startServerOfExecutables returns a server that fails each upload, and its root, in which each executable file contains its name.
func startServerOfExecutables(t *testing.T, ignoreText string, names ...string) (server *Server, root string) {
	config := newTestConfig(t)
	root = config.Roots[0]
	for _, name := range names {
		require.NoError(t, os.WriteFile(root+"/"+name, []byte(name), 0o755))
	}
	require.NoError(t, os.WriteFile(root+"/.allstopignore", []byte(ignoreText), 0o644))
	config.Upload = func(context.Context, []artifact.Source) ([]*pb.ArtifactRef, error) {
		return nil, errors.New("unexpected upload")
	}
	return startServer(t, config), root
}

// queryInlineContents maps the name of each file in the answer to a query for the content of filePath to its inline content.
func queryInlineContents(t *testing.T, server *Server, filePath string) map[string]string {
	query, err := (&pb.FileQuery{Kind: pb.FileQueryKind_FILE_QUERY_KIND_CONTENT, Path: filePath, FactId: queryFact(t, server, filePath).Id}).MarshalVT()
	require.NoError(t, err)
	encoded, err := server.AnswerQuery(t.Context(), query)
	require.NoError(t, err)
	answer, contents := &pb.FileAnswer{}, map[string]string{}
	require.NoError(t, userfilecache.DecodeMessage(encoded, answer))
	for _, fact := range answer.Facts {
		contents[path.Base(fact.Path)] = string(fact.Content)
	}
	return contents
}

func TestExecutableHeadersAreGroupedWithoutExcludedSiblings(t *testing.T) {
	server, root := startServerOfExecutables(t, "secret.h\n", "a.h", "b.h", "secret.h", "c.sh")
	require.Equal(t, map[string]string{"a.h": "a.h", "b.h": "b.h"}, queryInlineContents(t, server, root+"/a.h"))
}

func TestSmallProgramIsInlineAndUngrouped(t *testing.T) {
	server, root := startServerOfExecutables(t, "secret\n", "compile", "link", "secret")
	require.Equal(t, map[string]string{"compile": "compile"}, queryInlineContents(t, server, root+"/compile"))
	require.Empty(t, queryInlineContents(t, server, root+"/secret"))
}

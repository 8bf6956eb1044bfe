//go:build linux

package userfiles_test

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/test/harness/filescripts"
)

// describeFiles returns the kind, mode and content of each path below the build directory.
func (p *project) describeFiles() map[string]string {
	descriptions := map[string]string{}
	require.NoError(p, filepath.Walk(p.getPath(p.buildName), func(path string, info fs.FileInfo, err error) error {
		switch {
		case err != nil:
		case info.IsDir():
			descriptions[path] = "directory"
		case info.Mode().IsRegular():
			content, _ := os.ReadFile(path)
			descriptions[path] = fmt.Sprintf("%o %s", info.Mode().Perm(), content)
		default:
			descriptions[path], err = os.Readlink(path)
		}
		return err
	}))
	return descriptions
}

// applyChanges updates a result of describeFiles.
func (p *project) applyChanges(descriptions map[string]string, changes []*pb.FileFact) {
	for _, change := range changes {
		switch change.Kind {
		case pb.FileKind_FILE_KIND_DIRECTORY:
			descriptions[change.Path] = "directory"
		case pb.FileKind_FILE_KIND_REGULAR:
			content, err := p.pool.ReadArtifact(p.Context(), change.Artifact, change.Path)
			require.NoError(p, err)
			descriptions[change.Path] = fmt.Sprintf("%o %s", change.Permissions, content)
		case pb.FileKind_FILE_KIND_LINK:
			descriptions[change.Path] = change.Text
		default:
			for path := range descriptions {
				if strings.HasPrefix(path+"/", change.Path+"/") {
					delete(descriptions, path)
				}
			}
		}
	}
}

// Each seed has its own user, so its first script meets a cold layer. The later ones meet a layer with the files of earlier steps.
func TestGeneratedFileOperationsEqualAPlainDirectory(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, p := rand.New(rand.NewPCG(seed, 0)), newProject(t, cluster, fmt.Sprint("user", seed), files{"src/unused": "", "build/f": ""})
			runOnHost(t, p.getPath("build"), filescripts.Setup)
			for range 8 {
				script, actualFiles := filescripts.Generate(random, 12), p.describeFiles()
				// The words of a job are its hints, which would make the node fetch the files that they name.
				p.writeFiles(files{"src/script": script})
				// Each run may reach further files whose facts are stale.
				j := p.beginJob("sh SRC/script")
				o := j.runOnce()
				for o.ChangedPath != "" {
					o = j.runOnce()
				}
				require.Empty(t, o.FallbackReason+o.LostPath, script)
				p.applyChanges(actualFiles, o.Changes)
				local := exec.Command("sh", "-c", script)
				local.Dir, local.Env = p.getPath("build"), p.env
				expectedOutput, err := local.Output()
				require.NoError(t, err)
				require.Equal(t, string(expectedOutput), o.output, script)
				require.Equal(t, p.describeFiles(), actualFiles, script)
			}
		})
	}
}

package dap

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/debug/debugger"
)

var testProgram = &pb.Program{Modules: []*pb.Module{
	{Path: "build.star", Source: []byte("main\n")},
	{Path: "lib/build.star", Source: []byte("library\n")},
}}

func writeCheckout(t *testing.T) string {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "lib"), 0o700))
	for _, module := range testProgram.Modules {
		require.NoError(t, os.WriteFile(filepath.Join(directory, module.Path), module.Source, 0o600))
	}
	return directory
}

func newTestMap(directory string) *sourceMap {
	return newSourceMap(debugger.NewCheckout(testProgram, directory, false), func(prefix string) (string, error) { return os.MkdirTemp("", prefix) })
}

func expectModule(t *testing.T, sources *sourceMap, clientPath, expected string) {
	t.Helper()
	module, _, err := sources.findModule(clientPath, 0)
	require.NoError(t, err)
	require.Equal(t, expected, module.Path)
}

func TestFramesUseClientSpellingOfSymlinkedCheckout(t *testing.T) {
	checkout, link := writeCheckout(t), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(checkout, link))
	sources := newTestMap(checkout)
	expectModule(t, sources, filepath.Join(link, "lib", "build.star"), "lib/build.star")
	require.Equal(t, filepath.Join(link, "build.star"), sources.getSource("build.star").Path)
	require.Zero(t, sources.getSource("build.star").SourceReference)
}

func TestWorkspaceIsInferredFromFirstBreakpoint(t *testing.T) {
	checkout := writeCheckout(t)
	sources := newTestMap("")
	expectModule(t, sources, filepath.Join(checkout, "lib", "build.star"), "lib/build.star")
	require.Equal(t, filepath.Join(checkout, "build.star"), sources.getSource("build.star").Path)
}

func TestWindowsPathsMatchInAnySpelling(t *testing.T) {
	sources := newTestMap(`c:\work\app`)
	expectModule(t, sources, `C:\work\app\lib\build.star`, "lib/build.star")
	expectModule(t, sources, `c:/work/app/build.star`, "build.star")
}

func TestFileOfAnotherProjectIsUnknown(t *testing.T) {
	otherFile := filepath.Join(t.TempDir(), "build.star")
	require.NoError(t, os.WriteFile(otherFile, []byte("other\n"), 0o600))
	_, _, err := newTestMap(writeCheckout(t)).findModule(otherFile, 0)
	require.ErrorContains(t, err, "not part of this build")
}

func TestEditedFileIsServedAsSubmitted(t *testing.T) {
	checkout := writeCheckout(t)
	sources := newTestMap(checkout)
	require.NoError(t, os.WriteFile(filepath.Join(checkout, "build.star"), []byte("main\r\n"), 0o600))
	require.Zero(t, sources.getSource("build.star").SourceReference, "line endings are no edit")

	require.NoError(t, os.WriteFile(filepath.Join(checkout, "build.star"), []byte("edit\n"), 0o600))
	sources.forgetSources()
	source := sources.getSource("build.star")
	module, _, err := sources.findModule("", source.SourceReference)
	require.NoError(t, err)
	require.Equal(t, "build.star", module.Path)
	require.True(t, hasContent(source.Path, module))
	expectModule(t, sources, source.Path, "build.star")

	sources.removeCopies()
	require.NoFileExists(t, source.Path)
}

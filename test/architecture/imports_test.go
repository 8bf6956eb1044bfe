// Package architecture_test checks the code against docs/architecture.md.
package architecture_test

import (
	"errors"
	"go/build"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	internalDirectory = "../../internal"
	internalPrefix    = "allstop/internal/"
)

// layers orders the directories under internal/. A package imports only its own directory and those of earlier layers.
// Nodes, controllers and clients share a layer, and so have only the schemas and services in common.
var layers = [][]string{{"base"}, {"language", "stop", "threads"}, {"net"}, {"store"}, {"exec"}, {"node", "control", "client"}, {"build"}, {"debug"}, {"cli"}}

// loadPackages returns the packages under internal/, keyed by their relative paths.
func loadPackages(t *testing.T) map[string]*build.Package {
	packages := map[string]*build.Package{}
	require.NoError(t, fs.WalkDir(os.DirFS(internalDirectory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() || path == "." {
			return err
		}
		if entry.Name() == "testdata" {
			return fs.SkipDir
		}
		loaded, err := build.ImportDir(filepath.Join(internalDirectory, path), 0)
		if _, hasNoGoFile := errors.AsType[*build.NoGoError](err); hasNoGoFile {
			return nil
		}
		packages[path] = loaded
		return err
	}))
	return packages
}

func readPage(t *testing.T) string {
	page, err := os.ReadFile("../../docs/architecture.md")
	require.NoError(t, err)
	return string(page)
}

func getDirectory(packagePath string) string {
	directory, _, _ := strings.Cut(packagePath, "/")
	return directory
}

func findLayer(directory string) int {
	return slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, directory) })
}

// listImportedDirectories returns the other directories under internal/ that the package at path imports.
func listImportedDirectories(path string, loaded *build.Package) (directories []string) {
	for _, importPath := range loaded.Imports {
		if imported, isInternal := strings.CutPrefix(importPath, internalPrefix); isInternal && getDirectory(imported) != getDirectory(path) {
			directories = append(directories, getDirectory(imported))
		}
	}
	return directories
}

func TestImportsFollowTheDirectories(t *testing.T) {
	page := readPage(t)
	for path, loaded := range loadPackages(t) {
		directory := getDirectory(path)
		require.GreaterOrEqual(t, findLayer(directory), 0, "%s is in no layer", directory)
		require.True(t, strings.Contains(page, "| `"+directory+"` |"), "docs/architecture.md does not list %s", directory)
		for _, imported := range listImportedDirectories(path, loaded) {
			assert.Less(t, findLayer(imported), findLayer(directory), "%s imports from %s", path, imported)
			// Only the command that starts the daemons may link them.
			assert.True(t, directory == "cli" || imported != "node" && imported != "control", "%s imports from %s", path, imported)
		}
	}
}

func TestOnlyTestsImportTestSupport(t *testing.T) {
	for path, loaded := range loadPackages(t) {
		for _, importPath := range loaded.Imports {
			isTestSupport := strings.HasPrefix(importPath, internalPrefix) && strings.HasSuffix(importPath, "test")
			assert.True(t, !isTestSupport || strings.HasSuffix(path, "test"), "%s imports %s", path, importPath)
		}
	}
}

func TestFrontEndsReachThePoolOnlyThroughTheDebugger(t *testing.T) {
	packages := loadPackages(t)
	for _, path := range []string{"debug/dap", "debug/terminal", "debug/htmlreport"} {
		for _, service := range []string{"net", "store", "exec"} {
			assert.NotContains(t, listImportedDirectories(path, packages[path]), service, path)
		}
	}
}

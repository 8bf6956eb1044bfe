// Package architecture_test checks the code against docs/architecture.md.
package architecture_test

import (
	"errors"
	"go/build"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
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

// allowedLayers maps each layer to the other layers that it may import. Nodes, controllers and clients
// therefore share only schemas and services, and a front end cannot bypass the debugger to reach a node.
var allowedLayers = map[string][]string{
	"base":       {},
	"logic":      {"base"},
	"services":   {"base", "logic"},
	"node":       {"base", "logic", "services"},
	"controller": {"base", "logic", "services"},
	"client":     {"base", "logic", "services"},
	"front end":  {"base", "logic", "client"},
	"main":       {"base", "logic", "services", "node", "controller", "client", "front end"},
	"tests":      {"base", "services"},
}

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

// readLayers maps each package in the table of docs/architecture.md to its layer.
func readLayers(t *testing.T) map[string]string {
	layers := map[string]string{}
	for _, row := range regexp.MustCompile("(?m)^\\| ([a-z ]+) \\| (`[^|]+`) \\|").FindAllStringSubmatch(readPage(t), -1) {
		require.Contains(t, allowedLayers, row[1])
		for name := range strings.SplitSeq(row[2], ", ") {
			layers[strings.Trim(name, "`")] = row[1]
		}
	}
	return layers
}

func TestImportsFollowTheDocumentedLayers(t *testing.T) {
	packages, layers := loadPackages(t), readLayers(t)
	for name := range layers {
		require.Contains(t, packages, name, "docs/architecture.md lists a package that does not exist")
	}
	for name, loaded := range packages {
		layer := layers[name]
		require.NotEmpty(t, layer, "docs/architecture.md does not list package %s", name)
		for _, path := range loaded.Imports {
			if imported, isInternal := strings.CutPrefix(path, internalPrefix); isInternal {
				assert.True(t, layers[imported] == layer || slices.Contains(allowedLayers[layer], layers[imported]),
					"%s (layer %q) imports %s (layer %q), expected its own layer or one of %q", name, layer, imported, layers[imported], allowedLayers[layer])
			}
		}
	}
}

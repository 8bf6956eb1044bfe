package ninjabuild

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"

	"allstop/internal/base/filetree"
)

// MapPathsVariable is the environment variable whose value 1 has the effect of Options.MapsPaths.
const MapPathsVariable = "ALLSTOP_MAP_PATHS"

func (b *build) readMapPathsVariable() error {
	value := os.Getenv(MapPathsVariable)
	if !slices.Contains([]string{"", "0", "1"}, value) {
		return fmt.Errorf("%s is %q, expected 0 or 1", MapPathsVariable, value)
	}
	b.MapsPaths = b.MapsPaths || value == "1"
	return nil
}

// mapPaths adds prefix maps to the compilations of the graph, as if the manifest had them. The logs then have the hashes of the
// changed commands, so a build without the maps, also one by Ninja, compiles again.
func (b *build) mapPaths() error {
	roots, err := FindRoots(b.files.path, b.graph, b.Workspaces, false)
	if err != nil {
		return err
	}
	flags, err := formatPrefixMaps(roots)
	if err != nil {
		return err
	}
	if b.classifier, err = b.createClassifier(); err != nil {
		return err
	}
	forEachChunk(len(b.graph.Edges), func(start, end int) {
		for _, edge := range b.graph.Edges[start:end] {
			if edge.IsPhony() || edge.UsesConsole() || edge.HasVariable("generator") {
				continue
			}
			command := edge.GetVariable("command")
			if mapped := b.classifier.AddCompilerFlags(command, flags); len(mapped) > len(command) {
				edge.ReplaceCommand(mapped)
			}
		}
	})
	return nil
}

// formatPrefixMaps returns flags that make each path within roots relative to roots[0], the build directory. A compiler compares
// characters, not components, so each replacement also names the right file for any other path with its prefix.
func formatPrefixMaps(roots []string) (string, error) {
	var flags []string
	for _, root := range roots {
		if slices.ContainsFunc(roots, func(other string) bool { return other != root && filetree.IsWithin(root, other) }) {
			continue
		}
		// Both paths are absolute, so Rel has no error.
		parent, _ := filepath.Rel(roots[0], path.Dir(root))
		prefix, replacement := root, parent+"/"+path.Base(root)
		if root != roots[0] && filetree.IsWithin(roots[0], root) {
			// This form lacks the name of the checkout. It needs the slash, so it would not match a build directory that is the root.
			replacement, _ = filepath.Rel(roots[0], root)
			prefix, replacement = root+"/", replacement+"/"
		}
		flag, err := syntax.Quote("-ffile-prefix-map="+prefix+"="+replacement, syntax.LangPOSIX)
		if err != nil || strings.Contains(root, "=") {
			return "", fmt.Errorf("cannot map the path %q, because it has an equals sign or an unprintable character", root)
		}
		flags = append(flags, flag)
	}
	return strings.Join(flags, " "), nil
}

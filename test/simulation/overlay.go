package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
)

// patch changes the sources of one package. sources maps the names of its files to their text.
type patch struct {
	importPath string
	apply      func(sources map[string]string) error
}

// addFile adds a file to a package.
func addFile(importPath, source string) patch {
	return patch{importPath, func(sources map[string]string) error {
		sources["simulated.go"] = source
		return nil
	}}
}

// replaceText replaces every occurrence of original in a package. There must be one.
func replaceText(importPath, original, replacement string) patch {
	return replaceMatches(importPath, regexp.QuoteMeta(original), replacement)
}

// replaceInFile is replaceText for one file. filePath is an import path and a file name.
func replaceInFile(filePath, original, replacement string) patch {
	edit := replaceText(path.Dir(filePath), original, replacement)
	return patch{edit.importPath, func(sources map[string]string) error {
		selected := map[string]string{path.Base(filePath): sources[path.Base(filePath)]}
		defer maps.Copy(sources, selected)
		return edit.apply(selected)
	}}
}

// prependStatement inserts statement at the start of the function whose declaration starts with "func " and prefix.
// Line numbers stay the same.
func prependStatement(importPath, prefix, statement string) patch {
	return replaceMatches(importPath, `(?m)^func `+regexp.QuoteMeta(prefix)+`.*? \{`, "${0} "+statement+";")
}

func replaceMatches(importPath, pattern, template string) patch {
	expression := regexp.MustCompile(pattern)
	return patch{importPath, func(sources map[string]string) error {
		err := fmt.Errorf("no file of package %s matches the patch %s", importPath, pattern)
		for name, source := range sources {
			if expression.MatchString(source) {
				sources[name], err = expression.ReplaceAllString(source, template), nil
			}
		}
		return err
	}}
}

// buildSimulator compiles package simulator with basePatches and extraPatches in directory, and returns the binary's path.
func buildSimulator(ctx context.Context, directory string, extraPatches ...patch) (string, error) {
	overlayPath, err := writeOverlay(ctx, directory, append(extraPatches, basePatches...))
	if err != nil {
		return "", err
	}
	binaryPath := filepath.Join(directory, "simulator")
	// The patched runtime invalidates every cached package. These flags shorten their compilation, and the runtime needs inlining.
	_, err = runGo(ctx, "build", "-overlay", overlayPath, fmt.Sprint("-p=", runtime.GOMAXPROCS(0)), "-ldflags=-w",
		"-gcflags=all=-dwarf=false -l", "-gcflags=runtime=-dwarf=false", "-gcflags=internal/...=-dwarf=false",
		"-o", binaryPath, "allstop/test/simulation/simulator")
	return binaryPath, err
}

// writeOverlay writes the patched files and the argument of go build -overlay into directory, and returns the latter's path.
func writeOverlay(ctx context.Context, directory string, patches []patch) (string, error) {
	patchesByPackage := map[string][]patch{}
	for _, p := range patches {
		patchesByPackage[p.importPath] = append(patchesByPackage[p.importPath], p)
	}
	replacements := map[string]string{}
	for importPath, patches := range patchesByPackage {
		changedSources, err := patchPackage(ctx, importPath, patches)
		if err != nil {
			return "", err
		}
		for path, source := range changedSources {
			replacements[path] = filepath.Join(directory, fmt.Sprintf("%d-%s", len(replacements), filepath.Base(path)))
			if err := os.WriteFile(replacements[path], []byte(source), 0o644); err != nil {
				return "", err
			}
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o644)
}

// patchPackage returns the text of each file that patches change, by path.
func patchPackage(ctx context.Context, importPath string, patches []patch) (map[string]string, error) {
	listing, err := runGo(ctx, "list", "-find", "-f", `{{.Dir}}{{range .GoFiles}}{{"\n"}}{{.}}{{end}}`, importPath)
	if err != nil {
		return nil, err
	}
	directory, names, _ := strings.Cut(listing, "\n")
	originals, sources := map[string]string{}, map[string]string{}
	for name := range strings.SplitSeq(names, "\n") {
		content, err := os.ReadFile(filepath.Join(directory, name))
		if err != nil {
			return nil, err
		}
		originals[name], sources[name] = string(content), string(content)
	}
	for _, p := range patches {
		if err := p.apply(sources); err != nil {
			return nil, err
		}
	}
	changedSources := map[string]string{}
	for name, source := range sources {
		if source != originals[name] {
			changedSources[filepath.Join(directory, name)] = source
		}
	}
	return changedSources, nil
}

// runGo returns the standard output of a go command. The tag faketime makes the runtime read its clock from a variable.
func runGo(ctx context.Context, verb string, arguments ...string) (string, error) {
	var stderr strings.Builder
	command := exec.CommandContext(ctx, "go", append([]string{verb, "-tags=faketime"}, arguments...)...)
	// One compiler runs on each core, so each needs neither more threads nor a small heap.
	command.Env, command.Stderr = append(os.Environ(), "CGO_ENABLED=0", "GOMAXPROCS=1", "GOGC=400"), &stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", command, err, &stderr)
	}
	return strings.TrimSpace(string(output)), nil
}

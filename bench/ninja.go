package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// cProject is a directory of C sources. The lists are separated by spaces, as in examples/c/build.star.
type cProject struct {
	directory, programPath            string
	sources, exclude, cflags, ldflags string
}

// defineNinja measures target 9 beside ninja, which runs on this machine with as many jobs as the build has slots.
func defineNinja(flags *flag.FlagSet) func(context.Context, *environment) error {
	setDefaults(flags, map[string]string{"nodes": "4"})
	var project cProject
	flags.StringVar(&project.directory, "directory", "examples/c", "the C project")
	flags.StringVar(&project.programPath, "program", "examples/c/build.star", "the build program")
	flags.StringVar(&project.sources, "sources", "src/*.c", "glob patterns, without **")
	flags.StringVar(&project.exclude, "exclude", "", "paths to leave out")
	flags.StringVar(&project.cflags, "cflags", "-O2", "compiler flags, without -g, which makes executables depend on their directory")
	flags.StringVar(&project.ldflags, "ldflags", "", "linker flags")
	repeatCount := defineRepeats(flags)
	return func(ctx context.Context, env *environment) error {
		slotCount, err := env.countSlots(ctx, env.maxNodeCount)
		if err != nil {
			return err
		}
		for index := range *repeatCount {
			if err := project.compareBuilds(ctx, env, filepath.Join(env.directory, "c", strconv.Itoa(index)), slotCount); err != nil {
				return err
			}
		}
		return nil
	}
}

// compareBuilds builds a copy of the project below the new directory with each tool.
func (p cProject) compareBuilds(ctx context.Context, env *environment, directory string, slotCount int) error {
	workspace, ninjaDirectory, outputDirectory := filepath.Join(directory, "workspace"), filepath.Join(directory, "ninja"), filepath.Join(directory, "output")
	programPath := filepath.Join(workspace, "build.star")
	program, programErr := os.ReadFile(p.programPath)
	manifest, manifestErr := p.formatManifest()
	if err := cmp.Or(programErr, manifestErr,
		os.CopyFS(workspace, os.DirFS(p.directory)), os.WriteFile(programPath, program, 0o644),
		os.CopyFS(ninjaDirectory, os.DirFS(p.directory)), os.WriteFile(filepath.Join(ninjaDirectory, "build.ninja"), manifest, 0o644),
	); err != nil {
		return err
	}

	start := time.Now()
	if output, err := exec.CommandContext(ctx, "ninja", "-C", ninjaDirectory, "-j", strconv.Itoa(slotCount)).CombinedOutput(); err != nil {
		return fmt.Errorf("ninja: %w\n%s", err, output)
	}
	ninjaSeconds := time.Since(start).Seconds()
	params := parameters{"sources": p.sources, "exclude": p.exclude, "cflags": p.cflags, "ldflags": p.ldflags}
	start = time.Now()
	if err := env.runProgram(ctx, programPath, params, new(any), "--output-directory", outputDirectory); err != nil {
		return err
	}
	seconds := time.Since(start).Seconds()

	expected, expectedErr := os.ReadFile(filepath.Join(ninjaDirectory, "app"))
	actual, actualErr := os.ReadFile(filepath.Join(outputDirectory, "app"))
	if err := cmp.Or(expectedErr, actualErr); err != nil {
		return err
	}
	if !bytes.Equal(actual, expected) {
		return errors.New("the executable differs from that of ninja")
	}
	fmt.Printf("9  %d slots: allstop %.2f s = %.2f x ninja %.2f s; the executables are identical\n", slotCount, seconds, seconds/ninjaSeconds, ninjaSeconds)
	return nil
}

// formatManifest returns a build.ninja with the commands of the build program, and its order: large files first.
func (p cProject) formatManifest() ([]byte, error) {
	var paths []string
	sizes := map[string]int64{}
	for pattern := range strings.FieldsSeq(p.sources) {
		matches, err := fs.Glob(os.DirFS(p.directory), pattern)
		if err != nil {
			return nil, fmt.Errorf("--sources pattern %q: %w", pattern, err)
		}
		for _, path := range matches {
			info, err := os.Stat(filepath.Join(p.directory, path))
			if err != nil {
				return nil, err
			}
			if _, isListed := sizes[path]; !isListed && !slices.Contains(strings.Fields(p.exclude), path) {
				paths, sizes[path] = append(paths, path), info.Size()
			}
		}
	}
	slices.Sort(paths)
	manifest := fmt.Appendf(nil, "rule compile\n  command = cc %s -c $in -o $out\nrule link\n  command = cc -o $out $in %s\n", p.cflags, p.ldflags)
	manifest = fmt.Appendf(manifest, "build app: link %s.o\n", strings.Join(paths, ".o "))
	slices.SortStableFunc(paths, func(left, right string) int { return cmp.Compare(sizes[right], sizes[left]) })
	for _, path := range paths {
		manifest = fmt.Appendf(manifest, "build %s.o: compile %s\n", path, path)
	}
	return manifest, nil
}

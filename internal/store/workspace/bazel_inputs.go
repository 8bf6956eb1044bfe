package workspace

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

// BazelInputChecker finds the excluded files among the inputs of Bazel's actions. Bazel has linked each input into its output base before
// it sends the action, also one of an external repository. A BazelInputChecker is safe for concurrent use.
type BazelInputChecker struct {
	outputBase string
	mutex      sync.Mutex
	entries    map[string]*inputEntry
}

// inputEntry describes an absolute path, which may have links.
type inputEntry struct {
	// err is set if a rule excludes the path or an ancestor, or is unreadable.
	err error
	// exclusions are those of the path as a directory.
	exclusions Exclusions
	// linkedPath is the path with its first link replaced by the target, or empty if it has no link.
	linkedPath string
}

// ListBazelOutputBases returns the real output base of each running Bazel server of the user for the workspace at the real path root.
// `bazel info` would fail for options of a .bazelrc that only a build accepts.
func ListBazelOutputBases(root string) (outputBases []string) {
	links, _ := filepath.Glob("/proc/[0-9]*/cwd") // The pattern is valid.
	for _, link := range links {
		if directory, _ := os.Readlink(link); directory != root {
			continue
		}
		commandLine, _ := os.ReadFile(filepath.Dir(link) + "/cmdline") // The process may have exited.
		arguments := strings.Split(string(commandLine), "\x00")
		if !slices.ContainsFunc(arguments, func(argument string) bool { return strings.HasPrefix(argument, "--workspace_directory=") }) {
			continue
		}
		for _, argument := range arguments {
			if value, isOutputBase := strings.CutPrefix(argument, "--output_base="); isOutputBase {
				if outputBase, err := filepath.EvalSymlinks(value); err == nil {
					outputBases = append(outputBases, outputBase)
				}
			}
		}
	}
	return outputBases
}

// NewBazelInputChecker returns a checker for one build in the real path outputBase. The rules above that do not apply to Bazel's own files.
func NewBazelInputChecker(outputBase string) *BazelInputChecker {
	return &BazelInputChecker{outputBase: outputBase, entries: map[string]*inputEntry{outputBase: {}}}
}

// CheckInputs returns an error if an .allstopignore excludes one of inputs. Those are below or beside directory, which stands for the execution root.
func (c *BazelInputChecker) CheckInputs(directory string, inputs []string) error {
	executionRoots, err := os.ReadDir(filepath.Join(c.outputBase, "execroot"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, input := range inputs {
		name, err := filepath.Rel(directory, input)
		if err != nil {
			return err
		}
		var candidates []string
		for _, root := range executionRoots {
			candidates = append(candidates, filepath.Join(c.outputBase, "execroot", root.Name(), name))
		}
		// Bazel need not create the links of runfiles.
		if _, runfile, isRunfile := strings.Cut(name, ".runfiles/"); isRunfile {
			candidates = append(candidates, filepath.Join(c.outputBase, "external", runfile))
		}
		for _, candidate := range candidates {
			if err := c.checkPath(candidate); err != nil {
				return fmt.Errorf("the input %s cannot be sent to the pool: %w", name, err)
			}
		}
	}
	return nil
}

// checkPath applies the rules to name, and to each path that its links lead through.
func (c *BazelInputChecker) checkPath(name string) error {
	if c.entries[name] == nil {
		if _, err := os.Stat(name); err != nil {
			return nil //nolint:nilerr // The input is not from this path.
		}
	}
	// The repository bazel_tools is a link to Bazel's installation.
	ownTools := filepath.Join(c.outputBase, "external", "bazel_tools") + "/"
	for linkCount := 0; name != "" && !strings.HasPrefix(name, ownTools); linkCount++ {
		entry := c.readEntry(name)
		if entry.err != nil {
			return entry.err
		} else if linkCount > maxInputLinkCount {
			return fmt.Errorf("%s has more than %d links", name, maxInputLinkCount)
		}
		name = entry.linkedPath
	}
	return nil
}

// maxInputLinkCount is the number of links after which the kernel fails a lookup.
const maxInputLinkCount = 40

func (c *BazelInputChecker) readEntry(name string) *inputEntry {
	if entry := c.entries[name]; entry != nil {
		return entry
	}
	parent, directory := &inputEntry{}, filepath.Dir(name)
	if directory != name {
		parent = c.readEntry(directory)
	}
	entry := &inputEntry{err: parent.err}
	c.entries[name] = entry
	if parent.linkedPath != "" {
		entry.linkedPath = filepath.Join(parent.linkedPath, filepath.Base(name))
	} else if target, err := os.Readlink(name); err == nil && filepath.IsAbs(target) {
		entry.linkedPath = filepath.Clean(target)
	} else if err == nil {
		entry.linkedPath = filepath.Join(directory, target)
	}
	info, err := os.Stat(name)
	switch isDirectory := err == nil && info.IsDir(); {
	case entry.err != nil:
	case parent.exclusions.ExcludesPath(name, isDirectory):
		entry.err = fmt.Errorf("an .allstopignore excludes %s", name)
	case isDirectory:
		entry.exclusions, entry.err = parent.exclusions.EnterDirectory(name)
	}
	return entry
}

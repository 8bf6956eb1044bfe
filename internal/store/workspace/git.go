package workspace

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

const gitDirectoryName = ".git"

// gitEntry is a file or directory in the tree of the paths that Git tracks or would add.
type gitEntry struct {
	name     string
	children map[string]*gitEntry
	// isListed is true for a file, a submodule or a nested checkout, and false for their ancestors.
	isListed bool
	// isAdded is true for a listed entry that Git would add.
	isAdded bool
	// isTracked and isCheckedOut hold for the entry or for one below it. A file that a sparse
	// checkout leaves out is tracked, but not checked out.
	isTracked, isCheckedOut bool
}

// unlistedTree stands for a directory of a checkout in which Git lists nothing.
var unlistedTree = &gitEntry{}

// foldName maps the spellings of a name that the usual file system equates to one key.
// There, the index may spell a name in another way than the directory does.
func foldName(name string) string {
	if runtime.GOOS == "darwin" || runtime.GOOS == "windows" {
		return strings.ToLower(norm.NFC.String(name))
	}
	return name
}

// findChild returns nil if e is nil or Git does not list name.
func (e *gitEntry) findChild(name string) *gitEntry {
	if e == nil {
		return nil
	}
	return e.children[foldName(name)]
}

// addRecord adds one record of `git ls-files -t`, such as "H src/main.c".
func (e *gitEntry) addRecord(record string) {
	tag, filePath, _ := strings.Cut(record, " ")
	for name := range strings.SplitSeq(strings.TrimSuffix(filePath, "/"), "/") {
		child := e.findChild(name)
		if child == nil {
			child = &gitEntry{name: name}
			if e.children == nil {
				e.children = map[string]*gitEntry{}
			}
			e.children[foldName(name)] = child
		}
		e = child
		e.isTracked = e.isTracked || tag != "?"
		e.isCheckedOut = e.isCheckedOut || tag != "S"
	}
	e.isListed, e.isAdded = true, e.isAdded || tag == "?"
}

// findCheckoutRoot returns the nearest of directory and its ancestors that has a .git, or "".
func findCheckoutRoot(directory string) string {
	for {
		if _, err := os.Lstat(filepath.Join(directory, gitDirectoryName)); err == nil {
			return directory
		}
		parent := filepath.Dir(directory)
		if parent == directory {
			return ""
		}
		directory = parent
	}
}

var (
	errGitMissing      = errors.New("git is not installed")
	errForeignCheckout = errors.New("another user owns the checkout, and safe.directory does not list it")
	errNoRepository    = errors.New("not a git repository")
	errEmptyRepository = errors.New("its .git is empty")
)

// hasRepository reports whether the .git in directory is, or has been, a repository or a reference to one.
func hasRepository(directory string) bool {
	gitPath := filepath.Join(directory, gitDirectoryName)
	info, err := os.Stat(gitPath)
	switch {
	case err != nil:
		return hasEntry(directory, gitDirectoryName)
	case !info.IsDir():
		return info.Size() > 0
	}
	_, err = os.ReadDir(gitPath)
	return err != nil || slices.ContainsFunc([]string{"HEAD", "index", "info", "objects", "refs"}, func(name string) bool { return hasEntry(gitPath, name) })
}

// listGitFiles returns the tree below directory, or nil if directory is not part of a checkout:
// checkoutRoot has no repository, or that ignores directory and tracks nothing there.
func listGitFiles(directory, checkoutRoot string) (*gitEntry, error) {
	output, err := runGit(directory, checkoutRoot, "ls-files", "-z", "-t", "--cached", "--others", "--exclude-standard")
	switch {
	case errors.Is(err, errNoRepository) && hasRepository(checkoutRoot):
		return nil, newRepositoryError(checkoutRoot, err)
	case errors.Is(err, errNoRepository):
		return nil, fmt.Errorf("%w: %w", errEmptyRepository, err)
	case err != nil:
		return nil, err
	}
	tree := &gitEntry{}
	for record := range splitRecords(output) {
		tree.addRecord(record)
	}
	if output == "" && directory != checkoutRoot {
		// The exit code is 0 only for an ignored path.
		if _, err := runGit(directory, checkoutRoot, "check-ignore", "--quiet", "--no-index", "../"+filepath.Base(directory)); err == nil {
			return nil, nil
		}
	}
	return tree, nil
}

func splitRecords(output string) iter.Seq[string] {
	return strings.FieldsFuncSeq(output, func(character rune) bool { return character == 0 })
}

// repositoryVariables select a repository. A hook inherits them, and they are wrong in any other directory.
var repositoryVariables = []string{"GIT_DIR", "GIT_WORK_TREE", "GIT_INDEX_FILE", "GIT_COMMON_DIR", "GIT_OBJECT_DIRECTORY"}

// runGit returns the standard output. It disables core.fsmonitor, with which a repository's
// configuration would run a program. If checkoutRoot has a damaged repository, Git does not take an outer one instead.
func runGit(directory, checkoutRoot string, arguments ...string) (string, error) {
	command := exec.Command("git", append([]string{"-C", directory, "-c", "core.fsmonitor="}, arguments...)...)
	command.Env = append(slices.DeleteFunc(os.Environ(), func(entry string) bool {
		name, _, _ := strings.Cut(entry, "=")
		return slices.Contains(repositoryVariables, name)
	}), "LC_ALL=C")
	if hasRepository(checkoutRoot) {
		command.Env = append(command.Env, "GIT_CEILING_DIRECTORIES="+filepath.Dir(checkoutRoot))
	}
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	switch {
	case err == nil:
		return string(output), nil
	case errors.Is(err, exec.ErrNotFound):
		return "", errGitMissing
	case strings.Contains(stderr.String(), "safe.directory"):
		return "", errForeignCheckout
	case strings.Contains(stderr.String(), "fatal: not a git repository"), strings.Contains(stderr.String(), "fatal: invalid gitfile format"):
		return "", fmt.Errorf("%w: %s", errNoRepository, bytes.TrimSpace(stderr.Bytes()))
	}
	return "", fmt.Errorf("git %s in %s: %w: %s", arguments[0], directory, err, bytes.TrimSpace(stderr.Bytes()))
}

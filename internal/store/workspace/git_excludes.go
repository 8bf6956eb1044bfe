package workspace

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// findExcludeFile returns the path of info/exclude for the checkout at checkoutRoot, without Git. The .git of a worktree or a
// submodule is a file that names its directory, and worktrees share the info of the main checkout.
func findExcludeFile(checkoutRoot string) (string, error) {
	readPath := func(base, name, prefix string) string {
		content, _ := readRegularFile(os.OpenFile(filepath.Join(base, name), readFlags, 0)) // It may be a directory, or absent.
		target := strings.TrimRight(strings.TrimPrefix(string(content), prefix), "\r\n")
		if target == "" || filepath.IsAbs(target) {
			return target
		}
		return base + string(filepath.Separator) + target
	}
	directory := cmp.Or(readPath(checkoutRoot, gitDirectoryName, "gitdir: "), filepath.Join(checkoutRoot, gitDirectoryName))
	directory, err := filepath.EvalSymlinks(directory)
	if err == nil {
		directory, err = filepath.EvalSymlinks(cmp.Or(readPath(directory, "commondir", ""), directory))
	}
	if err != nil {
		return "", newRepositoryError(checkoutRoot, err)
	}
	return filepath.Join(directory, "info", "exclude"), nil
}

func newRepositoryError(checkoutRoot string, cause error) error {
	return fmt.Errorf("the files that Git ignores in %s are unknown; repair or remove its %s: %w", checkoutRoot, gitDirectoryName, cause)
}

// findGlobalExcludeFile returns the path of core.excludesFile, which may be absent, for a checkout that Git can open.
func findGlobalExcludeFile(checkoutRoot string) (string, error) {
	home, _ := os.UserHomeDir() // Without one, the default is absent.
	defaultPath := filepath.Join(cmp.Or(os.Getenv("XDG_CONFIG_HOME"), filepath.Join(home, ".config")), "git", "ignore")
	output, err := runGit(checkoutRoot, checkoutRoot, "config", "--null", "--path", "--default", defaultPath, "--get", "core.excludesFile")
	name := strings.TrimSuffix(output, "\x00")
	if name != "" && !filepath.IsAbs(name) {
		name = filepath.Join(checkoutRoot, name)
	}
	return name, err
}

// isSubmodule reports whether the index of the checkout around directory has a commit at that path, and not a file or link.
func isSubmodule(directory string) (bool, error) {
	parent := filepath.Dir(directory)
	output, err := runGit(parent, findCheckoutRoot(parent), "ls-files", "-z", "--stage", "--", ":(literal)"+filepath.Base(directory))
	return strings.HasPrefix(output, "160000 "), err
}

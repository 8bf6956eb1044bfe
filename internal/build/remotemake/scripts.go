package remotemake

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"allstop/internal/build/commandclassifier"
	"allstop/internal/build/compilelauncher"
)

// createLauncherScripts returns a directory that has, for each compiler in searchPath, a script of that name which calls the launcher.
// The directory is permanent, since a configuration may record its path. Each script names the size and time of all programs with its name,
// since ccache checks the script instead of the first of them that is not ccache, and the directory is named after the digest of all scripts.
func createLauncherScripts(searchPath string) (string, error) {
	executable, err := os.Executable()
	if err != nil {
		return "", err
	}
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	scripts, hash := map[string]string{}, sha256.New()
	for _, directory := range filepath.SplitList(searchPath) {
		entries, _ := os.ReadDir(directory) // PATH may name absent directories.
		for _, entry := range entries {
			name := entry.Name()
			if !filepath.IsAbs(directory) || !commandclassifier.IsCompilerName(name) {
				continue
			}
			if program, err := exec.LookPath(filepath.Join(directory, name)); err == nil {
				if info, err := os.Stat(program); err == nil {
					if scripts[name] == "" {
						scripts[name] = fmt.Sprintf("#!/bin/sh\nexport %s=\"$0\" %s=%s\nexec %s compile -- %s \"$@\"\n",
							compilelauncher.ScriptVariable, compilelauncher.ProgramVariable, quoteWord(program), quoteWord(executable), quoteWord(name))
					}
					scripts[name] += fmt.Sprintf("# %q %d %d\n", program, info.Size(), info.ModTime().UnixNano())
				}
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(scripts)) {
		fmt.Fprint(hash, scripts[name])
	}
	directory := fmt.Sprintf("%s%s/%.8x", cacheDirectory, compilelauncher.ScriptDirectory, hash.Sum(nil))
	if strings.Contains(directory, ":") {
		return "", fmt.Errorf("PATH cannot hold the directory %q, because it has a colon", directory)
	}
	if _, err := os.Stat(directory); err == nil {
		return directory, nil
	}
	return directory, writeScripts(directory, scripts)
}

// writeScripts creates directory with all scripts at once. Another build may do the same.
func writeScripts(directory string, scripts map[string]string) error {
	if err := os.MkdirAll(filepath.Dir(directory), 0o777); err != nil {
		return err
	}
	temporary, err := os.MkdirTemp(filepath.Dir(directory), "new-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(temporary)
	for name, script := range scripts {
		if err := os.WriteFile(filepath.Join(temporary, name), []byte(script), 0o755); err != nil {
			return err
		}
	}
	if err := os.Chmod(temporary, 0o755); err != nil {
		return err
	}
	if err := os.Rename(temporary, directory); !os.IsExist(err) {
		return err
	}
	return nil
}

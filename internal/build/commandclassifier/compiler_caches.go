package commandclassifier

import (
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// neutralCacheSettings are those of ccache that change neither the compiler, nor its arguments, nor its outputs.
var neutralCacheSettings = []string{
	"cache_dir", "cache_dir_levels", "compiler_check", "compression", "compression_level", "depend_mode", "direct_mode", "disable", "extra_files_to_hash",
	"file_clone", "hard_link", "hash_dir", "ignore_headers_in_manifest", "ignore_options", "inode_cache", "limit_multiple", "log_file", "max_files", "max_size",
	"namespace", "pch_external_checksum", "read_only", "read_only_direct", "recache", "remote_only", "remote_storage", "reshare", "secondary_storage",
	"sloppiness", "stats", "stats_log", "temporary_dir",
}

// cacheSetting matches a line of `ccache --show-config`. Its groups are the origin and the name.
var cacheSetting = regexp.MustCompile(`^\((.*?)\) (\w+) =`)

// checkCompilerCache refuses to skip cache unless the compiler alone gives the same result.
func (a *analysis) checkCompilerCache(cache *executable, name string) error {
	switch name {
	case "sccache":
		// It has no setting that selects a compiler or changes an argument.
	case "ccache":
		// ccache may read a configuration in any parent of its directory, which the command may have yet to create.
		directory := a.workingDirectory
		for _, err := os.Stat(directory); err != nil && directory != "/"; _, err = os.Stat(directory) {
			directory = path.Dir(directory)
		}
		findProblem, _ := a.cacheProblems.LoadOrStore([2]string{cache.targetPath, directory},
			sync.OnceValue(func() string { return a.findCacheProblem(cache.targetPath, directory) }))
		if problem := findProblem.(func() string)(); problem != "" {
			return newLocalError(name, "%s", problem)
		}
	default:
		a.requirePattern(cache.targetPath)
	}
	return nil
}

// findCacheProblem returns "" if all settings of ccache in directory are neutral or have their defaults.
func (c *Classifier) findCacheProblem(ccachePath, directory string) string {
	query := exec.Command(ccachePath, "--show-config")
	query.Dir, query.Env = directory, c.localEnvironment
	output, err := query.Output()
	if err != nil {
		return "ccache does not list its settings: " + err.Error()
	}
	for line := range strings.Lines(string(output)) {
		groups := cacheSetting.FindStringSubmatch(line)
		if groups == nil {
			return "ccache lists the unknown setting " + strings.TrimSpace(line)
		}
		if groups[1] != "default" && !slices.Contains(neutralCacheSettings, groups[2]) {
			return "the setting " + groups[2] + " of ccache may change the result"
		}
	}
	return ""
}

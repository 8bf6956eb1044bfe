package commandclassifier

import (
	"cmp"
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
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

var (
	// cacheSetting matches a line of `ccache --show-config`. Its groups are the origin, the name and the value.
	cacheSetting = regexp.MustCompile(`^\((.*?)\) (\w+) = ?(.*)`)
	// fileStorageURL matches an entry of remote_storage. Its group is the path.
	fileStorageURL = regexp.MustCompile(`\bfile:(?://[^/]*)?(/[^\s|]*)`)
	// storageAssignment matches a variable with which a command itself moves the files of ccache.
	storageAssignment = regexp.MustCompile(`\b(HOME|XDG_\w+|CCACHE_(DIR|TEMPDIR|DEBUGDIR|CONFIGPATH2?|LOGFILE|STATSLOG|\w+_STORAGE))=`)
)

// checkCompilerCache refuses to skip cache unless the compiler alone gives the same result.
func (a *analysis) checkCompilerCache(cache *executable, name string) error {
	switch name {
	case "sccache":
		// It has no setting that selects a compiler or changes an argument.
	case "ccache":
		if problem := a.getCacheSettings(cache).problem; problem != "" {
			return newLocalError(name, "%s", problem)
		}
	default:
		a.requirePattern(cache.targetPath)
	}
	return nil
}

// cacheSettings is what `ccache --show-config` has shown.
type cacheSettings struct {
	// problem is "" if all settings are neutral or have their defaults.
	problem string
	// storagePaths are the absolute paths of the cache's own files and directories. It is nil if they are unknown.
	storagePaths []string
}

func (a *analysis) getCacheSettings(ccache *executable) cacheSettings {
	// ccache may read a configuration in any parent of its directory, which the command may have yet to create.
	directory := a.workingDirectory
	for _, err := os.Stat(directory); err != nil && directory != "/"; _, err = os.Stat(directory) {
		directory = path.Dir(directory)
	}
	readSettings, _ := a.cacheSettings.LoadOrStore([2]string{ccache.targetPath, directory},
		sync.OnceValue(func() cacheSettings { return a.readCacheSettings(ccache.targetPath, directory) }))
	return readSettings.(func() cacheSettings)()
}

func (c *Classifier) readCacheSettings(ccachePath, directory string) (settings cacheSettings) {
	query := exec.Command(ccachePath, "--show-config")
	query.Dir, query.Env = directory, c.localEnvironment
	output, err := query.Output()
	if err != nil {
		return cacheSettings{problem: "ccache does not list its settings: " + err.Error()}
	}
	for line := range strings.Lines(string(output)) {
		groups := cacheSetting.FindStringSubmatch(line)
		if groups == nil {
			return cacheSettings{problem: "ccache lists the unknown setting " + strings.TrimSpace(line)}
		}
		if groups[1] != "default" && !slices.Contains(neutralCacheSettings, groups[2]) {
			settings.problem = cmp.Or(settings.problem, "the setting "+groups[2]+" of ccache may change the result")
		}
		for _, name := range listStorageNames(groups[2], groups[3]) {
			if !path.IsAbs(name) {
				name = path.Join(directory, name)
			}
			settings.storagePaths = append(settings.storagePaths, path.Clean(name))
			if target, err := filepath.EvalSymlinks(name); err == nil {
				settings.storagePaths = append(settings.storagePaths, target)
			}
		}
	}
	return settings
}

// listStorageNames returns the paths in the value of a setting of ccache to which it writes.
func listStorageNames(setting, value string) (names []string) {
	switch setting {
	case "cache_dir", "temporary_dir", "debug_dir", "log_file", "stats_log":
		if value != "" {
			return []string{value}
		}
	case "remote_storage", "secondary_storage":
		for _, groups := range fileStorageURL.FindAllStringSubmatch(value, -1) {
			if name, err := url.PathUnescape(groups[1]); err == nil {
				names = append(names, name)
			}
		}
	}
	return names
}

// FindCacheStorage takes a command with RoleCachedCompilation, and returns the paths in which its caches keep their own files. It returns nil
// if those are unknown, or if a cache is not ccache: the others compile in a server, which would inherit an observer's filter.
func (c *Classifier) FindCacheStorage(command string) (paths []string) {
	a := analysis{Classifier: c, request: Request{Command: command}, workingDirectory: c.directory, ignoresPlacement: true}
	if a.checkScript(command, true) != nil || storageAssignment.MatchString(command) {
		return nil
	}
	for _, cache := range a.compilerCaches {
		if cache.targetName != "ccache" || a.getCacheSettings(cache).storagePaths == nil {
			return nil
		}
		paths = append(paths, a.getCacheSettings(cache).storagePaths...)
	}
	return paths
}

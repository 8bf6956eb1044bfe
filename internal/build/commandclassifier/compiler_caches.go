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

// getCacheSettings asks ccache with the directory and the variables of the simple command that is being analysed.
func (a *analysis) getCacheSettings(ccache *executable) cacheSettings {
	readSettings, _ := a.cacheSettings.LoadOrStore([3]string{ccache.targetPath, a.workingDirectory, strings.Join(a.assignments, "\x00")},
		sync.OnceValue(func() cacheSettings {
			return readCacheSettings(ccache.targetPath, a.workingDirectory, slices.Concat(a.localEnvironment, a.assignments))
		}))
	return readSettings.(func() cacheSettings)()
}

func readCacheSettings(ccachePath, directory string, environment []string) (settings cacheSettings) {
	query := exec.Command(ccachePath, "--show-config")
	query.Dir, query.Env = directory, environment
	// ccache may read a configuration in any parent of its directory, which the command may have yet to create.
	for _, err := os.Stat(query.Dir); err != nil && query.Dir != "/"; _, err = os.Stat(query.Dir) {
		query.Dir = path.Dir(query.Dir)
	}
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

// Caches describes the compiler caches and distributors that a local command starts.
type Caches struct {
	// HasServer is set for sccache. It compiles in a server, which outlives the command and would inherit an observer's filter.
	HasServer bool
	// StoragePaths are the absolute paths of the files and directories that ccache keeps for itself.
	StoragePaths []string
}

// FindCaches takes a command whose role is not RoleScript. It returns nil if that has no compiler cache or distributor.
func (c *Classifier) FindCaches(command string) *Caches {
	a := analysis{Classifier: c, request: Request{Command: command}, workingDirectory: c.directory, ignoresPlacement: true}
	_ = a.checkScript(command, true) // Only a script has an error.
	return a.caches
}

func (a *analysis) addCache(cache *executable, name string) {
	a.caches = cmp.Or(a.caches, &Caches{})
	a.caches.HasServer = a.caches.HasServer || name == "sccache"
	if name == "ccache" {
		a.caches.StoragePaths = append(a.caches.StoragePaths, a.getCacheSettings(cache).storagePaths...)
	}
}

// HasUnknownFiles reports whether programName is a compiler cache or distributor whose own files StoragePaths does not list.
// ccache may start one that the command does not name.
func (c *Caches) HasUnknownFiles(programName string) bool {
	return slices.Contains(compilerCaches, programName) && (programName != "ccache" || c.StoragePaths == nil)
}

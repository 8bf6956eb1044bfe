package ninjabuild

import (
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"allstop/internal/ninja"
)

// changedFingerprint matches no file. It stands for a version that a command has used, and that is gone.
const changedFingerprint = 1

// versionCache shares the results of lstat among jobs that overlap in time. It is safe for concurrent use.
type versionCache struct{ entries sync.Map }

type cachedStatus struct {
	fileStatus
	readTime time.Time
}

// statLink returns a status from after the start of run.
func (c *versionCache) statLink(files *directory, name string, run *jobRun) fileStatus {
	if entry, found := c.entries.Load(name); found && entry.(*cachedStatus).readTime.After(run.startTime) {
		return entry.(*cachedStatus).fileStatus
	}
	entry := &cachedStatus{readTime: time.Now(), fileStatus: files.statLink(name)}
	c.entries.Store(name, entry)
	return entry.fileStatus
}

// listVersions returns what a successful command has used or missed, as far as that is known.
func (c *versionCache) listVersions(files *directory, run *jobRun) (versions []pathVersion) {
	if !run.result.IsRemote {
		return c.listShadowingPaths(files, run)
	}
	isOwn := map[string]bool{}
	for _, name := range append([]string{run.job.Depfile, run.job.ResponseFile}, run.job.Outputs...) {
		isOwn[ninja.ResolvePath(files.path, name)] = true
	}
	for _, name := range run.result.MissedPaths {
		if !isOwn[name] {
			versions = append(versions, pathVersion{path: name})
		}
	}
	for _, name := range run.result.UsedPaths {
		// The names in the build directory depend on the order of edges.
		isListing := strings.HasSuffix(name, "/")
		if isOwn[name] || isListing && strings.HasPrefix(name, files.path+"/") {
			continue
		}
		status := c.statLink(files, name, run)
		version := pathVersion{name, files.computeFingerprint(name, status)}
		if !status.exists() || (isListing || status.kind != kindDirectory) && min(status.time, status.changeTime) > run.getInputTime() {
			version.fingerprint = changedFingerprint
		}
		versions = append(versions, version)
	}
	return versions
}

// listShadowingPaths derives from the depfile and the include path of a local compilation where a new header would hide one that it has used.
func (c *versionCache) listShadowingPaths(files *directory, run *jobRun) (versions []pathVersion) {
	if len(run.discovered) == 0 {
		return nil
	}
	directories := listIncludeDirectories(run.job.Command + " " + run.job.ResponseFileContent)
	isUsed, isMissing := map[string]bool{}, map[string]bool{}
	for _, header := range run.discovered {
		isUsed[header] = true
	}
	// addCandidate adds the first missing ancestor of a candidate, so that all system headers share a few versions.
	addCandidate := func(directory, includeName string) {
		candidate := directory + "/" + includeName
		if directory == "." {
			directory, candidate = "", includeName
		}
		for end := len(directory); end <= len(candidate) && !isUsed[candidate]; end++ {
			if end == 0 || end < len(candidate) && candidate[end] != '/' {
				continue
			}
			prefix := candidate[:end]
			missing, isKnown := isMissing[prefix]
			if !isKnown {
				// A file that is older than the command was not in its search path after all, as with #include_next.
				status := c.statLink(files, prefix, run)
				missing = !status.exists() || end == len(candidate) && status.changeTime >= run.getInputTime()
				if isMissing[prefix] = missing; missing {
					versions = append(versions, pathVersion{path: prefix})
				}
			}
			if missing {
				return
			}
		}
	}
	// The directory of the source precedes the include path for names in quotes.
	sourceDirectory := path.Dir(run.discovered[0])
	for _, header := range run.discovered[1:] {
		for index, directory := range directories {
			if includeName, isBelow := cutDirectory(header, directory); isBelow {
				addCandidate(sourceDirectory, includeName)
				for _, earlier := range directories[:index] {
					addCandidate(earlier, includeName)
				}
			}
		}
		if includeName := getSystemIncludeName(header); includeName != "" {
			for _, directory := range directories {
				addCandidate(directory, includeName)
			}
		}
	}
	return versions
}

func cutDirectory(name, directory string) (relativePath string, isBelow bool) {
	if directory == "." {
		return name, !path.IsAbs(name) && !strings.HasPrefix(name, "../")
	}
	rest, hasPrefix := strings.CutPrefix(name, directory)
	relativePath, hasSlash := strings.CutPrefix(rest, "/")
	return relativePath, hasPrefix && hasSlash && !strings.HasPrefix(relativePath, "../")
}

// getSystemIncludeName returns how a header in a compiler's default search path is included, or "" for another header.
func getSystemIncludeName(header string) string {
	index := strings.LastIndex(header, "/include/")
	if index < 0 || !strings.HasPrefix(header, "/usr/") {
		return ""
	}
	for name := header[index+len("/include/"):]; ; {
		first, rest, hasDirectory := strings.Cut(name, "/")
		if !hasDirectory || first != "c++" && !strings.Contains(first, "-linux-") && strings.Trim(first, "v.0123456789") != "" {
			return name
		}
		name = rest
	}
}

// listIncludeDirectories returns the clean include path that the flags in command give, in the order of the search.
// A word that it splits wrongly names no directory of a header, and so has no effect.
func listIncludeDirectories(command string) (directories []string) {
	var quote rune
	words := strings.FieldsFunc(command, func(character rune) bool {
		if character == quote {
			quote = 0
		} else if quote == 0 && (character == '\'' || character == '"') {
			quote = character
		}
		return quote == 0 && (character == ' ' || character == '\n')
	})
	for _, flag := range []string{"-iquote", "-I", "-isystem"} {
		for index, word := range words {
			directory, isFlag := strings.CutPrefix(strings.TrimLeft(word, `'"`), flag)
			if !isFlag {
				continue
			}
			if directory = strings.Trim(directory, `'"`); directory == "" && index+1 < len(words) {
				directory = strings.Trim(words[index+1], `'"`)
			}
			if directory = path.Clean(directory); !slices.Contains(directories, directory) {
				directories = append(directories, directory)
			}
		}
	}
	return directories
}

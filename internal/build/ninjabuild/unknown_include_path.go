package ninjabuild

import (
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"allstop/internal/base/pb"
	"allstop/internal/build/commandclassifier"
	"allstop/internal/build/projectroots"
	"allstop/internal/language/ninja"
)

// A wrapper or a command substitution may add any directory to the include path of a local compilation. Such a run records the
// roots of its project, and the files there that have the base name of one of its headers. Only another such file can hide a header.

// projectSuffix ends the paths of those versions, and ends in searchedSuffix. That of a root has no contentHash.
// That of a file has the path of its directory, and the hash of its base name.
const projectSuffix = "/." + searchedSuffix

// preprocessedExtensions are those of the sources that a C preprocessor reads.
var preprocessedExtensions = []string{".c", ".C", ".cc", ".cpp", ".cxx", ".c++", ".cppm", ".ixx", ".cu", ".hip", ".m", ".mm", ".S", ".sx", ".F", ".F90"}

// headerNamePattern matches the operand of a directive that includes a file.
var headerNamePattern = regexp.MustCompile(`#\s*(?:include|include_next|import)\s*[<"]([^>"\n]+)`)

// projectCache shares the roots and their files among the jobs of one build. It is safe for concurrent use.
type projectCache struct {
	classifierOnce sync.Once
	classifier     *commandclassifier.Classifier

	mutex   sync.Mutex
	indexes map[string]*fileIndex
}

func (c *projectCache) hasUnknownIncludePath(files *directory, environment []string, run *jobRun) bool {
	if extension := path.Ext(run.discovered[0]); !slices.Contains(preprocessedExtensions, extension) && !slices.Contains(headerExtensions, extension) {
		return false
	}
	c.classifierOnce.Do(func() {
		c.classifier, _ = commandclassifier.NewClassifier(commandclassifier.Config{Directory: files.path, Environment: environment}) // Only a pattern can be invalid.
	})
	return c.classifier.MayHaveHiddenFlags(run.job.Command)
}

func (c *projectCache) getIndex(files *directory, root string) *fileIndex {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.indexes == nil {
		c.indexes = map[string]*fileIndex{}
	}
	if c.indexes[root] == nil {
		c.indexes[root] = files.indexProject(root, nil)
	}
	return c.indexes[root]
}

// listProjectVersions returns the versions with projectSuffix of a local run.
func (c *projectCache) listProjectVersions(files *directory, environment []string, run *jobRun) (versions []pathVersion) {
	if len(run.discovered) == 0 || !c.hasUnknownIncludePath(files, environment, run) {
		return nil
	}
	inputDirectories := map[string]bool{}
	for index, directory := range listIncluderDirectories(run.discovered) {
		inputDirectories[directory] = index == 0
	}
	roots, _ := projectroots.FindRoots(files.path, inputDirectories, nil) // Only an added directory can be invalid.
	// The first root is the build directory, which has the sources if there is no other.
	for _, root := range roots[min(1, len(roots)-1):] {
		versions = append(versions, newProjectVersion(root, 0))
		index := c.getIndex(files, root)
		for _, header := range run.discovered[1:] {
			for _, name := range index.paths[path.Base(header)] {
				if files.hasExistedSince(name, run.getInputTime()) {
					versions = append(versions, index.newFileVersion(name))
				}
			}
		}
	}
	return versions
}

func newProjectVersion(directory string, nameHash uint64) pathVersion {
	return pathVersion{path: directory + projectSuffix, fingerprint: uint64(kindDirectory), contentHash: nameHash}
}

// newFileVersion covers the aliases, since a new or retargeted link can put an old file on the include path.
func (i *fileIndex) newFileVersion(name string) pathVersion {
	return newProjectVersion(path.Dir(name), xxhash.Sum64String(path.Base(name))^i.hashAliases(path.Dir(name)))
}

// hasExistedSince reports whether the path name has had a file at all times since timeNs.
func (d *directory) hasExistedSince(name string, timeNs int64) bool {
	status, entry := d.statFile(name), d.statLink(name)
	// A write in place sets the change time of the file, but not that of its directory.
	return status.exists() && (max(status.changeTime, entry.changeTime) < timeNs || entry.kind == kindRegular && d.statFile(path.Dir(name)).changeTime < timeNs)
}

func (s *scan) getProjectIndex(root string) *fileIndex {
	if s.projectIndexes == nil {
		s.projectIndexes = map[string]*fileIndex{}
	}
	if s.projectIndexes[root] == nil {
		s.projectIndexes[root] = s.files.indexProject(root, &s.sources)
	}
	return s.projectIndexes[root]
}

// findNewProjectHeader returns a reason if one of the roots of run has gained a file that may hide a header.
func (s *scan) findNewProjectHeader(edge *ninja.Edge, run *pb.NinjaRun) string {
	var indexes []*fileIndex
	isRecorded, discovered := map[pathVersion]bool{}, s.edges[edge.Index].discovered
	for versionIndex := range listVersionIndexes(run) {
		version := s.state.versions[versionIndex]
		if root, isInProject := strings.CutSuffix(version.path, projectSuffix); isInProject && version.contentHash != 0 {
			isRecorded[version] = true
		} else if isInProject {
			indexes = append(indexes, s.getProjectIndex(root))
		}
	}
	for _, index := range indexes {
		for _, header := range discovered[min(1, len(discovered)):] {
			for _, name := range index.paths[path.Base(header.Path)] {
				if !isRecorded[index.newFileVersion(name)] && !s.isGenerated(name) && s.mayHideHeader(index, name, ninja.ListPaths(discovered)) {
					return name + wasAdded
				}
			}
		}
	}
	return ""
}

// mayHideHeader reports whether some include path lets the file at name replace one of inputs by other content.
func (s *scan) mayHideHeader(index *fileIndex, name string, inputs []string) bool {
	content, err := s.files.readText(name, &s.sources)
	if err != nil {
		return false
	}
	baseName, identity, hasOtherContent := path.Base(name), s.files.statFile(name).getIdentity(), false
	for _, input := range inputs {
		if path.Base(input) != baseName {
			continue
		}
		if s.files.statFile(input).getIdentity() == identity {
			return false
		}
		text, err := s.files.readText(input, nil)
		hasOtherContent = hasOtherContent || err != nil || text != content
	}
	return hasOtherContent && s.mayIncludeFile(index, name, inputs)
}

// mayIncludeFile returns false if inputs have directives with the base name of name, and all of those have other directories.
func (s *scan) mayIncludeFile(index *fileIndex, name string, inputs []string) bool {
	baseName, hasDirective := path.Base(name), false
	for _, input := range inputs {
		text, err := s.files.readText(input, nil)
		if err != nil {
			return true
		} else if !strings.Contains(text, baseName) {
			continue
		}
		for _, match := range headerNamePattern.FindAllStringSubmatch(text, -1) {
			if index.hasPathSuffix(name, path.Clean("/"+match[1])) {
				return true
			}
			hasDirective = hasDirective || path.Base(match[1]) == baseName
		}
	}
	return !hasDirective
}

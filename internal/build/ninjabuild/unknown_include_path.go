package ninjabuild

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"allstop/internal/base/filetree"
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

// fileIndex has the paths of the files below one directory, by their base names.
type fileIndex map[string][]string

// indexProject leaves out hidden files and build directories below root. It records the directories in sources, which may be nil.
func (d *directory) indexProject(root string, sources *observations) fileIndex {
	index, isVisited := fileIndex{}, map[fileIdentity]bool{}
	isVisited[d.statFile(".").getIdentity()] = root != d.path
	for pending := []string{root}; len(pending) > 0; pending = pending[1:] {
		parent, status := pending[0], d.statFile(pending[0])
		if isVisited[status.getIdentity()] || parent != root && d.statLink(parent+"/.ninja_log").exists() {
			continue
		}
		if isVisited[status.getIdentity()] = true; sources != nil {
			sources.addContent(parent, status)
		}
		entries, _ := os.ReadDir(parent) // An unreadable directory hides nothing.
		for _, entry := range entries {
			switch name := path.Join(parent, entry.Name()); {
			case strings.HasPrefix(entry.Name(), "."):
			case entry.IsDir(), entry.Type() == fs.ModeSymlink && d.statFile(name).kind == kindDirectory && !isLinkToAncestor(name, root):
				pending = append(pending, name)
			default:
				index[entry.Name()] = append(index[entry.Name()], name)
			}
		}
	}
	return index
}

func isLinkToAncestor(link, root string) bool {
	target, err := filetree.ResolveRealPath(link)
	return err == nil && filetree.IsWithin(root, target)
}

// projectCache shares the roots and their files among the jobs of one build. It is safe for concurrent use.
type projectCache struct {
	classifierOnce sync.Once
	classifier     *commandclassifier.Classifier

	mutex   sync.Mutex
	indexes map[string]fileIndex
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

func (c *projectCache) getIndex(files *directory, root string) fileIndex {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.indexes == nil {
		c.indexes = map[string]fileIndex{}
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
			for _, name := range index[path.Base(header)] {
				// The compiler may have missed a later file.
				if status := files.statFile(name); status.exists() && max(status.changeTime, files.statLink(name).changeTime) < run.getInputTime() {
					versions = append(versions, newProjectFileVersion(name))
				}
			}
		}
	}
	return versions
}

func newProjectVersion(directory string, nameHash uint64) pathVersion {
	return pathVersion{path: directory + projectSuffix, fingerprint: uint64(kindDirectory), contentHash: nameHash}
}

func newProjectFileVersion(name string) pathVersion {
	return newProjectVersion(path.Dir(name), xxhash.Sum64String(path.Base(name)))
}

// findNewProjectHeader returns a reason if one of the roots of run has gained a file that may hide a header.
func (s *scan) findNewProjectHeader(edge *ninja.Edge, run *pb.NinjaRun) string {
	var indexes []fileIndex
	isRecorded, discovered := map[pathVersion]bool{}, s.edges[edge.Index].discovered
	for versionIndex := range listVersionIndexes(run) {
		version, state := s.state.versions[versionIndex], &s.versions[versionIndex]
		if root, isInProject := strings.CutSuffix(version.path, projectSuffix); isInProject && version.contentHash != 0 {
			isRecorded[version] = true
		} else if isInProject {
			if state.contents == nil {
				state.contents = s.files.indexProject(root, &s.sources)
			}
			indexes = append(indexes, state.contents)
		}
	}
	for _, index := range indexes {
		for _, header := range discovered[min(1, len(discovered)):] {
			for _, name := range index[path.Base(header.Path)] {
				if !isRecorded[newProjectFileVersion(name)] && !s.isGenerated(name) && s.mayHideHeader(name, ninja.ListPaths(discovered)) {
					return name + wasAdded
				}
			}
		}
	}
	return ""
}

// mayHideHeader reports whether some include path lets the file at name replace one of inputs by other content.
func (s *scan) mayHideHeader(name string, inputs []string) bool {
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
	return hasOtherContent && s.mayIncludeFile(name, inputs)
}

// mayIncludeFile returns false if inputs have directives with the base name of name, and all of those have other directories.
func (s *scan) mayIncludeFile(name string, inputs []string) bool {
	baseName, hasDirective := path.Base(name), false
	for _, input := range inputs {
		text, err := s.files.readText(input, nil)
		if err != nil {
			return true
		} else if !strings.Contains(text, baseName) {
			continue
		}
		for _, match := range headerNamePattern.FindAllStringSubmatch(text, -1) {
			if strings.HasSuffix(name, path.Clean("/"+match[1])) {
				return true
			}
			hasDirective = hasDirective || path.Base(match[1]) == baseName
		}
	}
	return !hasDirective
}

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

// fileIndex has the files below one directory. It is immutable once indexProject has returned it.
type fileIndex struct {
	// paths is keyed by the base name, and has each directory under one of its paths only.
	paths map[string][]string
	// aliases maps that path of a directory to its other paths.
	aliases map[string][]string
}

// listPaths returns the paths of the files with baseName, and for each file one path through every alias that leads to it. i may be nil.
func (i *fileIndex) listPaths(baseName string) (names []string) {
	if i == nil {
		return nil
	} else if len(i.aliases) == 0 {
		return i.paths[baseName]
	}
	for _, firstName := range i.paths[baseName] {
		next, isFollowed := len(names), map[string]bool{}
		for names = append(names, firstName); next < len(names); next++ {
			name := names[next]
			for end := strings.LastIndexByte(name, '/'); end > 0; end = strings.LastIndexByte(name[:end], '/') {
				for _, alias := range i.aliases[name[:end]] {
					if !isFollowed[alias] {
						isFollowed[alias], names = true, append(names, alias+name[end:])
					}
				}
			}
		}
	}
	return names
}

// indexProject leaves out hidden files and build directories below root. It records the directories in sources, which may be nil.
func (d *directory) indexProject(root string, sources *observations) *fileIndex {
	index := &fileIndex{paths: map[string][]string{}, aliases: map[string][]string{}}
	firstPaths, buildIdentity := map[fileIdentity]string{}, d.statFile(".").getIdentity()
	for pending := []string{root}; len(pending) > 0; pending = pending[1:] {
		parent, status := pending[0], d.statFile(pending[0])
		if root != d.path && status.getIdentity() == buildIdentity || parent != root && d.statLink(parent+"/.ninja_log").exists() {
			continue
		}
		if firstPath, isVisited := firstPaths[status.getIdentity()]; isVisited {
			index.aliases[firstPath] = append(index.aliases[firstPath], parent)
			continue
		}
		if firstPaths[status.getIdentity()] = parent; sources != nil {
			sources.addContent(parent, status)
		}
		entries, _ := os.ReadDir(parent) // An unreadable directory hides nothing.
		for _, entry := range entries {
			switch name := path.Join(parent, entry.Name()); {
			case strings.HasPrefix(entry.Name(), "."):
			case entry.IsDir(), entry.Type() == fs.ModeSymlink && d.statFile(name).kind == kindDirectory && !isLinkToAncestor(name, root):
				pending = append(pending, name)
			default:
				index.paths[entry.Name()] = append(index.paths[entry.Name()], name)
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

	// initialIndexes has the roots of earlier runs as they were before the first job. It is immutable.
	initialIndexes map[string]*fileIndex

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
			initialNames := c.initialIndexes[root].listPaths(path.Base(header))
			names := slices.Concat(initialNames, index.listPaths(path.Base(header)))
			slices.Sort(names)
			for _, name := range slices.Compact(names) {
				// The compiler may have missed a later file, but not one that has only been rewritten.
				if status := files.statFile(name); status.exists() &&
					(max(status.changeTime, files.statLink(name).changeTime) < run.getInputTime() || slices.Contains(initialNames, name)) {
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

func (s *scan) getProjectIndex(root string) *fileIndex {
	if s.projectIndexes == nil {
		s.projectIndexes = map[string]*fileIndex{}
	}
	if s.projectIndexes[root] == nil {
		s.projectIndexes[root] = s.files.indexProject(root, &s.sources)
	}
	return s.projectIndexes[root]
}

// indexRecordedProjects returns the index of each root in the state.
func (s *scan) indexRecordedProjects() map[string]*fileIndex {
	indexes := map[string]*fileIndex{}
	for _, version := range s.state.versions {
		if root, isInProject := strings.CutSuffix(version.path, projectSuffix); isInProject && version.contentHash == 0 {
			indexes[root] = s.getProjectIndex(root)
		}
	}
	return indexes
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
			for _, name := range index.listPaths(path.Base(header.Path)) {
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

package userfiles

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"allstop/internal/base/pb"
	"allstop/internal/client/exclusion"
	"allstop/internal/exec/command"
	"allstop/internal/exec/userfilecache"
	"allstop/internal/store/workspace"
)

// Of any path, the pool can learn whether it exists, and the target of a link. The content of a file and the entries of
// a directory are sent only if the path is revealed or public, and never if it is private or excluded.

const unnamedReason = "it is outside the project, the system's public files and the directories that commands name"

// policy holds the revealed paths. It is safe for concurrent use.
type policy struct {
	// homes holds the home directories, and homeAncestors also their ancestors. homeParents holds /home.
	homes, homeAncestors, homeParents DirectorySet
	// revealedPaths is a set of paths without links. Each stands for all below it.
	revealedPaths sync.Map
	// examinedWords is the set of the words and programs, each with its context, whose paths have been revealed.
	examinedWords sync.Map
	// handleNamedPath is called with each path that revealNamedPath adds to revealedPaths, before it does.
	handleNamedPath func(name string)
	// handleSkippedDirectory, unless nil, is called with each named directory that is not revealed, and with the parent of such a file.
	handleSkippedDirectory func(directory string)

	mutex sync.Mutex
	// firstDirectories are the first ones that jobs have named, as they have spelled them.
	firstDirectories []string
}

func newPolicy(handleNamedPath func(name string)) *policy {
	homes := ListHomeDirectories()
	return &policy{homes: NewDirectorySet(homes...), homeAncestors: NewAncestorSet(homes...), homeParents: NewDirectorySet("/home"), handleNamedPath: handleNamedPath}
}

func (p *policy) revealPath(name string) { p.revealedPaths.Store(name, nil) }

func (p *policy) isRevealed(name string) bool {
	_, found := p.revealedPaths.Load(name)
	return found
}

// isTooBroad reports whether directory holds much that has nothing to do with a path in it.
func (p *policy) isTooBroad(directory string) bool {
	parent := path.Dir(directory)
	return parent == "/" || p.homeParents.ContainsPath(parent) || directory == "/var/tmp" || p.homeAncestors.ContainsPath(directory) ||
		strings.HasPrefix(path.Base(directory), ".") && p.homes.ContainsPath(parent)
}

// revealNamedPath reveals a directory, or a file and its neighbors. With isProgram, those are the whole installation.
func (p *policy) revealNamedPath(name string, isProgram bool) {
	// The links there would lead to the files of this process, instead of the command's.
	if strings.HasPrefix(name, "/proc/self/") {
		return
	}
	name = resolveDirectory(name)
	info, err := os.Stat(name)
	isFile := err == nil && !info.IsDir()
	// The system's files are public or not by their modes.
	if name == "" || userfilecache.IsSystemPath(name) && !strings.HasPrefix(name, "/opt/") || !isFile && p.isTooBroad(name) {
		if isFile {
			name = path.Dir(name)
		}
		if name != "" && p.handleSkippedDirectory != nil {
			p.handleSkippedDirectory(name)
		}
		return
	}
	if directory := path.Dir(name); isFile && !p.isTooBroad(directory) {
		if name = directory; isProgram && path.Base(directory) == "bin" && !p.isTooBroad(path.Dir(directory)) {
			name = path.Dir(directory)
		}
	}
	if !p.isRevealed(name) {
		p.handleNamedPath(name)
	}
	p.revealPath(name)
}

// revealLinkTarget treats the target of a link that nodes may read as named.
func (p *policy) revealLinkTarget(link string) {
	if target, err := filepath.EvalSymlinks(link); err == nil {
		p.revealNamedPath(target, true)
	}
}

// examineWord calls reveal, unless an earlier call with context and word has returned.
func (p *policy) examineWord(context, word string, reveal func()) {
	key := [2]string{context, word}
	if _, isExamined := p.examinedWords.Load(key); !isExamined {
		reveal()
		p.examinedWords.Store(key, nil)
	}
}

func (p *policy) revealNamedPaths(config JobConfig) {
	getAbsolutePath := func(name string) string {
		if path.IsAbs(name) {
			return path.Clean(name)
		}
		return path.Join(resolveDirectory(config.Directory), name)
	}
	searchPath := (&command.Process{Env: config.Env}).ListSearchPath()
	for _, program := range config.Programs {
		p.examineWord(config.Directory+"\x00"+strings.Join(searchPath, ":"), program, func() {
			var candidates []string
			for _, directory := range searchPath {
				candidates = append(candidates, path.Join(directory, program))
			}
			if len(candidates) == 0 || strings.Contains(program, "/") {
				candidates = []string{program}
			}
			if index := slices.IndexFunc(candidates, func(candidate string) bool { return isProgram(getAbsolutePath(candidate)) }); index >= 0 {
				p.revealNamedPath(getAbsolutePath(candidates[index]), true)
			}
		})
	}
	for _, word := range slices.Concat(config.Arguments, config.Env, config.Inputs, config.Outputs, config.ReplacedOutputs) {
		for _, name := range listNamedPaths(word) {
			p.examineWord(config.Directory, name, func() {
				p.revealNamedPath(getAbsolutePath(name), false)
				p.recordDirectory(getAbsolutePath(name))
			})
		}
	}
}

func (p *policy) recordDirectory(name string) {
	const maxDirectoryCount = 64
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if info, err := os.Stat(name); len(p.firstDirectories) < maxDirectoryCount && err == nil && info.IsDir() {
		p.firstDirectories = append(p.firstDirectories, name)
	}
}

func (p *policy) listFirstDirectories() []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.firstDirectories
}

func isProgram(name string) bool {
	info, err := os.Stat(name)
	return err == nil && info.Mode().IsRegular() && info.Mode()&0o111 != 0
}

// listNamedPaths returns the paths in an argument or a variable that may lead out of the working directory.
func listNamedPaths(word string) (paths []string) {
	if !strings.Contains(word, "/") && !strings.Contains(word, "..") {
		return nil
	}
	parts := strings.FieldsFunc(word, func(character rune) bool { return strings.ContainsRune(`=,:@"`, character) })
	if len(parts) > 1 {
		parts = append(parts, word)
	}
	for _, part := range parts {
		// A flag such as -I or -isystem may precede the path.
		if strings.HasPrefix(part, "-") {
			part = part[max(strings.IndexAny(part, "./"), 0):]
		}
		if path.IsAbs(part) || !strings.HasPrefix(part, "-") && !filepath.IsLocal(part) {
			paths = append(paths, part)
		}
	}
	return paths
}

// directoryAccess says what may be sent of the children of a directory. It is immutable.
type directoryAccess struct {
	// isPublic is set for a directory of the system that every local account can read.
	isRevealed, isPublic bool
	rules                *exclusion.Scope
	isPrivateName        func(name string) bool
}

// computeAccess needs the lock of the directory node. parent is nil for "/".
func (s *Server) computeAccess(node *pathNode, parent *directoryAccess) *directoryAccess {
	isRevealed := parent != nil && parent.isRevealed || s.policy.isRevealed(node.getSystemPath())
	isPublic := parent != nil && (parent.isPublic || node.parent == s.top && userfilecache.IsSystemPath(node.path)) && node.stamp.Mode&0o005 == 0o005
	var parentRules *exclusion.Scope
	if parent != nil {
		parentRules = parent.rules
	}
	previous, rules := node.getAccess(), s.config.Exclusions.EnterDirectory(parentRules, node.getSystemPath())
	if previous != nil && previous.isRevealed == isRevealed && previous.isPublic == isPublic && previous.rules == rules {
		return previous
	}
	return &directoryAccess{isRevealed, isPublic, rules, workspace.NewPrivateNameFilter(node.getSystemPath())}
}

// findWithholdingReason returns "" if the fact of node, which exists with its stamp, may be sent.
func (s *Server) findWithholdingReason(node *pathNode, parent *directoryAccess) string {
	stamp := node.stamp
	if reason := s.findExclusion(node, stamp.IsDirectory(), parent); reason != "" {
		return reason
	}
	if stamp.IsDirectory() || stamp.IsLink() {
		return ""
	}
	if parent.isRevealed || parent.isPublic && stamp.Mode&0o004 != 0 || s.policy.isRevealed(node.path) {
		return s.config.Exclusions.FindTaint(node.path, stamp)
	}
	return unnamedReason
}

// canWrite reports whether a command on a node may change the entry name of directory, which it may have created.
// It may write a declared output that is excluded, since that sends nothing.
func (s *Server) canWrite(directory *pathNode, name string, isDeclared bool, notBefore monotonicTime) bool {
	node := directory.getChild(name)
	isDeclared = isDeclared || node.isExpected.Load()
	for directory != s.top && s.observeNode(directory, notBefore).Kind == pb.FileKind_FILE_KIND_UNSPECIFIED {
		node, directory = directory, directory.parent
	}
	s.observeNode(directory, notBefore)
	access := directory.getAccess()
	if access == nil || !access.isRevealed && !s.policy.isRevealed(node.path) {
		return false
	}
	reason := s.findExclusion(node, false, access)
	return reason == "" || reason != exclusion.PrivateReason && isDeclared
}

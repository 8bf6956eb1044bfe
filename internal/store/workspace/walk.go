package workspace

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"unicode/utf8"
)

// selection decides which entries of one directory are in the file set.
type selection struct {
	// rules come from the ignore files of the directory and its ancestors.
	rules []ignoreRule
	// gitTree is what Git lists in the directory. It is nil outside a checkout, where rules alone decide.
	gitTree *gitEntry
	// untrackedReason, if set, leaves out whatever Git does not track, as in a directory named .ssh.
	untrackedReason Reason
}

// walkWorkspace collects the candidates, links and omissions.
func (s *scanner) walkWorkspace() (err error) {
	var selected selection
	if s.outerExclusions, err = readAncestorExclusions(s.root.Name()); err != nil {
		return err
	}
	if checkoutRoot := findCheckoutRoot(s.root.Name()); checkoutRoot != "" {
		if selected, err = s.enterCheckout(".", checkoutRoot, selected); err != nil {
			return err
		}
	}
	return s.walkDirectory(".", selected)
}

func (s *scanner) getAbsolutePath(entryPath string) string {
	return filepath.Join(s.root.Name(), filepath.FromSlash(entryPath))
}

// enterCheckout returns the selection for directory, which is in the checkout at checkoutRoot.
// Git's rules of an enclosing directory end at a checkout, and those of .allstopignore go on.
func (s *scanner) enterCheckout(directory, checkoutRoot string, outer selection) (selection, error) {
	absolutePath := s.getAbsolutePath(directory)
	var globalPath string
	tree, err := listGitFiles(absolutePath, checkoutRoot)
	if errors.Is(err, errGitMissing) || errors.Is(err, errForeignCheckout) || errors.Is(err, errEmptyRepository) {
		s.warnings = append(s.warnings, fmt.Sprintf(
			"Cannot ask Git for the files of %q: %v. Its ignore files apply, also to tracked files; global excludes do not.", absolutePath, err))
	} else if tree == nil {
		outer.gitTree = nil
		return outer, err
	} else if globalPath, err = findGlobalExcludeFile(checkoutRoot); err != nil {
		return outer, err
	}
	rules, err := readOuterRules(checkoutRoot, absolutePath, getPrefix(directory), globalPath)
	return selection{rules: slices.Concat(rules, selectAllstopRules(outer.rules)), gitTree: tree, untrackedReason: outer.untrackedReason}, err
}

func selectAllstopRules(rules []ignoreRule) []ignoreRule {
	return slices.DeleteFunc(slices.Clone(rules), func(rule ignoreRule) bool { return !rule.isAllstop })
}

// walkDirectory collects the entries of directory. selected lacks the rules of its own ignore files.
func (s *scanner) walkDirectory(directory string, selected selection) error {
	entries, err := os.ReadDir(s.getAbsolutePath(directory))
	if err != nil {
		return ignoreDeletion(err)
	}
	rules, err := s.readDirectoryRules(directory, entries)
	if err != nil {
		return err
	}
	selected.rules = append(slices.Clip(selected.rules), rules...)
	isCluster := isClusterDirectory(s.root, directory, entries)
	if !slices.ContainsFunc(repositoryNames, func(name string) bool { return findEntry(entries, name) == nil }) {
		selected.untrackedReason = ReasonRepository
	}
	for _, entry := range entries {
		entrySelection := selected
		if isCluster && isClusterDataName(entry.Name()) {
			entrySelection.untrackedReason = ReasonCluster
		}
		if err := s.visitEntry(path.Join(directory, entry.Name()), entry, entrySelection); err != nil {
			return err
		}
	}
	s.omitMissingEntries(directory, entries, selected.gitTree)
	return nil
}

func (s *scanner) readDirectoryRules(directory string, entries []fs.DirEntry) (rules []ignoreRule, err error) {
	for _, name := range []string{gitIgnoreName, allstopIgnoreName} {
		entry, filePath := findEntry(entries, name), path.Join(directory, name)
		switch {
		case entry == nil || entry.IsDir():
		case name == gitIgnoreName && !entry.Type().IsRegular():
			s.warnings = append(s.warnings, fmt.Sprintf("%q is not a regular file, so neither Git nor Allstop reads it.", filePath))
		default:
			fileRules, err := readIgnoreFile(s.getAbsolutePath(filePath), ignoreFile{prefix: getPrefix(directory), isAllstop: name == allstopIgnoreName})
			if err != nil {
				return nil, err
			}
			rules = append(rules, fileRules...)
		}
	}
	return rules, nil
}

// findEntry returns nil if entries has none called name.
func findEntry(entries []fs.DirEntry, name string) fs.DirEntry {
	if index := slices.IndexFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == name }); index >= 0 {
		return entries[index]
	}
	return nil
}

// omitMissingEntries records what Git tracks in directory and entries lacks.
func (s *scanner) omitMissingEntries(directory string, entries []fs.DirEntry, tree *gitEntry) {
	if tree == nil {
		return
	}
	missing := maps.Clone(tree.children)
	for _, entry := range entries {
		delete(missing, foldName(entry.Name()))
	}
	for _, child := range missing {
		if reason := ReasonDeleted; child.isTracked {
			if !child.isCheckedOut {
				reason = ReasonSparse
			}
			s.omitPath(path.Join(directory, child.name), child.children != nil, reason)
		}
	}
}

func (s *scanner) omitPath(entryPath string, isDirectory bool, reason Reason) {
	if isDirectory {
		entryPath += "/"
	}
	s.omissions = append(s.omissions, Omission{entryPath, reason})
}

// entryDecision says whether one entry is in the file set.
type entryDecision struct {
	// reason is reasonNone for an entry that is in the file set, or a directory that the walk enters.
	reason Reason
	// admitsCredential is true if the user has chosen this very file, by tracking or by naming it.
	admitsCredential bool
	// inner applies below a directory.
	inner selection
}

// classifyEntry applies, in this order: the exclusions of .allstopignore, Git's index, the
// negations of .allstopignore, Git's rules, and the names of credentials.
func (selected selection) classifyEntry(entryPath string, entry fs.DirEntry) entryDecision {
	rule, allstopRule := findRules(selected.rules, entryPath, entry.IsDir())
	listed := selected.gitTree.findChild(entry.Name())
	if listed != nil && !listed.isListed && !entry.IsDir() {
		listed = nil // The file has replaced a tracked directory.
	}
	isTracked := listed != nil && listed.isTracked
	isRestored := rule != nil && rule == allstopRule && rule.isNegated
	isNamed := isRestored && rule.admitsCredential
	result := entryDecision{admitsCredential: isTracked || isNamed, inner: selected}
	if isCredentialName(entry.Name()) && !isNamed {
		result.inner.untrackedReason = ReasonCredential
	}
	// Git's answer replaces the rules, except those that it cannot read.
	isIgnored := rule != nil && !rule.isNegated && (listed == nil || rule.isHiddenFromGit)
	if isIgnored && isTracked && entry.IsDir() {
		result.inner.untrackedReason = ReasonGitIgnore
	}
	switch {
	case allstopRule != nil && !allstopRule.isNegated:
		result.reason = ReasonAllstopIgnore
	case isTracked:
	case isIgnored, selected.gitTree != nil && listed == nil && !isRestored && !entry.IsDir():
		result.reason = ReasonGitIgnore
	default:
		result.reason = result.inner.untrackedReason
	}
	result.inner.gitTree = listed
	// Git lists nothing below the directory. If the user has restored it, the rules decide there.
	// Otherwise the walk goes on, since .allstopignore may restore a file.
	if selected.gitTree != nil && listed == nil && !isNamed && (!isRestored || !isIgnoredByGitRules(selected.rules, entryPath)) {
		result.inner.gitTree = unlistedTree
	}
	return result
}

// isIgnoredByGitRules reports whether rules would ignore the directory without those of .allstopignore.
func isIgnoredByGitRules(rules []ignoreRule, directory string) bool {
	rule, _ := findRules(slices.DeleteFunc(slices.Clone(rules), func(rule ignoreRule) bool { return rule.isAllstop }), directory, true)
	return rule != nil && !rule.isNegated
}

func (s *scanner) visitEntry(entryPath string, entry fs.DirEntry, selected selection) error {
	if listed := selected.gitTree.findChild(entry.Name()); isMetadataName(entry.Name()) && (listed == nil || !listed.isTracked) {
		return nil
	}
	result := selected.classifyEntry(entryPath, entry)
	if !s.outerExclusions.IsEmpty() && s.outerExclusions.ExcludesPath(filepath.ToSlash(s.getAbsolutePath(entryPath)), entry.IsDir()) {
		if _, innerRule := findRules(selected.rules, entryPath, entry.IsDir()); innerRule == nil {
			result.reason = ReasonAllstopIgnore
		}
	}
	switch {
	case !entry.IsDir() && !entry.Type().IsRegular() && entry.Type() != fs.ModeSymlink:
		s.omitPath(entryPath, false, ReasonSpecialFile)
	case result.reason != reasonNone:
		s.omitPath(entryPath, entry.IsDir(), result.reason)
	case entry.IsDir():
		return s.visitDirectory(entryPath, result.inner)
	case !utf8.ValidString(entryPath):
		return fmt.Errorf("file name %q is not valid UTF-8; rename it or list it in %s", entryPath, allstopIgnoreName)
	case entry.Type() == fs.ModeSymlink:
		s.links = append(s.links, entryPath)
	default:
		info, err := entry.Info()
		if err != nil {
			return ignoreDeletion(err)
		}
		s.candidates = append(s.candidates, candidate{entryPath, result.admitsCredential})
		return s.countFile(entryPath, info.Size())
	}
	return nil
}

// visitDirectory asks Git again in a submodule or a nested checkout, and then walks directory.
func (s *scanner) visitDirectory(directory string, selected selection) (err error) {
	tree := selected.gitTree
	if tree != nil && tree.isListed && tree.children == nil && !tree.isAdded {
		// The directory may have replaced a tracked file or link.
		if isKnown, err := isSubmodule(s.getAbsolutePath(directory)); err != nil {
			return err
		} else if !isKnown {
			tree, selected.gitTree = unlistedTree, unlistedTree
		}
	}
	if tree == unlistedTree {
		return s.visitUnlistedDirectory(directory, selected)
	}
	if tree == nil || tree.isListed && tree.children == nil {
		absolutePath := s.getAbsolutePath(directory)
		if _, statErr := os.Lstat(filepath.Join(absolutePath, gitDirectoryName)); statErr == nil {
			if selected, err = s.enterCheckout(directory, absolutePath, selected); err != nil {
				return err
			}
		} else if tree != nil {
			if entries, _ := os.ReadDir(absolutePath); len(entries) == 0 {
				s.omitPath(directory, true, ReasonSubmodule)
			}
			// A copy of a submodule's files has no repository to ask.
			selected.gitTree, selected.rules = nil, selectAllstopRules(selected.rules)
		}
	} else if absolutePath := s.getAbsolutePath(directory); !tree.isTracked && hasRepository(absolutePath) {
		// Git lists the files of a nested checkout that it cannot open as those of the outer one.
		if selected, err = s.enterCheckout(directory, absolutePath, selected); err != nil {
			return err
		}
	}
	return s.walkDirectory(directory, selected)
}

// visitUnlistedDirectory walks a directory of a checkout in which Git lists nothing. If it adds no
// file, one omission stands for all of it.
func (s *scanner) visitUnlistedDirectory(directory string, selected selection) error {
	keptCount, omissionCount := len(s.candidates)+len(s.links), len(s.omissions)
	err := s.walkDirectory(directory, selected)
	if err == nil && keptCount == len(s.candidates)+len(s.links) && omissionCount < len(s.omissions) &&
		!slices.ContainsFunc(s.omissions[omissionCount:], func(omission Omission) bool { return omission.Reason != ReasonGitIgnore }) {
		s.omissions = s.omissions[:omissionCount]
		s.omitPath(directory, true, ReasonGitIgnore)
	}
	return err
}

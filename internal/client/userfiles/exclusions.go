package userfiles

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/store/workspace"
)

// Nodes ask for paths without links, but the rules of an .allstopignore may name a file by a path through a link. A file is
// excluded if any of its spellings is.

const (
	privateReason = "it holds credentials, version control data or a cluster's data"
	ignoredReason = "an .allstopignore excludes it"
	// maxAliasCount bounds the distinct rule lists of an alias, whose number can be exponential in that of the rules.
	maxAliasCount = 256
)

// spelling holds the rules that apply to a file or directory along its own path, or along all paths through the links to one of its
// ancestors or to itself. In both cases they match the path without links. It is immutable.
type spelling struct {
	exclusions workspace.Exclusions
	// reason is empty unless the path or one of its ancestors is excluded.
	reason string
}

// listSpellings returns those of node, which is an entry of the directory with the access parent. The first has no link.
func (n *pathNode) listSpellings(isDirectory bool, parent *directoryAccess) []spelling {
	spellings := slices.Clone(parent.spellings)
	for index := range spellings {
		if s := &spellings[index]; s.reason == "" && s.exclusions.ExcludesPath(n.path, isDirectory) {
			s.reason = ignoredReason
		}
	}
	return append(spellings, n.listAliases()...)
}

func (n *pathNode) listAliases() []spelling {
	if alias := n.alias.Load(); alias != nil {
		return []spelling{*alias}
	}
	return nil
}

// addAlias merges alias into that of node, so that no exclusion is lost. isBounded makes maxAliasCount apply.
func (s *Server) addAlias(node *pathNode, alias spelling, isBounded bool) {
	s.linkScan.aliasMutex.Lock()
	defer s.linkScan.aliasMutex.Unlock()
	existing := cmp.Or(node.alias.Load(), &spelling{})
	exclusions, isChanged := existing.exclusions.MergeRules(alias.exclusions)
	if existing.reason != "" || !isChanged && alias.reason == "" {
		return
	}
	if isBounded && exclusions.CountRuleLists() > maxAliasCount {
		alias.reason = cmp.Or(alias.reason, "too many links lead to it for an .allstopignore to be applied")
	}
	node.alias.Store(&spelling{exclusions, alias.reason})
	s.linkScan.aliasVersion++
}

// hasRules reports whether anything below the directory may be excluded by the rules that are known so far.
func (a *directoryAccess) hasRules() bool {
	return slices.ContainsFunc(a.spellings, func(s spelling) bool { return s.reason != "" || !s.exclusions.IsEmpty() })
}

// isExcluded reports whether all entries of the directory are excluded.
func (a *directoryAccess) isExcluded() bool {
	return slices.ContainsFunc(a.spellings, func(s spelling) bool { return s.reason != "" })
}

// addLinkAliases makes the rules for the path of link, whose directory has the access parent, apply to its target too.
func (s *Server) addLinkAliases(link *pathNode, parent *directoryAccess) {
	isPrivate := parent.isPrivateName(link.getName())
	if !isPrivate && !parent.hasRules() {
		return
	}
	// The build may create the target later.
	targetPath, err := filepath.EvalSymlinks(link.path)
	if err != nil {
		text, err := os.Readlink(link.path)
		if err != nil {
			return
		}
		if targetPath = text; !filepath.IsAbs(text) {
			targetPath = filepath.Join(link.parent.getSystemPath(), text)
		}
		targetPath = resolveDirectory(filepath.Clean(targetPath))
	}
	info, err := os.Stat(targetPath)
	for index, alias := range link.listSpellings(err != nil || info.IsDir(), parent)[:len(parent.spellings)] {
		// A link in an excluded directory is withheld, which alone says nothing about its target. See excludedTreeRules.
		if parent.spellings[index].reason != "" {
			continue
		}
		if isPrivate {
			alias.reason = privateReason
		}
		if alias.reason != "" {
			alias.reason += ", as the target of the link " + strconv.Quote(link.path)
		}
		target := s.findNode(targetPath)
		var hasAnchoredRule bool
		alias.exclusions, hasAnchoredRule = alias.exclusions.RebaseRules(link.path, target.path)
		s.addAlias(target, alias, index > 0 && hasAnchoredRule)
	}
}

// findExclusion returns why node may not be sent, or "". An excluded directory that leads to the build directory or to an output
// can be entered, and passes its exclusion on to its entries.
func (s *Server) findExclusion(node *pathNode, isDirectory bool, parent *directoryAccess) (reason string) {
	return s.findExclusionAfterScan(node, isDirectory, parent, s.linkScan.getError())
}

// findExclusionAfterScan is findExclusion after a search for links that has returned scanErr.
func (s *Server) findExclusionAfterScan(node *pathNode, isDirectory bool, parent *directoryAccess, scanErr error) (reason string) {
	switch {
	case parent.isPrivateName(node.getName()):
		return privateReason
	case isDirectory && (node.isExpected.Load() || node.isOutput.Load() || filetree.IsWithin(s.buildDirectory, node.path)):
		return ""
	case !isDirectory && scanErr != nil:
		return scanErr.Error()
	case !isDirectory && slices.ContainsFunc(parent.externalRuleDirectories, func(directory *pathNode) bool { return !directory.isLinkScanned.Load() }):
		return "an .allstopignore above it has not been applied to links yet"
	case !parent.hasRules() && node.listAliases() == nil:
		return ""
	}
	for _, spelled := range node.listSpellings(isDirectory, parent) {
		reason = cmp.Or(reason, spelled.reason)
	}
	return reason
}

// CanSendFile reports whether the content of the file at the absolute path name may leave this machine.
func (s *Server) CanSendFile(name string) bool {
	_, fact := s.walkPath(s.top, name, readClock(), func(*pathNode, *pb.FileFact) {})
	return filepath.IsAbs(name) && fact.GetKind() == pb.FileKind_FILE_KIND_REGULAR
}

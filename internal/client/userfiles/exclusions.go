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
	// maxAliasCount bounds the spellings through several links, whose number can be the factorial of that of the links.
	maxAliasCount = 256
)

// spelling is one path of a file or directory, with the rules that apply along it. It is immutable.
type spelling struct {
	path       string
	exclusions workspace.Exclusions
	// reason is empty unless the path or one of its ancestors is excluded.
	reason string
	// links are those that path passes through.
	links []*pathNode
}

// listSpellings returns those of node, which is an entry of the directory with the access parent. The first has no link.
func (n *pathNode) listSpellings(isDirectory bool, parent *directoryAccess) []spelling {
	spellings := slices.Clone(parent.spellings)
	for index := range spellings {
		s := &spellings[index]
		if s.path += n.path[len(n.parent.path):]; s.reason == "" && s.exclusions.ExcludesPath(s.path, isDirectory) {
			s.reason = ignoredReason
		}
	}
	return append(spellings, n.listAliases()...)
}

func (n *pathNode) listAliases() []spelling {
	if aliases := n.aliases.Load(); aliases != nil {
		return *aliases
	}
	return nil
}

// addAlias merges alias into the one of n with the same path, so that no exclusion is lost.
func (n *pathNode) addAlias(alias spelling) {
	for {
		previous, aliases, merged := n.aliases.Load(), n.listAliases(), alias
		hasSamePath := func(other spelling) bool { return other.path == alias.path }
		if index := slices.IndexFunc(aliases, hasSamePath); index >= 0 {
			existing := aliases[index]
			exclusions, isChanged := existing.exclusions.MergeRules(alias.exclusions)
			merged.exclusions, merged.reason = exclusions, cmp.Or(existing.reason, alias.reason)
			if !isChanged && merged.reason == existing.reason {
				return
			}
		}
		if n.aliases.CompareAndSwap(previous, new(append(slices.DeleteFunc(slices.Clone(aliases), hasSamePath), merged))) {
			return
		}
	}
}

// hasRules reports whether anything below the directory may be excluded by the rules that are known so far.
func (a *directoryAccess) hasRules() bool {
	return slices.ContainsFunc(a.spellings, func(s spelling) bool { return s.reason != "" || !s.exclusions.IsEmpty() })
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
		// A link in an excluded directory is withheld, and says nothing about its target.
		if parent.spellings[index].reason != "" || slices.Contains(alias.links, link) {
			continue
		}
		if alias.links = append(slices.Clip(alias.links), link); isPrivate {
			alias.reason = privateReason
		}
		if alias.reason != "" {
			alias.reason += ", as the target of the link " + strconv.Quote(link.path)
		}
		target := s.findNode(targetPath)
		var hasAnchoredRule bool
		if alias.exclusions, hasAnchoredRule = alias.exclusions.RestrictRules(alias.path); !hasAnchoredRule {
			// The remaining rules match only base names, so all such aliases can be merged into one.
			alias.path, alias.links = target.path, nil
		}
		if index > 0 && hasAnchoredRule && len(target.listAliases()) >= maxAliasCount {
			alias = spelling{reason: "too many links lead to it for an .allstopignore to be applied"}
		}
		if alias.reason != "" || !alias.exclusions.IsEmpty() {
			target.addAlias(alias)
		}
	}
}

// findExclusion returns why node may not be sent, or "". An excluded directory that leads to the build directory or to an output
// can be entered, and passes its exclusion on to its entries.
func (s *Server) findExclusion(node *pathNode, isDirectory bool, parent *directoryAccess) (reason string) {
	switch {
	case parent.isPrivateName(node.getName()):
		return privateReason
	case isDirectory && (node.isExpected.Load() || node.isOutput.Load() || filetree.IsWithin(s.buildDirectory, node.path)):
		return ""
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

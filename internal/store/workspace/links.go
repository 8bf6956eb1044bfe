package workspace

import (
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
)

var errOutsideLink = errors.New("leads outside the workspace by a symbolic link")

// resolveLinks returns the path without symbolic links that path leads to, relative to directory.
// Unlike os.Root, it accepts an absolute link that stays inside.
func resolveLinks(directory, path string) (string, error) {
	resolved, err := filepath.EvalSymlinks(filepath.Join(directory, filepath.FromSlash(path)))
	if err != nil {
		return "", err
	}
	relative, err := filepath.Rel(directory, resolved)
	if err != nil || !filepath.IsLocal(relative) {
		return "", fmt.Errorf("path %q %w", path, errOutsideLink)
	}
	return filepath.ToSlash(relative), nil
}

// addLinks returns regularFiles and the paths that lead to them through links. A link adds only
// what the file set already holds, so it exposes nothing that is excluded. A link to a directory
// is not followed from within another linked directory, which rules out cycles.
func (s *scanner) addLinks(regularFiles []*pb.WorkspaceFile) ([]*pb.WorkspaceFile, error) {
	files := slices.Clone(regularFiles)
	addAlias := func(aliasPath string, target *pb.WorkspaceFile) error {
		files = append(files, &pb.WorkspaceFile{Path: aliasPath, Artifact: target.GetArtifact()})
		return s.countFile(aliasPath, 0)
	}
	var directoryLinks []string
	targetPrefixes := map[string]string{}
	for _, link := range s.links {
		target, err := resolveLinks(s.root.Name(), link)
		switch index, found := findFile(regularFiles, target); {
		case errors.Is(err, errOutsideLink):
			s.omitPath(link, false, ReasonOutsideLink)
		case err != nil:
			s.omitPath(link, false, ReasonBrokenLink)
		case !found:
			directoryLinks, targetPrefixes[link] = append(directoryLinks, link), getPrefix(target)
		default:
			if err := addAlias(link, regularFiles[index]); err != nil {
				return nil, err
			}
		}
	}
	direct := filetree.SortFiles(files)
	slices.Sort(directoryLinks)
	for _, link := range directoryLinks {
		prefix := targetPrefixes[link]
		targets := selectFiles(direct, prefix)
		if len(targets) == 0 {
			s.omitPath(link, false, ReasonOmittedTarget)
			continue
		}
		for _, file := range targets {
			if err := addAlias(path.Join(link, file.GetPath()[len(prefix):]), file); err != nil {
				return nil, err
			}
		}
		index, _ := slices.BinarySearch(directoryLinks, prefix)
		for ; index < len(directoryLinks) && strings.HasPrefix(directoryLinks[index], prefix); index++ {
			nestedPath := path.Join(link, directoryLinks[index][len(prefix):])
			s.omitPath(nestedPath, false, ReasonNestedLink)
			if err := s.countFile(nestedPath, 0); err != nil {
				return nil, err
			}
		}
	}
	return filetree.SortFiles(files), nil
}

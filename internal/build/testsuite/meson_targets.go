package testsuite

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// ListMesonTargets returns the Ninja targets that `meson test` builds for selection. The manifest must be up to date.
func ListMesonTargets(ctx context.Context, selection Selection) (paths []string, err error) {
	listing, err := loadMesonListing(ctx, selection.Directory)
	if err != nil {
		return nil, err
	}
	indexes, err := selectMesonTests(listing, selection)
	if err != nil {
		return nil, err
	}
	var info struct {
		Directories struct{ Build string }
		Version     struct{ Major, Minor int } `json:"meson_version"`
	}
	var targets []struct {
		ID       string
		Filename []string
	}
	for name, result := range map[string]any{"meson-info.json": &info, "intro-targets.json": &targets} {
		content, err := os.ReadFile(filepath.Join(selection.Directory, "meson-info", name))
		if err != nil {
			return nil, err
		} else if err := json.Unmarshal(content, result); err != nil {
			return nil, fmt.Errorf("meson-info/%s: %w", name, err)
		}
	}
	filesByID := map[string][]string{}
	for _, target := range targets {
		filesByID[target.ID] = target.Filename
	}
	for _, index := range indexes {
		for _, id := range listing.Tests[index].Depends {
			paths = append(paths, filesByID[id]...)
		}
	}
	for index, path := range paths {
		if paths[index], err = filepath.Rel(info.Directories.Build, path); err != nil {
			return nil, err
		}
	}
	// Without dependencies, Meson builds nothing since 1.7. Earlier versions build the default targets, as an empty result does.
	if len(paths) == 0 && slices.Compare([]int{info.Version.Major, info.Version.Minor}, []int{1, 7}) >= 0 {
		return []string{"build.ninja"}, nil
	}
	slices.Sort(paths)
	return slices.Compact(paths), nil
}

package debugger

import (
	"bytes"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"allstop/internal/base/pb"
)

const (
	// minimumSimilarity is the fraction of the program's lines that a directory must hold to be its checkout.
	minimumSimilarity = 0.5
	// certainSimilarity exceeds that of any directory.
	certainSimilarity = 2
)

// Checkout maps the user's files to the modules of a program. It is one directory, so a file elsewhere is
// not a module, whatever its name and content. It is not safe for concurrent use.
type Checkout struct {
	modules []*pb.Module
	// directory is absolute, in the user's spelling.
	directory string
	// similarity is what measureSimilarity gave when directory was chosen.
	similarity float64
	// stagesInputs is false for Ninja builds and tests, whose commands see the user's files at their own paths.
	stagesInputs bool
}

// NewCheckout returns the checkout of program in directory, by default the working directory. Unless isCertain,
// FindModule replaces that with the directory of a file that it is given, if that holds more of the program.
func NewCheckout(program *pb.Program, directory string, isCertain bool) *Checkout {
	if !IsAbsolutePath(directory) {
		directory, _ = filepath.Abs(directory) // On failure all files count as missing.
	}
	c := &Checkout{modules: program.Modules, directory: directory, similarity: certainSimilarity, stagesInputs: program.TargetMap == nil}
	if !isCertain {
		c.similarity = c.measureSimilarity(directory)
	}
	return c
}

// NewCheckout returns the submitted workspace of a launched build. For an attached one it starts from directory.
func (s *Session) NewCheckout(directory string) *Checkout {
	if targets := s.program.TargetMap; targets != nil {
		return NewCheckout(s.program, targets.Directory, true)
	}
	if s.IsLaunched() {
		return NewCheckout(s.program, s.workspace, true)
	}
	return NewCheckout(s.program, directory, false)
}

// ListModules returns the modules, sorted by path.
func (c *Checkout) ListModules() []*pb.Module { return c.modules }

// GetPath returns the path of the user's file for module.
func (c *Checkout) GetPath(module *pb.Module) string { return joinPath(c.directory, module.Path) }

// FindModule returns the module of the user's file at filePath, which is absolute or relative to the checkout.
func (c *Checkout) FindModule(filePath string) (*pb.Module, error) {
	if !IsAbsolutePath(filePath) {
		filePath = joinPath(c.directory, filePath)
	}
	_, statErr := os.Stat(filePath)
	// The longest module path comes first.
	candidates := slices.DeleteFunc(slices.Clone(c.modules), func(module *pb.Module) bool { return cutModulePath(filePath, module) == "" })
	slices.SortFunc(candidates, func(a, b *pb.Module) int { return len(b.Path) - len(a.Path) })
	if statErr == nil {
		c.reconsiderDirectory(filePath, candidates)
	}
	if statErr != nil || c.similarity >= minimumSimilarity {
		for _, module := range candidates {
			if directory := cutModulePath(filePath, module); isSameFile(directory, c.directory) {
				c.directory = directory
				return module, nil
			}
		}
		if index := slices.IndexFunc(c.modules, func(module *pb.Module) bool { return isSameFile(filePath, c.GetPath(module)) }); index >= 0 {
			return c.modules[index], nil
		}
	}
	switch {
	case len(candidates) > 0 && statErr != nil && c.similarity < minimumSimilarity && !strings.HasPrefix(normalizePath(filePath), normalizePath(c.directory)+"/"):
		// The editor's files are on another machine, so there is only the name to go by.
		return candidates[0], nil
	case len(candidates) > 0 && c.similarity >= minimumSimilarity:
		return nil, fmt.Errorf("%s is not part of this build's program, whose %s is %s", filePath, candidates[0].Path, c.GetPath(candidates[0]))
	}
	return nil, fmt.Errorf("%s is not part of this build's program", filePath)
}

// ListAliases returns the modules that the program loads from the same file as module, through symbolic
// links. They include module.
func (c *Checkout) ListAliases(module *pb.Module) []*pb.Module {
	return slices.DeleteFunc(slices.Clone(c.modules), func(other *pb.Module) bool {
		return other != module && (!bytes.Equal(other.Source, module.Source) || !isSameFile(c.GetPath(other), c.GetPath(module)))
	})
}

// reconsiderDirectory chooses the directory with the most of the program among those above filePath. Of two
// equal ones the outer is the checkout, and the inner a copy in it.
func (c *Checkout) reconsiderDirectory(filePath string, candidates []*pb.Module) {
	if len(candidates) == 0 || c.similarity >= 1 {
		return
	}
	var directories []string
	for directory := filepath.Dir(filePath); !slices.Contains(directories, directory); directory = filepath.Dir(directory) {
		directories = append(directories, directory)
	}
	for _, directory := range slices.Backward(directories) {
		if similarity := c.measureSimilarity(directory); similarity >= minimumSimilarity && similarity > c.similarity {
			c.directory, c.similarity = directory, similarity
		}
	}
}

// measureSimilarity returns the fraction of the program's lines that the files under directory hold, or 0
// if one of the files is missing.
func (c *Checkout) measureSimilarity(directory string) float64 {
	matchedCount, totalCount := 0, 0
	for _, module := range c.modules {
		lines, _ := CompareFile(joinPath(directory, module.Path), module)
		if lines == nil {
			return 0
		}
		matchedCount += len(slices.DeleteFunc(lines, func(line uint32) bool { return line == 0 }))
		totalCount += len(splitLines(module.Source))
	}
	return float64(matchedCount) / float64(max(totalCount, 1))
}

// cutModulePath returns the directory that filePath has in front of the module's path, or "" if it does not end with that.
func cutModulePath(filePath string, module *pb.Module) string {
	if !strings.HasSuffix(strings.ReplaceAll(filePath, `\`, "/"), "/"+module.Path) {
		return ""
	}
	return filePath[:len(filePath)-len(module.Path)]
}

// isSameFile follows symbolic links, and the file system's rule for case. A hard link is another file,
// as it is for Git and for tools that deduplicate equal files.
func isSameFile(first, second string) bool {
	if normalizePath(first) == normalizePath(second) {
		return true
	}
	firstInfo, firstErr := os.Stat(first)
	secondInfo, secondErr := os.Stat(second)
	if firstErr != nil || secondErr != nil || !os.SameFile(firstInfo, secondInfo) {
		return false
	}
	first, firstErr = filepath.EvalSymlinks(first)
	second, secondErr = filepath.EvalSymlinks(second)
	return firstInfo.IsDir() || firstErr == nil && secondErr == nil && strings.EqualFold(first, second)
}

var drivePattern = regexp.MustCompile(`^[A-Za-z]:[\\/]`)

// IsAbsolutePath accepts the paths of every operating system.
func IsAbsolutePath(filePath string) bool {
	return strings.HasPrefix(filePath, "/") || strings.HasPrefix(filePath, `\\`) || drivePattern.MatchString(filePath)
}

// normalizePath returns a form for comparison, with forward slashes and a lowercase drive letter.
func normalizePath(filePath string) string {
	if drivePattern.MatchString(filePath) {
		filePath = strings.ToLower(filePath[:1]) + filePath[1:]
	}
	return path.Clean(strings.ReplaceAll(filePath, `\`, "/"))
}

// joinPath appends a module path to directory, with the separator that directory uses.
func joinPath(directory, modulePath string) string {
	if path.IsAbs(modulePath) {
		return modulePath
	}
	separator := "/"
	if strings.Contains(directory, `\`) && !strings.HasPrefix(directory, "/") {
		separator = `\`
	}
	return strings.TrimRight(directory, `/\`) + separator + strings.ReplaceAll(modulePath, "/", separator)
}

package ninjabuild

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"allstop/internal/filetree"
	"allstop/internal/ninja"
)

// systemPattern matches the directories in which a command uses the files of its node.
var systemPattern = regexp.MustCompile(`^(/usr(/local)?)?/(bin|sbin|lib|lib32|lib64|libexec|include|share|etc|dev|proc|sys|nix|snap|[^/]*-linux-[^/]*)(/|$)`)

// searchFlags are the compiler options that name a directory of inputs.
var searchFlags = []string{"-I", "-L", "-isystem", "-iquote", "-idirafter", "--sysroot="}

// isSharedDirectory reports whether directory holds much more than one project.
func isSharedDirectory(directory string) bool {
	home, _ := os.UserHomeDir() // Without one, only the others count.
	return slices.ContainsFunc([]string{"/", home, os.TempDir(), "/tmp", "/var/tmp", "/dev/shm", "/home", "/opt", "/usr/local"},
		func(shared string) bool { return filetree.IsWithin(shared, directory) })
}

// findRoots returns the sorted, disjoint directories to upload.
func (p *planner) findRoots(steps []*step) ([]string, error) {
	roots := []string{p.state.directory}
	for _, directory := range p.options.Roots {
		resolved, err := resolveDirectory(directory)
		if err != nil {
			return nil, fmt.Errorf("read workspace: %w", err)
		}
		roots = append(roots, resolved)
	}
	directories := p.listNodeDirectories()
	for _, s := range steps {
		if s.hasCommand() {
			addSearchDirectories(directories, s.GetVariable("command")+" "+s.GetVariable("rspfile_content"))
		}
	}
	candidates := slices.Collect(maps.Keys(directories))
	forEachIndex(len(candidates), func(index int) {
		candidates[index], _ = filepath.EvalSymlinks(ninja.ResolvePath(p.state.directory, candidates[index])) // A missing one becomes "".
	})
	roots = append(roots, slices.DeleteFunc(candidates, func(directory string) bool {
		info, err := os.Stat(directory)
		return err != nil || !info.IsDir() || systemPattern.MatchString(directory) || isSharedDirectory(directory)
	})...)
	if slices.Sort(roots); roots[0] == "/" {
		return nil, errors.New("the directory / cannot be uploaded")
	}
	p.inputDirectories = roots
	var outermost []string
	for _, root := range roots {
		if !containsPath(outermost, root) {
			outermost = append(outermost, root)
		}
	}
	return outermost, p.checkRoots(outermost, steps)
}

func containsPath(directories []string, inner string) bool {
	return slices.ContainsFunc(directories, func(directory string) bool { return filetree.IsWithin(inner, directory) })
}

// listNodeDirectories returns the directories of the graph's inputs and outputs. It leaves out programs that are implicit
// inputs, which are installed tools. Of the generator's inputs it takes the directories above others: the top of the sources.
func (p *planner) listNodeDirectories() map[string]bool {
	directories, generatorDirectories := map[string]bool{p.state.directory: true}, map[string]bool{}
	for _, edge := range p.graph.Edges {
		if edge.HasVariable("generator") {
			prerequisites, _ := p.state.readDepfile(p.resolveVariable(edge, "depfile")) // The planner reports a bad one.
			for _, input := range slices.Concat(prerequisites, p.listAbsolutePaths(edge.Inputs), p.listAbsolutePaths(edge.ImplicitInputs)) {
				generatorDirectories[getParent(input)] = true
			}
		} else if !edge.IsPhony() {
			for index, node := range slices.Concat(edge.ImplicitInputs, edge.Inputs, edge.OrderOnlyInputs, edge.Outputs) {
				file := p.getFile(node)
				if directory := getParent(file.Path); index >= len(edge.ImplicitInputs) || file.Kind == kindRegular || !isToolDirectory(directory) {
					directories[directory] = true
				}
			}
		}
	}
	for _, directory := range slices.Collect(maps.Keys(directories)) {
		for ; directory != "/"; directory = getParent(directory) {
			if generatorDirectories[directory] {
				directories[directory] = true
			}
		}
	}
	if len(generatorDirectories) == 0 && slices.ContainsFunc(p.graph.Edges, p.refersToParent) {
		directories[getParent(p.state.directory)] = true
	}
	return directories
}

// refersToParent reports whether edge names a path beside the build directory.
func (p *planner) refersToParent(edge *ninja.Edge) bool {
	text := strings.Join(append(ninja.ListPaths(slices.Concat(edge.Inputs, edge.ImplicitInputs)), edge.GetVariable("command")), " ")
	return strings.Contains(text, "../") || strings.Count(text, getParent(p.state.directory)) > strings.Count(text, p.state.directory)
}

func isToolDirectory(directory string) bool {
	return path.Base(directory) == "bin" || path.Base(directory) == "shims"
}

// getParent is path.Dir for a path that is absolute and clean.
func getParent(filePath string) string {
	return filePath[:max(strings.LastIndexByte(filePath, '/'), 1)]
}

func addSearchDirectories(directories map[string]bool, command string) {
	followsFlag := false
	for word := range strings.FieldsSeq(command) {
		if word = strings.Trim(word, `'"`); followsFlag {
			directories[word], followsFlag = true, false
		}
		for _, flag := range searchFlags {
			if directory, isFlag := strings.CutPrefix(word, flag); isFlag {
				directories[directory], followsFlag = true, directory == ""
			}
		}
	}
}

// checkRoots refuses outputs that would stay on a node, and sources that would not reach it.
func (p *planner) checkRoots(roots []string, steps []*step) error {
	for _, s := range steps {
		if !s.hasCommand() {
			continue
		}
		for index, file := range p.listAbsolutePaths(slices.Concat(s.Outputs, s.Inputs)) {
			if containsPath(roots, file) || index >= len(s.Outputs) && systemPattern.MatchString(file) {
				continue
			}
			if directory, _ := filepath.EvalSymlinks(getParent(file)); !containsPath(roots, directory) {
				return s.NewError("%s is in a system or shared directory, which is not uploaded; pass --workspace %s to upload it", file, getParent(file))
			}
		}
	}
	return nil
}

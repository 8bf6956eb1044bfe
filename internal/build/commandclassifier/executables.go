package commandclassifier

import (
	"cmp"
	"debug/elf"
	"io"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"allstop/internal/base/filestamp"
)

// compilerCaches run the compiler in their first argument, or the one that they are named after, and give its result.
var compilerCaches = []string{"ccache", "sccache", "buildcache", "distcc", "icecc"}

// executable is what a program's word refers to on the user's machine.
type executable struct {
	// path is absolute. It leads to the real compiler if the word names a link to a compiler cache.
	path string
	// replacedCache is that compiler cache, or nil.
	replacedCache *executable
	// targetPath is the path of the file after all links, and targetName its name.
	targetPath, targetName         string
	isBinary                       bool
	hasVendorMarker, hasLLVMMarker func() bool
	// writesNoTimes runs an archiver to ask for its default.
	writesNoTimes func() bool
}

// findExecutable returns nil if program does not exist.
func (a *analysis) findExecutable(program string) *executable {
	if strings.Contains(program, "/") {
		program = resolveProgramPath(a.workingDirectory, program)
	}
	var candidates []string
	if path.IsAbs(program) {
		candidates = []string{program}
	}
	for _, directory := range filepath.SplitList(a.variables["PATH"]) {
		candidates = append(candidates, resolveProgramPath(a.workingDirectory, cmp.Or(directory, ".")+"/"+path.Base(program)))
	}
	var replacedCache *executable
	for _, candidate := range candidates {
		found := a.recallExecutable(candidate)
		switch {
		case found == nil && candidate == program:
			return nil
		case found == nil:
		case slices.Contains(compilerCaches, found.targetName) && found.targetName != path.Base(program):
			replacedCache = cmp.Or(replacedCache, found)
		case replacedCache == nil:
			return found
		default:
			cached := *found
			cached.replacedCache = replacedCache
			known, _ := a.executables.LoadOrStore([2]*executable{found, replacedCache}, &cached)
			return known.(*executable)
		}
	}
	return nil
}

// executableVersion is a key of Classifier.executables.
type executableVersion struct {
	path  string
	stamp filestamp.Stamp
}

// recallExecutable is examineExecutable, once for each version of the file. A build can install or replace a program at any time.
func (c *Classifier) recallExecutable(executablePath string) *executable {
	info, err := os.Stat(executablePath)
	if err != nil {
		return nil
	}
	version := executableVersion{executablePath, filestamp.NewStamp(info)}
	known, found := c.executables.Load(version)
	if !found {
		known, _ = c.executables.LoadOrStore(version, examineExecutable(executablePath))
	}
	return known.(*executable)
}

// resolveProgramPath returns the absolute form of name. Like the kernel, and unlike resolvePath, it follows the links before each "..".
func resolveProgramPath(directory, name string) string {
	if !path.IsAbs(name) {
		name = directory + "/" + name
	}
	index := strings.LastIndex(name+"/", "/../")
	if index < 0 {
		return path.Clean(name)
	}
	prefix, suffix := name[:index+len("/..")], name[index+len("/.."):]
	if parent, err := filepath.EvalSymlinks(prefix); err == nil {
		return path.Join(parent, suffix)
	}
	return name
}

// deterministicDefault matches the line in which GNU ar and ranlib describe their option D, if that is the default.
var deterministicDefault = regexp.MustCompile(`(?i)use zero for .*\(default\)`)

func examineExecutable(executablePath string) *executable {
	info, err := os.Stat(executablePath)
	if err != nil || !info.Mode().IsRegular() || info.Mode()&0o111 == 0 {
		return nil
	}
	target, _ := filepath.EvalSymlinks(executablePath) // Stat has followed the links.
	found := &executable{path: executablePath, targetPath: target, targetName: path.Base(target)}
	found.hasVendorMarker = sync.OnceValue(func() bool { return searchMarkers(executablePath, vendorMarkers...) })
	found.hasLLVMMarker = sync.OnceValue(func() bool { return searchMarkers(executablePath, "_ZN4llvm", "LLVM ERROR") })
	if file, err := os.Open(executablePath); err == nil {
		defer file.Close()
		magic, _ := io.ReadAll(io.LimitReader(file, int64(len(elf.ELFMAG)))) // An unreadable file is no binary.
		found.isBinary = string(magic) == elf.ELFMAG
	}
	found.writesNoTimes = sync.OnceValue(func() bool {
		if strings.Contains(found.targetName, "llvm") {
			return true
		}
		query := exec.Command(executablePath, "--help")
		query.Env = append(os.Environ(), "LC_ALL=C")
		help, _ := query.CombinedOutput() // Only the text counts.
		return deterministicDefault.Match(help)
	})
	return found
}

package command

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"allstop/internal/limits"
	"allstop/internal/native"
)

// The stack of a crash comes from the kernel's core file. journal/failed-commands.md says why commands are not traced instead.

// maxCoreCount bounds the core files of one command that are shown. The newest are chosen.
const maxCoreCount = 8

// crashSignals are those whose default action writes a core file.
var crashSignals = []unix.Signal{unix.SIGQUIT, unix.SIGILL, unix.SIGTRAP, unix.SIGABRT, unix.SIGBUS, unix.SIGFPE, unix.SIGSEGV, unix.SIGXCPU, unix.SIGXFSZ, unix.SIGSYS}

// corePattern is the host's kernel.core_pattern, which no namespace can override.
type corePattern string

func readCorePattern() corePattern {
	content, _ := readKernelFile("/proc/sys/kernel/core_pattern")
	return corePattern(strings.TrimSuffix(string(content), "\n"))
}

// isPrivate reports whether core files stay in a command's directory. Otherwise they would show its memory to the host's other users.
func (p corePattern) isPrivate(isIsolated bool) bool {
	directory := filepath.Dir(string(p))
	isForwarded := p == "" || p[0] == '|' || p[0] == '@'
	return !isForwarded && (directory == "." || isIsolated && (directory == sandboxTemporaryPath || directory == "/var/tmp"))
}

// compileName returns a pattern of the files' names.
func (p corePattern) compileName() *regexp.Regexp {
	name := regexp.QuoteMeta(strings.ToValidUTF8(filepath.Base(string(p)), "%."))
	return regexp.MustCompile("(?s)^" + regexp.MustCompile(`%\\?.`).ReplaceAllString(name, ".*") + `(\.\d+)?$`)
}

// limitCoreSize sets the limit that the command of request inherits.
func (j *job) limitCoreSize() error {
	limit, pattern := unix.Rlimit{Max: j.limits[unix.RLIMIT_CORE].Max}, readCorePattern()
	// The kernel would replace an input that has the name of the core file.
	if _, err := os.Lstat(filepath.Join(j.request.WorkPath, string(pattern))); err != nil && pattern.isPrivate(j.IsIsolated) {
		limit.Cur = min(limits.CoreFileSize, limit.Max)
	}
	return resourceLimits{unix.RLIMIT_CORE: limit}.applyLimits()
}

// openCore opens the file at path, relative to root, if a command can have written it.
func (p *linuxPlatform) openCore(root *os.Root, path string) (*os.File, error) {
	file, err := root.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && filepath.Dir(path) != coreDirectory {
		err = p.checkOutput(info)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// findCoreFiles returns the processes of an ended command.
func (p *linuxPlatform) findCoreFiles(ctx context.Context, c *Command, state *stableState) (*capture, error) {
	result := &capture{}
	for _, saved := range state.saved {
		result.processes = append(result.processes, &capturedProcess{savedProcess: saved})
	}
	if len(result.processes) > 0 {
		return result, nil
	}
	root, err := os.OpenRoot(string(c.directory))
	if err != nil {
		return nil, err
	}
	defer root.Close()
	pattern := readCorePattern()
	for _, path := range listCorePaths(ctx, root, pattern.compileName()) {
		file, err := p.openCore(root, path)
		if err != nil {
			continue
		}
		if image, err := native.ReadCore(file); err == nil {
			result.processes = append(result.processes, &capturedProcess{savedProcess: savedProcess{summarizeImage(image), image, path}})
		}
		file.Close()
	}
	if signal := unix.Signal(c.GetExit().Code - signalExitBase); len(result.processes) == 0 && slices.Contains(crashSignals, signal) {
		cause := "the process has disabled core files, or a file or directory of that name exists"
		if !pattern.isPrivate(p.isIsolated()) {
			cause = "core files would leave the command's directory"
		}
		result.notice = fmt.Sprintf("%s left no stack: the node's kernel.core_pattern is %q, and %s. The pattern /tmp/core.%%p works for every command",
			unix.SignalName(signal), pattern, cause)
	}
	return result, ctx.Err()
}

// listCorePaths returns the files below root that match name and are no inputs, oldest first.
func listCorePaths(ctx context.Context, root *os.Root, name *regexp.Regexp) []string {
	times := map[string]int64{}
	var paths []string
	// The walk skips what it cannot read.
	_ = fs.WalkDir(root.FS(), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && name.MatchString(entry.Name()) {
			if info, err := entry.Info(); err == nil && info.ModTime().Unix() != inputTime {
				paths, times[path] = append(paths, path), info.ModTime().UnixNano()
			}
		}
		return ctx.Err()
	})
	slices.SortStableFunc(paths, func(a, b string) int { return cmp.Compare(times[a], times[b]) })
	return paths[max(len(paths)-maxCoreCount, 0):]
}

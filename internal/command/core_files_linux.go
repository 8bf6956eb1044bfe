package command

import (
	"cmp"
	"context"
	"errors"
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

// The stack of a crash comes from the kernel's core file, or else from that of a crashRecorder.

// maxCoreCount bounds the core files of one command that are shown. The newest are chosen.
const maxCoreCount = 8

// crashSignals are those whose default action writes a core file.
var crashSignals = []unix.Signal{unix.SIGQUIT, unix.SIGILL, unix.SIGTRAP, unix.SIGABRT, unix.SIGBUS, unix.SIGFPE, unix.SIGSEGV, unix.SIGXCPU, unix.SIGXFSZ, unix.SIGSYS}

// corePattern is the host's kernel.core_pattern, which no namespace can override.
type corePattern string

// corePatternPath is a variable for the sake of tests, which must not change the host.
var corePatternPath = "/proc/sys/kernel/core_pattern"

func readCorePattern() corePattern {
	content, _ := readKernelFile(corePatternPath)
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

func getCorePath(workPath string) string { return readCorePattern().getPath(workPath) }

// getPath returns the file that an isolated command's crash would replace, or "".
func (p corePattern) getPath(workPath string) string {
	if !p.isPrivate(true) {
		return ""
	}
	return filepath.Join(workPath, string(p))
}

// canKernelWriteCore runs on the launcher thread. The kernel would replace an input that has the name of the core file.
func (j *job) canKernelWriteCore() bool {
	if !j.request.CorePattern.isPrivate(j.IsIsolated) {
		return false
	}
	_, err := os.Lstat(j.request.CorePattern.getPath(j.request.WorkPath))
	return err != nil
}

// limitCoreSize sets the limit that the command of request inherits.
func (j *job) limitCoreSize() error {
	// For a pipe, the kernel ignores every limit but 1, and would give the memory of the process to the host's handler.
	limit := unix.Rlimit{Cur: 1, Max: j.limits[unix.RLIMIT_CORE].Max}
	if j.canKernelWriteCore() {
		limit.Cur = limits.CoreFileSize
	}
	limit.Cur = min(limit.Cur, limit.Max)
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
	if result.notice, _ = state.saveFailure.Load().(string); len(result.processes) > 0 || result.notice != "" {
		return result, nil
	}
	if p.isInPlace {
		result.notice = "the command ran in place, where Allstop keeps no core files"
		return result, nil
	}
	root, err := os.OpenRoot(string(c.directory))
	if err != nil {
		return nil, err
	}
	defer root.Close()
	pattern, cause := readCorePattern(), errors.New("the process has disabled core files, or a file or directory of that name exists")
	if tree, _ := c.tree.(*supervisedTree); tree != nil && tree.crashes != nil {
		crashes, failure := tree.crashes.listCrashes()
		for _, crash := range crashes {
			result.processes = append(result.processes, &capturedProcess{savedProcess: crash})
		}
		cause = cmp.Or(failure, errors.New("no process that the agent watched has received that signal"))
	} else if !pattern.isPrivate(p.isIsolated()) {
		cause = errors.New("the agent needs namespaces and seccomp to write core files itself")
	}
	paths := listCorePaths(ctx, root, ".")
	for _, path := range paths[max(len(paths)-maxCoreCount, 0):] {
		if image := p.readCore(root, path); image != nil {
			c.process.Overlay.restorePaths(image)
			result.processes = append(result.processes, &capturedProcess{savedProcess: savedProcess{summarizeImage(image), image, path}})
		}
	}
	if signal := unix.Signal(c.GetExit().Code - signalExitBase); len(result.processes) == 0 && slices.Contains(crashSignals, signal) {
		result.notice = fmt.Sprintf("%s left no stack: the node's kernel.core_pattern is %q, and %v. The pattern /tmp/core.%%p works for every command",
			unix.SignalName(signal), pattern, cause)
	}
	return result, ctx.Err()
}

// restorePaths corrects the mappings of a core file, in which the kernel names a file of the overlay by its path in a layer.
// o may be nil.
func (o *Overlay) restorePaths(image *native.Image) {
	for index, mapping := range image.Mappings {
		for rootIndex, root := range cmp.Or(o, &Overlay{}).Roots {
			if rest, found := strings.CutPrefix(mapping.Path, fmt.Sprintf("/%d/", rootIndex)); found {
				image.Mappings[index].Path = root + "/" + rest
			}
		}
	}
}

// readCore returns nil unless path is a core file of the command.
func (p *linuxPlatform) readCore(root *os.Root, path string) *native.Image {
	file, err := p.openCore(root, path)
	if err != nil {
		return nil
	}
	defer file.Close()
	image, _ := native.ReadCore(file)
	return image
}

// listCorePaths returns the files below directory that have the name and the mode of the kernel's core files, oldest first.
func listCorePaths(ctx context.Context, root *os.Root, directory string) (paths []string) {
	name, times := readCorePattern().compileName(), map[string]int64{}
	// The walk skips what it cannot read.
	_ = fs.WalkDir(root.FS(), directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && name.MatchString(entry.Name()) {
			if info, err := entry.Info(); err == nil && info.Mode() == 0o600 {
				paths, times[path] = append(paths, path), info.ModTime().UnixNano()
			}
		}
		return ctx.Err()
	})
	slices.SortStableFunc(paths, func(a, b string) int { return cmp.Compare(times[a], times[b]) })
	return paths
}

func (p *linuxPlatform) moveCoreFiles(c *Command, outputs []string) error {
	parent, directories := string(c.directory), []string(nil)
	for _, output := range outputs {
		if info, err := os.Lstat(filepath.Join(c.GetDirectory(), output)); err == nil && info.IsDir() {
			directories = append(directories, filepath.Join(commandDirectory("").getWorkPath(), output))
		}
	}
	if overlay := c.process.Overlay; overlay != nil {
		parent, directories = overlay.UpperDirectory, []string{"."}
	}
	if directories == nil {
		return nil
	}
	root, err := os.OpenRoot(parent)
	if err != nil {
		return err
	}
	defer root.Close()
	for _, directory := range directories {
		for _, path := range listCorePaths(context.Background(), root, directory) {
			if !slices.Contains(outputs, strings.TrimPrefix(path, "work/")) && p.readCore(root, path) != nil {
				// No process can change the links in path, which root has resolved within parent.
				target, mkdirErr := os.MkdirTemp(string(c.directory), "crash-")
				if mkdirErr != nil {
					return mkdirErr
				}
				err = errors.Join(err, os.Chmod(target, 0o755), os.Rename(filepath.Join(parent, path), filepath.Join(target, filepath.Base(path))))
			}
		}
	}
	return err
}

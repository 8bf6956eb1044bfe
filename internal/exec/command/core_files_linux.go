package command

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/backtrace"
	"allstop/internal/exec/command/inspector"
	"allstop/internal/exec/command/kernel"
	"allstop/internal/exec/command/supervisor"
)

func getCorePath(workPath string) string { return kernel.ReadCorePattern().GetPath(workPath) }

// openCore opens the file at path, relative to root, if a command can have written it.
func (p *linuxPlatform) openCore(root *os.Root, path string) (*os.File, error) {
	file, err := root.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && filepath.Dir(path) != inspector.CoreDirectory {
		err = p.checkOutput(info)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// findCoreFiles returns the processes of the ended command c that have a core file. If a
// crash has left none, the result has a notice with the reason.
func (p *linuxPlatform) findCoreFiles(ctx context.Context, c *Command, state *stableState) (*capture, error) {
	c.SaveCrashes()
	result := &capture{}
	for _, saved := range state.saved {
		result.processes = append(result.processes, &inspector.CapturedProcess{SavedProcess: saved})
	}
	if result.notice, _ = state.saveFailure.Load().(string); len(result.processes) > 0 || result.notice != "" {
		return result, nil
	}
	if p.isInPlace {
		result.notice = describeMissingCore(c)
		return result, nil
	}
	root, err := os.OpenRoot(string(c.directory))
	if err != nil {
		return nil, err
	}
	defer root.Close()
	pattern, cause := kernel.ReadCorePattern(), errors.New("the process has disabled core files, or a file or directory of that name exists")
	if tree, _ := c.tree.(*supervisedTree); tree != nil && tree.crashes != nil {
		crashes, failure := tree.crashes.ListCrashes()
		for _, crash := range crashes {
			result.processes = append(result.processes, &inspector.CapturedProcess{SavedProcess: crash})
		}
		cause = cmp.Or(failure, errors.New("no process that the agent watched has received that signal"))
	} else if !pattern.IsPrivate(p.isIsolated()) {
		cause = errors.New("the agent needs namespaces and seccomp to write core files itself")
	}
	paths := listCorePaths(ctx, root, ".", true)
	for _, path := range paths[max(len(paths)-inspector.MaxCoreCount, 0):] {
		if image := p.readCore(root, path); image != nil {
			restoreMappedPaths(c.process.Overlay, image)
			result.processes = append(result.processes, &inspector.CapturedProcess{SavedProcess: inspector.SavedProcess{Summary: inspector.SummarizeImage(image), Image: image, CorePath: path}})
		}
	}
	if signal := unix.Signal(c.GetExit().Code - supervisor.SignalExitBase); len(result.processes) == 0 && inspector.IsCrashSignal(signal) {
		result.notice = fmt.Sprintf("%s left no stack: the node's kernel.core_pattern is %q, and %v. The pattern /tmp/core.%%p works for every command",
			unix.SignalName(signal), pattern, cause)
	}
	return result, ctx.Err()
}

// restoreMappedPaths replaces the layer paths in image.Mappings, under which the kernel records the
// files of overlay, with the paths that the command saw. overlay may be nil.
func restoreMappedPaths(overlay *Overlay, image *backtrace.Image) {
	for index, mapping := range image.Mappings {
		for rootIndex, root := range cmp.Or(overlay, &Overlay{}).Roots {
			if rest, found := strings.CutPrefix(mapping.Path, fmt.Sprintf("/%d/", rootIndex)); found {
				image.Mappings[index].Path = root + "/" + rest
			}
		}
	}
}

// readCore returns nil unless path is a core file of the command.
func (p *linuxPlatform) readCore(root *os.Root, path string) *backtrace.Image {
	file, err := p.openCore(root, path)
	if err != nil {
		return nil
	}
	defer file.Close()
	image, _ := backtrace.ReadCore(file)
	return image
}

// listCorePaths returns the files in directory that have the name and the mode of the kernel's core files, oldest first.
func listCorePaths(ctx context.Context, root *os.Root, directory string, isRecursive bool) (paths []string) {
	name, times := kernel.ReadCorePattern().CompileName(), map[string]int64{}
	// The walk skips what it cannot read.
	_ = fs.WalkDir(root.FS(), directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && path != directory && !isRecursive {
			return fs.SkipDir
		}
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
	if tree, _ := c.tree.(*supervisedTree); tree != nil && tree.crashes != nil && !tree.crashes.MayHaveCrashed() {
		return nil
	}
	parent, directories := string(c.directory), []string(nil)
	for _, output := range outputs {
		if info, err := os.Lstat(filepath.Join(c.GetDirectory(), output)); err == nil && info.IsDir() {
			directories = append(directories, filepath.Join(supervisor.Directory("").GetWorkPath(), output))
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
		for _, path := range listCorePaths(context.Background(), root, directory, true) {
			if !slices.Contains(outputs, strings.TrimPrefix(path, "work/")) && p.readCore(root, path) != nil {
				// root has checked that path stays within parent, and no process is running that could change its links.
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

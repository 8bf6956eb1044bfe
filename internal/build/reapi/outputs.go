package reapi

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/filestamp"
)

var errSpecialFile = errors.New("is a device, socket or FIFO")

// outputCollector stores the outputs of an action as blobs. It reads nothing outside root.
type outputCollector struct {
	blobs  blobDirectory
	root   *os.Root
	action *action
	result *repb.ActionResult
	// inputRootPath is the absolute path of the only entry of root.
	inputRootPath string
}

func (r *inputRoot) collectOutputs(blobs blobDirectory, a *action, result *repb.ActionResult) error {
	// The command may have replaced its root with a link.
	root, err := os.OpenRoot(r.lock.Path())
	if err != nil {
		return err
	}
	defer root.Close()
	collector := outputCollector{blobs, root, a, result, r.path}
	for _, output := range a.outputs {
		if err := collector.collectOutput(output, path.Join(path.Base(r.path), a.locateOutput(output))); err != nil {
			code := codes.FailedPrecondition
			if errors.Is(err, errSpecialFile) {
				code = codes.InvalidArgument
			}
			return status.Errorf(code, "the output %q: %v", output, err)
		}
	}
	return nil
}

//nolint:staticcheck // Bazel 7 speaks version 2.0.
func (c outputCollector) collectOutput(output, name string) error {
	command, result := c.action.command, c.result
	hasDeclaredType, isDeclaredDirectory := len(command.OutputPaths) == 0, slices.Contains(command.OutputDirectories, output)
	switch info, err := c.root.Lstat(name); {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR):
		return nil
	case err != nil:
		return err
	case info.Mode().Type() == fs.ModeSymlink:
		target, err := c.readLink(name)
		link := &repb.OutputSymlink{Path: output, Target: c.action.encodeName(target)}
		if result.OutputSymlinks = append(result.OutputSymlinks, link); isDeclaredDirectory {
			result.OutputDirectorySymlinks = append(result.OutputDirectorySymlinks, link)
		} else if slices.Contains(command.OutputFiles, output) {
			result.OutputFileSymlinks = append(result.OutputFileSymlinks, link)
		}
		return err
	case hasDeclaredType && info.IsDir() != isDeclaredDirectory:
		return errors.New("its type differs from the declared one")
	case info.IsDir():
		return c.collectTree(output, name)
	default:
		file, err := c.storeFile(name)
		result.OutputFiles = append(result.OutputFiles, &repb.OutputFile{Path: output, Digest: file.GetDigest(), IsExecutable: file.GetIsExecutable()})
		return err
	}
}

// readLink returns a target within the input root as a relative path, since the client has that tree at another path.
func (c outputCollector) readLink(name string) (string, error) {
	target, err := c.root.Readlink(name)
	if target != c.inputRootPath && !strings.HasPrefix(target, c.inputRootPath+"/") {
		return target, err
	}
	return cmp.Or(strings.Repeat("../", strings.Count(name, "/")-1)+strings.TrimLeft(target[len(c.inputRootPath):], "/"), "."), nil
}

func (c outputCollector) storeFile(name string) (*repb.FileNode, error) {
	info, err := c.root.Lstat(name)
	if err != nil {
		return nil, err
	} else if !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s %w", path.Base(name), errSpecialFile)
	}
	if err := filestamp.AllowReading(c.root, name); err != nil {
		return nil, err
	}
	file, err := c.root.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	d, err := c.blobs.storeBlob(file, nil)
	return &repb.FileNode{Name: c.action.encodeName(path.Base(name)), Digest: d.convertToMessage(), IsExecutable: info.Mode()&0o100 != 0}, err
}

// collectTree returns the directory both as a Tree and as Directory messages.
func (c outputCollector) collectTree(output, name string) (err error) {
	tree, directory := &repb.Tree{}, &repb.OutputDirectory{Path: output}
	if tree.Root, directory.RootDirectoryDigest, err = c.storeDirectory(name, tree, map[string]bool{}); err != nil {
		return err
	}
	directory.TreeDigest, err = c.blobs.storeMessage(tree)
	c.result.OutputDirectories = append(c.result.OutputDirectories, directory)
	return err
}

// storeDirectory adds the descendants of name to tree. isAdded is the set of the hashes of its children.
func (c outputCollector) storeDirectory(name string, tree *repb.Tree, isAdded map[string]bool) (*repb.Directory, *repb.Digest, error) {
	if err := filestamp.AllowReading(c.root, name); err != nil {
		return nil, nil, err
	}
	entries, err := fs.ReadDir(c.root.FS(), name)
	directory := &repb.Directory{}
	for index := 0; index < len(entries) && err == nil; index++ {
		entry := entries[index]
		switch entryPath := path.Join(name, entry.Name()); entry.Type() {
		case fs.ModeSymlink:
			var target string
			target, err = c.readLink(entryPath)
			directory.Symlinks = append(directory.Symlinks, &repb.SymlinkNode{Name: c.action.encodeName(entry.Name()), Target: c.action.encodeName(target)})
		case fs.ModeDir:
			var child *repb.Directory
			node := &repb.DirectoryNode{Name: c.action.encodeName(entry.Name())}
			if child, node.Digest, err = c.storeDirectory(entryPath, tree, isAdded); err == nil && !isAdded[node.Digest.Hash] {
				tree.Children, isAdded[node.Digest.Hash] = append(tree.Children, child), true
			}
			directory.Directories = append(directory.Directories, node)
		default:
			var file *repb.FileNode
			file, err = c.storeFile(entryPath)
			directory.Files = append(directory.Files, file)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	d, err := c.blobs.storeMessage(directory)
	return directory, d, err
}

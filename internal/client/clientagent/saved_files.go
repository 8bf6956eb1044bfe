package clientagent

import (
	"errors"
	"os"
	"path/filepath"

	"allstop/internal/base/limits"
	"allstop/internal/base/sparse"
	"allstop/internal/exec/backtrace"
)

// A core file lacks the content of the programs and libraries that its process has mapped, and the user may rebuild them.
// failures/KEY_DIGEST/files therefore has a copy of each at its absolute path. A hard link would change with a file that is overwritten.

const savedFilesName = "files"

// readCoreFileNames returns the path of the program, and the result of Image.ListFileNames.
func readCoreFileNames(corePath string) (executable string, pathsByName map[string]string, err error) {
	core, err := os.Open(corePath)
	if err != nil {
		return "", nil, err
	}
	defer core.Close()
	image, err := backtrace.ReadCore(core)
	if err != nil {
		return "", nil, err
	}
	return image.GetExecutable(), image.ListFileNames(core), nil
}

// saveMappedFiles copies to directory the files of a core file that it lacks. GDB does without any that cannot be copied.
func saveMappedFiles(corePath, directory string) {
	_, pathsByName, _ := readCoreFileNames(corePath) // GDB reports a damaged file.
	for _, path := range pathsByName {
		copyPath := filepath.Join(directory, filepath.Clean(path))
		info, err := os.Stat(path)
		if _, copyErr := os.Stat(copyPath); err != nil || copyErr == nil || !info.Mode().IsRegular() || info.Size() > limits.ArtifactSize {
			continue
		}
		if errors.Join(os.MkdirAll(filepath.Dir(copyPath), 0o700), sparse.CopyFile(path, copyPath), os.Chtimes(copyPath, info.ModTime(), info.ModTime())) != nil {
			_ = os.Remove(copyPath) // It may be absent.
		}
	}
}

// selectSavedFile returns path if that still has the size and time of its copy in directory, and otherwise the copy. GDB finds debug
// information and scripts beside the original.
func selectSavedFile(directory, path string) string {
	copyPath := filepath.Join(directory, filepath.Clean(path))
	original, err := os.Stat(path)
	if saved, copyErr := os.Stat(copyPath); err == nil && copyErr == nil && original.Size() == saved.Size() && original.ModTime().Equal(saved.ModTime()) {
		return path
	}
	return copyPath
}

// listSysrootArguments fills the empty directory sysroot with links to the files of a core file, as they were saved in directory. It returns
// the arguments with which GDB opens the core file among them, and ends in workPath.
func listSysrootArguments(corePath, directory, sysroot, workPath string) ([]string, error) {
	executable, pathsByName, err := readCoreFileNames(corePath)
	if err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(sysroot)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	hasRelativeName := false
	for name, path := range pathsByName {
		if !filepath.IsAbs(name) {
			name, hasRelativeName = workPath+"/"+name, true
		}
		// Split, unlike Dir, keeps the directory before a "..". Two names may be the same link.
		parent, _ := filepath.Split("." + name)
		_, _ = root.MkdirAll(parent, 0o700), root.Symlink(selectSavedFile(directory, path), "."+name)
	}
	arguments := []string{"-iex", "set sysroot " + sysroot, selectSavedFile(directory, executable), corePath}
	if hasRelativeName {
		// GDB does not put the sysroot before a relative name.
		arguments = append(arguments, "-iex", "cd "+sysroot+workPath, "-ex", "cd "+workPath)
	}
	return arguments, nil
}

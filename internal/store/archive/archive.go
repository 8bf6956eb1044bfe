// Package archive converts directories and links to the content of artifacts, and back.
//
// A directory is a tar archive whose bytes depend only on names, contents, link targets and executable bits.
package archive

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/base/sparse"
)

// WriteDirectory writes the archive of the directory at path in files. It follows no link, and reads all that
// is neither a link nor a directory through openFile.
func WriteDirectory(destination io.Writer, files fs.FS, path string, openFile func(path string) (*os.File, error)) error {
	return writeArchive(destination, files, path, openFile, false)
}

func writeArchive(destination io.Writer, files fs.FS, path string, openFile func(path string) (*os.File, error), hasMetadata bool) error {
	writer := tar.NewWriter(destination)
	err := fs.WalkDir(files, path, func(child string, entry fs.DirEntry, err error) error {
		if err != nil || child == path {
			return err
		}
		header := &tar.Header{Name: child[len(path)+1:], Mode: 0o755, ModTime: time.Unix(0, 0), Format: tar.FormatGNU}
		if hasMetadata {
			info, err := fs.Lstat(files, child)
			if err != nil {
				return err
			}
			header.Mode, header.ModTime, header.Format = int64(info.Mode().Perm()), info.ModTime(), tar.FormatPAX
		}
		switch entry.Type() {
		case fs.ModeDir:
			header.Typeflag, header.Name = tar.TypeDir, header.Name+"/"
		case fs.ModeSymlink:
			if header.Linkname, err = fs.ReadLink(files, child); err != nil {
				return err
			}
			header.Typeflag = tar.TypeSymlink
		default:
			file, err := openFile(child)
			if err != nil {
				return fmt.Errorf("%q: %w", child, err)
			}
			defer file.Close()
			return writeFile(writer, header, file, hasMetadata)
		}
		return writer.WriteHeader(header)
	})
	if err != nil {
		return err
	}
	return writer.Close()
}

func writeFile(writer *tar.Writer, header *tar.Header, file *os.File, hasMetadata bool) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if header.Size = info.Size(); !hasMetadata && info.Mode()&0o100 == 0 {
		header.Mode = 0o644
	}
	if err := writer.WriteHeader(header); err != nil {
		return err
	}
	_, err = io.Copy(writer, file)
	return err
}

// UnpackFile replaces the file at path, which holds the content of an artifact of kind, with the directory or link
// that it stands for. It writes nothing outside path.
func UnpackFile(path string, kind pb.ArtifactKind) error {
	if kind == pb.ArtifactKind_ARTIFACT_KIND_LINK {
		target, err := os.ReadFile(path)
		if err = errors.Join(err, os.Remove(path)); err != nil {
			return err
		}
		return os.Symlink(string(target), path)
	}
	if kind != pb.ArtifactKind_ARTIFACT_KIND_DIRECTORY {
		return nil
	}
	directory, err := os.MkdirTemp(filepath.Dir(path), ".allstop-")
	if err != nil {
		return err
	}
	if err := errors.Join(extractArchive(path, directory, func(*tar.Header) {}), os.Chmod(directory, 0o755), os.Remove(path)); err != nil {
		return errors.Join(err, os.RemoveAll(directory))
	}
	return os.Rename(directory, path)
}

func extractArchive(path, directory string, handleEntry func(*tar.Header)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	for reader := tar.NewReader(file); ; {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			handleEntry(header)
			err = extractEntry(root, header, reader)
		}
		if err != nil {
			return err
		}
	}
}

func extractEntry(root *os.Root, header *tar.Header, content io.Reader) error {
	name := filepath.Clean(header.Name)
	switch header.Typeflag {
	case tar.TypeDir:
		return root.Mkdir(name, 0o755)
	case tar.TypeSymlink:
		return root.Symlink(header.Linkname, name)
	}
	file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fs.FileMode(header.Mode)&0o755)
	if err != nil {
		return err
	}
	_, err = io.Copy(sparse.NewWriter(file), content)
	return errors.Join(err, file.Close())
}

package archive

import (
	"archive/tar"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"allstop/internal/base/filestamp"
)

// WriteDirectoryWithMetadata is WriteDirectory for an archive that is no artifact, and also has permissions and modification times.
func WriteDirectoryWithMetadata(destination io.Writer, files fs.FS, path string, openFile func(path string) (*os.File, error)) error {
	return writeArchive(destination, files, path, openFile, true)
}

// ExtractWithMetadata extracts the file at path, which WriteDirectoryWithMetadata has written, into directory. It writes nothing outside that.
func ExtractWithMetadata(path, directory string) error {
	var headers []*tar.Header
	if err := extractArchive(path, directory, func(header *tar.Header) { headers = append(headers, header) }); err != nil {
		return err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	for _, header := range headers {
		if err := applyMetadata(root, header); err != nil && !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
	}
	return nil
}

func applyMetadata(root *os.Root, header *tar.Header) error {
	name, permissions := filepath.Clean(header.Name), fs.FileMode(header.Mode).Perm()
	switch header.Typeflag {
	case tar.TypeSymlink:
		// root has created the link, so its parent is within root.
		return filestamp.SetModificationTime(filepath.Join(root.Name(), name), header.ModTime.UnixNano())
	case tar.TypeDir:
		permissions |= 0o700
	}
	return errors.Join(root.Chtimes(name, header.ModTime, header.ModTime), root.Chmod(name, permissions))
}

package archive

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
)

// OpenMember returns the content of the regular file name in the directory artifact that source holds. It follows no
// link, and returns fs.ErrNotExist if the directory has no such file.
func OpenMember(source io.Reader, name string) (io.Reader, error) {
	for reader := tar.NewReader(source); ; {
		switch header, err := reader.Next(); {
		case errors.Is(err, io.EOF):
			return nil, fs.ErrNotExist
		case err != nil:
			return nil, err
		case header.Typeflag == tar.TypeSymlink && strings.HasPrefix(name+"/", header.Name+"/"):
			return nil, fmt.Errorf("%s is a symbolic link", header.Name)
		case header.Name == name:
			return reader, nil
		}
	}
}

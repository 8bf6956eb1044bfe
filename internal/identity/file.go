package identity

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
)

// WriteCredentials replaces the file at path with bundle atomically, with mode 0600.
func WriteCredentials(path string, bundle []byte) error {
	if err := writePrivateFile(path, bundle, os.Rename); err != nil {
		return fmt.Errorf("write credentials %s: %w", path, err)
	}
	return nil
}

// readPrivateFile refuses a file that all users can access. Group bits pass, because they also show
// the mask of an access control list, such as systemd gives a service's credentials.
func readPrivateFile(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if mode := info.Mode().Perm(); mode&0o006 != 0 && runtime.GOOS != "windows" {
		return nil, fmt.Errorf("%s has mode %04o, which exposes its private key to all users; run chmod 600 %[1]s", path, mode)
	}
	return os.ReadFile(path)
}

// writePrivateFile syncs content to a temporary file of mode 0600, which publish gives the name path.
func writePrivateFile(path string, content []byte, publish func(temporaryPath, path string) error) error {
	directory := filepath.Dir(path)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(directory, ".credentials-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := publish(file.Name(), path); err != nil {
		return err
	}
	return syncDirectory(directory)
}

func syncDirectory(path string) error {
	if runtime.GOOS == "windows" {
		return nil // Windows cannot sync a directory.
	}
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

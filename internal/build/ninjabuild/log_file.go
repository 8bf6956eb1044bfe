package ninjabuild

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
)

// logFile is a file that grows by records, and that a nested Ninja may extend or replace. It is never synced, as in Ninja.
type logFile struct {
	files *directory
	name  string
	// isReadOnly turns writes into no-ops.
	isReadOnly bool
	// status is the version that this process has last read or written, of which the first validSize bytes are whole records.
	status    fileStatus
	validSize int
	writer    *os.File
}

// readContent returns nothing for a missing file. The caller must set validSize.
func (f *logFile) readContent() ([]byte, error) {
	f.Close()
	f.status = f.files.statFile(f.name)
	content, err := os.ReadFile(f.files.resolvePath(f.name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

// isOutdated reports whether another process has changed the file.
func (f *logFile) isOutdated() bool {
	status := f.files.statFile(f.name)
	return !f.isReadOnly && (status.inode != f.status.inode || status.size != f.status.size || status.time != f.status.time)
}

// appendRecords first removes a damaged end, and begins an empty file with header.
func (f *logFile) appendRecords(header, records []byte) (err error) {
	if f.isReadOnly || len(records) == 0 {
		return nil
	}
	if f.writer == nil {
		if err = f.files.createParent(f.name); err == nil {
			f.writer, err = os.OpenFile(f.files.resolvePath(f.name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
		}
		if err == nil && int64(f.validSize) < f.status.size {
			err = f.writer.Truncate(int64(f.validSize))
		}
		if err != nil {
			return err
		}
	}
	if f.validSize == 0 {
		records = append(bytes.Clone(header), records...)
	}
	if _, err = f.writer.Write(records); err != nil {
		// Later records may refer to these, so the file must be read again before it grows.
		f.status = fileStatus{size: -1}
		return err
	}
	f.status, f.validSize = f.files.statFile(f.name), f.validSize+len(records)
	return nil
}

// overwriteContent replaces the bytes at offset.
func (f *logFile) overwriteContent(offset int, content string) error {
	file, err := os.OpenFile(f.files.resolvePath(f.name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte(content), int64(offset))
	err = errors.Join(err, file.Close())
	f.status = f.files.statFile(f.name)
	return err
}

// replaceContent is atomic.
func (f *logFile) replaceContent(content []byte) error {
	if f.isReadOnly {
		return nil
	}
	f.Close()
	target := f.files.resolvePath(f.name)
	if err := os.WriteFile(target+".recompact", content, 0o666); err != nil {
		return err
	}
	err := os.Rename(target+".recompact", target)
	f.status, f.validSize = f.files.statFile(f.name), len(content)
	return err
}

func (f *logFile) Close() {
	if f.writer != nil {
		_ = f.writer.Close()
		f.writer = nil
	}
}

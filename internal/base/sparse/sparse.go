// Package sparse writes files whose blocks of zeros take no disk space.
package sparse

import (
	"bytes"
	"errors"
	"io"
	"os"
)

// blockSize is the allocation unit of common file systems.
const blockSize = 4 << 10

var zeroBlock [blockSize]byte

// IsZero reports whether content has only zero bytes.
func IsZero(content []byte) bool {
	for ; len(content) > blockSize; content = content[blockSize:] {
		if !bytes.Equal(content[:blockSize], zeroBlock[:]) {
			return false
		}
	}
	return bytes.Equal(content, zeroBlock[:len(content)])
}

// Writer fills an empty file, and leaves a hole for each block of zeros. After each Write the file has its full size.
type Writer struct {
	// WriteAt stores the other blocks.
	WriteAt func(file *os.File, content []byte, offset int64) (int, error)
	file    *os.File
	size    int64
}

// NewWriter returns a writer to file, which must be empty.
func NewWriter(file *os.File) *Writer { return &Writer{WriteAt: (*os.File).WriteAt, file: file} }

func (w *Writer) Write(content []byte) (int, error) {
	// dataStart is the start of the blocks that are neither written nor skipped yet.
	dataStart := 0
	writeData := func(end int) (err error) {
		if dataStart < end {
			_, err = w.WriteAt(w.file, content[dataStart:end], w.size+int64(dataStart))
		}
		return err
	}
	for start, end := 0, 0; start < len(content); start = end {
		end = min(len(content), start+blockSize-int((w.size+int64(start))%blockSize))
		if IsZero(content[start:end]) {
			if err := writeData(start); err != nil {
				return dataStart, err
			}
			dataStart = end
		}
	}
	err := writeData(len(content))
	if w.size += int64(len(content)); dataStart == len(content) {
		err = w.file.Truncate(w.size)
	}
	if err != nil {
		return 0, err
	}
	return len(content), nil
}

// CopyFile creates destinationPath, which only its owner can read, with the content of sourcePath.
func CopyFile(sourcePath, destinationPath string) error {
	return copyContent(sourcePath, destinationPath, os.O_CREATE|os.O_EXCL)
}

// OverwriteFile is CopyFile for an existing destinationPath, which keeps its inode.
func OverwriteFile(sourcePath, destinationPath string) error {
	return copyContent(sourcePath, destinationPath, os.O_TRUNC)
}

func copyContent(sourcePath, destinationPath string, flags int) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := os.OpenFile(destinationPath, os.O_WRONLY|flags, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(NewWriter(destination), source)
	return errors.Join(err, destination.Close())
}

// LinkOrCopyFile is CopyFile, but makes a hard link where it can.
func LinkOrCopyFile(sourcePath, destinationPath string) error {
	if os.Link(sourcePath, destinationPath) == nil {
		return nil
	}
	return CopyFile(sourcePath, destinationPath)
}

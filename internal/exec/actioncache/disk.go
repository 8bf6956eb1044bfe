package actioncache

import (
	"container/list"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"allstop/internal/base/durablefile"
)

const (
	// formatVersion names the directory of all files, and is part of every key. It must change with the meaning of
	// a key or of a dependency's state.
	formatVersion = "v6"
	// blockSize is what a file takes in addition to its content, at most.
	blockSize = 4 << 10
)

// disk is a directory of bounded size, from which the least recently used files are evicted.
type disk struct {
	directory string
	capacity  int64

	// mutex also covers the creation and removal of files, so that the directory agrees with the index.
	mutex sync.Mutex
	// order holds a diskFile for each file, the most recently used one first.
	order    list.List
	elements map[string]*list.Element
	size     int64
}

type diskFile struct {
	name string
	size int64
}

// openDisk removes the files of other format versions. The others count as used when they were written.
func openDisk(parent string, capacity int64) (*disk, error) {
	d := &disk{directory: filepath.Join(parent, formatVersion), capacity: capacity, elements: map[string]*list.Element{}}
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return nil, err
	}
	durablefile.SpreadSubdirectories(parent)
	if err := os.MkdirAll(d.directory, 0o700); err != nil {
		return nil, err
	}
	versions, err := os.ReadDir(parent)
	for _, version := range versions {
		if version.Name() != formatVersion {
			err = errors.Join(err, os.RemoveAll(filepath.Join(parent, version.Name())))
		}
	}
	entries, listErr := os.ReadDir(d.directory)
	if err = errors.Join(err, listErr); err != nil {
		return nil, err
	}
	files := make([]fs.FileInfo, len(entries))
	for index, entry := range entries {
		if files[index], err = entry.Info(); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	for _, file := range files {
		d.indexFileLocked(file.Name(), file.Size())
	}
	return d, nil
}

// useFile returns the path of the file name, or "" if there is none.
func (d *disk) useFile(name string) string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	element := d.elements[name]
	if element == nil {
		return ""
	}
	d.order.MoveToFront(element)
	return filepath.Join(d.directory, name)
}

// replaceFile calls create with a path that does not exist, for a file of size bytes.
func (d *disk) replaceFile(name string, size int64, create func(path string) error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if element := d.elements[name]; element != nil {
		d.removeFileLocked(element)
	}
	path := filepath.Join(d.directory, name)
	if err := create(path); err != nil {
		_ = os.Remove(path) // It exists only if a write has failed.
		return err
	}
	d.indexFileLocked(name, size)
	return nil
}

func (d *disk) indexFileLocked(name string, size int64) {
	file := diskFile{name, size + blockSize}
	d.elements[name] = d.order.PushFront(file)
	d.size += file.size
	storedBytes.Add(float64(file.size))
	d.evictFilesLocked(d.capacity)
}

func (d *disk) evictFilesLocked(targetSize int64) {
	for d.size > targetSize {
		evictedBytes.Add(float64(d.removeFileLocked(d.order.Back())))
	}
}

func (d *disk) removeFileLocked(element *list.Element) (size int64) {
	file := d.order.Remove(element).(diskFile)
	delete(d.elements, file.name)
	d.size -= file.size
	storedBytes.Sub(float64(file.size))
	if err := os.Remove(filepath.Join(d.directory, file.name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot remove a file of the action cache", "error", err)
	}
	return file.size
}

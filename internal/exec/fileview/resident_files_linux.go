package fileview

import (
	"encoding/binary"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"allstop/internal/base/filestamp"
)

const (
	// minResidentSize is the size below which reading a file costs no more than proving that it is resident.
	minResidentSize = 128 << 10
	// These limits bound the mappings, their page tables, and the disk space of removed files that they keep.
	maxResidentCount, maxResidentSize = 1024, 2 << 30
)

// residentFiles verifies a large file without reading it again. A file's content changes only by a write, which changes
// its stamp, or when the kernel reads a page from a faulty disk, which it does only after it has evicted that page.
//
// Invariant: each file is mapped before it is read, and nothing ever touches the mapping. An eviction therefore leaves
// a page absent from the page table for good. The zero value is ready for concurrent use.
type residentFiles struct {
	mutex sync.RWMutex
	// byInode has the files that have matched their checksums. A mapping keeps the number of its inode from being reused.
	byInode   map[inodeKey]residentFile
	totalSize int64
}

type inodeKey struct{ device, inode uint64 }

type residentFile struct {
	stamp    filestamp.Stamp
	checksum uint32
	mapping  []byte
}

// matchesChecksum reports whether the file at path, which should have size bytes, has checksum.
func (r *residentFiles) matchesChecksum(path string, size int64, checksum uint32) bool {
	if size >= minResidentSize && r.isResident(filestamp.ReadStamp(path), checksum) {
		return true
	}
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	// Unlike os.Open, this makes no attempt to register the file with the poller.
	file, verified := os.NewFile(uintptr(descriptor), path), residentFile{checksum: checksum}
	defer file.Close()
	if minResidentSize <= size && size <= maxResidentSize {
		if info, err := file.Stat(); err == nil && !filestamp.NewStamp(info).IsRacy() {
			verified.stamp = filestamp.NewStamp(info)
			// After an error, the file is read again next time.
			verified.mapping, _ = unix.Mmap(descriptor, 0, int(size), unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE)
		}
	}
	actual, err := readChecksum(file)
	isIntact := err == nil && actual == checksum
	if isIntact && verified.mapping != nil {
		r.addFile(verified)
	} else {
		verified.unmap()
	}
	return isIntact
}

func (f residentFile) unmap() {
	if f.mapping != nil {
		_ = unix.Munmap(f.mapping) // The range is valid.
	}
}

func (r *residentFiles) isResident(stamp filestamp.Stamp, checksum uint32) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	file, isKnown := r.byInode[inodeKey{stamp.Device, stamp.Inode}]
	return isKnown && file.stamp == stamp && file.checksum == checksum && hasAllPages(file.mapping)
}

const pageEntrySize = 8

var pageEntryBuffers = sync.Pool{New: func() any { return new([4096 * pageEntrySize]byte) }}

// hasAllPages reports whether the page table of this process has each page of mapping.
func hasAllPages(mapping []byte) bool {
	table, err := unix.Open("/proc/self/pagemap", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(table)
	if hasAll, err := scanPages(table, mapping); err == nil {
		return hasAll
	}
	return readPageEntries(table, mapping)
}

// scanPages is hasAllPages for Linux 6.7, where it takes a tenth of the time of readPageEntries. table is the open pagemap.
func scanPages(table int, mapping []byte) (hasAll bool, err error) {
	const scanRequest, presentCategory = 0xc0606610, 1 << 3 // PAGEMAP_SCAN, PAGE_IS_PRESENT
	start := uint64(uintptr(unsafe.Pointer(&mapping[0])))
	// This is struct pm_scan_arg, for the first range of absent pages.
	request := struct {
		size, _, start, end, _                          uint64
		ranges                                          *[3]uint64
		rangeCount, _, invertedMask, requiredMask, _, _ uint64
	}{start: start, end: start + uint64(len(mapping)), ranges: new([3]uint64), rangeCount: 1, invertedMask: presentCategory, requiredMask: presentCategory}
	request.size = uint64(unsafe.Sizeof(request))
	absentCount, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(table), scanRequest, uintptr(unsafe.Pointer(&request)))
	if errno != 0 {
		return false, errno
	}
	return absentCount == 0, nil
}

func readPageEntries(table int, mapping []byte) (hasAll bool) {
	const presentBit = 1 << 63
	buffer := pageEntryBuffers.Get().(*[4096 * pageEntrySize]byte)
	defer pageEntryBuffers.Put(buffer)
	pageSize := int64(os.Getpagesize())
	offset := int64(uintptr(unsafe.Pointer(&mapping[0]))) / pageSize * pageEntrySize
	for end := offset + (int64(len(mapping))+pageSize-1)/pageSize*pageEntrySize; offset < end; offset += int64(len(buffer)) {
		entries := buffer[:min(end-offset, int64(len(buffer)))]
		if size, _ := unix.Pread(table, entries, offset); size != len(entries) {
			return false
		}
		for ; len(entries) > 0; entries = entries[pageEntrySize:] {
			if binary.NativeEndian.Uint64(entries)&presentBit == 0 {
				return false
			}
		}
	}
	return true
}

func (r *residentFiles) addFile(file residentFile) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byInode == nil || len(r.byInode) == maxResidentCount || r.totalSize+int64(len(file.mapping)) > maxResidentSize {
		r.unmapFilesLocked()
	}
	key := inodeKey{file.stamp.Device, file.stamp.Inode}
	replaced := r.byInode[key]
	replaced.unmap()
	r.byInode[key], r.totalSize = file, r.totalSize+int64(len(file.mapping)-len(replaced.mapping))
}

// unmapFiles lets the kernel free the files that have been removed.
func (r *residentFiles) unmapFiles() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unmapFilesLocked()
}

func (r *residentFiles) unmapFilesLocked() {
	for _, file := range r.byInode {
		file.unmap()
	}
	r.byInode, r.totalSize = map[inodeKey]residentFile{}, 0
}

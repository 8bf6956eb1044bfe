// Package filestamp detects changes of a file from the result of stat, and caches what derives from its content until then.
package filestamp

import (
	"io/fs"
	"time"
)

// A file that has changed within the resolution of its timestamps may change again and keep its stamp.
const (
	// FineResolution exceeds one tick of the kernel's clock.
	FineResolution = 20 * time.Millisecond
	// CoarseResolution is that of a file system whose timestamps have no fraction of a second.
	CoarseResolution = 2 * time.Second
)

// The file types of st_mode.
const (
	TypeMask      = 0o170000
	TypeDirectory = 0o040000
	TypeRegular   = 0o100000
	TypeLink      = 0o120000
)

// Stamp is the part of a file's status that changes with its content. It is zero for an absent file.
// Entries of the action cache contain printed stamps, so the order of the fields is fixed.
type Stamp struct {
	Device, Inode uint64
	// Mode is st_mode.
	Mode                        uint32
	Size, ModifiedNs, ChangedNs int64
}

// Exists reports whether the stamp is that of a file of any type.
func (s Stamp) Exists() bool { return s.Mode != 0 }

// IsDirectory reports whether the file is a directory.
func (s Stamp) IsDirectory() bool { return s.Mode&TypeMask == TypeDirectory }

// IsRegular reports whether the file is a regular file.
func (s Stamp) IsRegular() bool { return s.Mode&TypeMask == TypeRegular }

// IsLink reports whether the file is a symbolic link.
func (s Stamp) IsLink() bool { return s.Mode&TypeMask == TypeLink }

// GetType returns the type bits of fs.FileMode, with fs.ModeIrregular for a device, socket or FIFO.
func (s Stamp) GetType() fs.FileMode {
	switch s.Mode & TypeMask {
	case TypeRegular:
		return 0
	case TypeDirectory:
		return fs.ModeDir
	case TypeLink:
		return fs.ModeSymlink
	}
	return fs.ModeIrregular
}

// GetChangeTime returns a time that also advances if the file is renamed, or gets an old modification time.
func (s Stamp) GetChangeTime() time.Time { return time.Unix(0, s.ChangedNs) }

// IsUnique reports whether the kernel's clock has set ChangedNs. A file system image, such as SquashFS, stores that time in whole seconds,
// so a file of another image may have the same stamp. What derives from such a file must not outlive a build.
func (s Stamp) IsUnique() bool { return s.ChangedNs%int64(time.Second) != 0 }

// IsRacy reports whether the file may still change without a change of its stamp.
// Call it after reading the stamp and before reading the content.
func (s Stamp) IsRacy() bool {
	resolution := FineResolution
	if s.ChangedNs%int64(time.Millisecond) == 0 {
		resolution = CoarseResolution
	}
	return time.Since(s.GetChangeTime()) < resolution
}

//go:build !linux

package filestamp

import (
	"errors"
	"io/fs"
	"os"
)

// Only Linux machines run commands on a pool, so these functions exist only for the client to compile.

// ReadStamp returns the zero Stamp.
func ReadStamp(string) Stamp { return Stamp{} }

// NewStamp returns a stamp that has only the modification time, as ChangedNs.
func NewStamp(info fs.FileInfo) Stamp { return Stamp{ChangedNs: info.ModTime().UnixNano()} }

// CountLinks returns 1.
func CountLinks(fs.FileInfo) int { return 1 }

// OpenFile returns errors.ErrUnsupported.
func OpenFile(string) (*os.File, error) { return nil, errors.ErrUnsupported }

// SetModificationTime returns errors.ErrUnsupported.
func SetModificationTime(string, int64) error { return errors.ErrUnsupported }

// HasOwnAttributes returns false.
func HasOwnAttributes(string) bool { return false }

// HasReliableTimes returns false.
func HasReliableTimes(string) bool { return false }

func exposeMappedWrites(*os.File) bool { return false }

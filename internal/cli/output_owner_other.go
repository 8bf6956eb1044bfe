//go:build !unix

package cli

import (
	"io"
	"io/fs"
)

// copyOwner does nothing on this system.
func copyOwner(io.Writer, fs.FileInfo) error { return nil }

//go:build !linux

package fileview

import (
	"errors"
	"os"
)

// Nodes run on Linux only, so nothing calls these functions.

func createEmptyFile(string) error           { return errors.ErrUnsupported }
func hasOpaqueAttribute(*os.File) bool       { return false }
func formatExtendedAttributes(string) string { return "" }

type residentFiles struct{}

func (*residentFiles) matchesChecksum(string, int64, uint32) bool { return false }
func (*residentFiles) unmapFiles()                                {}

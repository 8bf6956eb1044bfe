package fileview

import (
	"fmt"
	"io/fs"
	"os"

	"allstop/internal/base/filetree"
	"allstop/internal/exec/intercept"
)

// checkRootPermissions returns an error if the test of a root user runs under another account, and a call of its thread tid with
// effect on e, which may be nil, may need CAP_DAC_OVERRIDE. The command owns all files, so only the owner's permissions count.
func (s *Session) checkRootPermissions(tid int, e *entry, effect intercept.Effect) error {
	// A test that has used the network cannot be repeated.
	if options := s.getTestOptions(); options == nil || options.DropsCapabilities || e == nil || s.usedNetwork {
		return nil
	}
	var required, requiredOfParent fs.FileMode
	if effect&intercept.Relinks == 0 {
		// No effect distinguishes access(2) with R_OK from stat(2).
		required = 0o400
		if effect&(intercept.Writes|intercept.ChecksWriteAccess) != 0 {
			required |= 0o200
		}
	}
	if effect&(intercept.Writes|intercept.Creates|intercept.Relinks) != 0 {
		requiredOfParent = 0o200
	}
	for ; e != s.top; e, required, requiredOfParent = e.parent, requiredOfParent, 0 {
		mode, exists := readEntryMode(tid, e)
		if mode.IsDir() {
			// The rename of a directory writes its entry "..".
			required |= 0o100 | requiredOfParent
		}
		if exists && mode&required != required {
			if uid, _ := s.getAccountIDs(); uid != 0 {
				return fmt.Errorf("it uses %q, whose mode %#o restricts the account of a node but not root", e.path, mode.Perm())
			}
		}
	}
	return nil
}

// readEntryMode returns the mode that thread tid finds at e. exists is false unless that is a file or directory of the user or in TMPDIR.
func readEntryMode(tid int, e *entry) (mode fs.FileMode, exists bool) {
	switch {
	case e.zone != zoneProvided && !filetree.IsWithin(e.path, temporaryPath):
		return 0, false
	case e.zone != zoneProvided || e.isRelinked || e.isWritten:
		info, err := os.Lstat(getSandboxPath(tid, e.path))
		if err != nil {
			return 0, false
		}
		return info.Mode(), info.IsDir() || info.Mode().IsRegular()
	case e.isDirectory:
		return fs.ModeDir | getPermissions(e.fact), true
	case isRegular(e.fact):
		return getPermissions(e.fact), true
	}
	return 0, false
}

package fileview

import (
	"io/fs"
	"path"

	"allstop/internal/base/pb"
	"allstop/internal/exec/userfilecache"
)

// A --remote program sees the setuid, setgid and sticky bits of the user's directories. A change cannot carry them,
// so the program runs on its client if it leaves other bits than the installation of its changes would.

// HasRemoteProgram reports whether the command of u, which may be nil, is a Ninja edge with a --remote program.
func (u *UserFiles) HasRemoteProgram() bool {
	return u != nil && !u.Hints.IsRelocatable && !u.Hints.IsTest && !u.Hints.IsAction
}

// predictModeBits returns the bits that the directory at the absolute path name has once the client has installed the command's changes.
func (s *Session) predictModeBits(name string) uint32 {
	if name == "/" {
		return 0
	}
	var previous *pb.FileFact
	if e := s.findEntry(name); e != nil {
		previous = e.fact
	}
	return userfilecache.PredictDirectoryModeBits(previous, s.predictModeBits(path.Dir(name)))
}

// convertModeBits converts the setuid, setgid and sticky bits of st_mode.
func convertModeBits(bits uint32) (mode fs.FileMode) {
	for index, flag := range [...]fs.FileMode{fs.ModeSticky, fs.ModeSetgid, fs.ModeSetuid} {
		if bits&(0o1000<<index) != 0 {
			mode |= flag
		}
	}
	return mode
}

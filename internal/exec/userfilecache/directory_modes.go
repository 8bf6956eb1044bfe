package userfilecache

import "allstop/internal/base/pb"

// PredictDirectoryModeBits returns pb.FileFact.DirectoryModeBits for a directory among a command's changes, once the client has installed it.
// previous, which may be nil, is what was at its path, and parentBits are those of its parent. Only the setgid bit is inherited.
func PredictDirectoryModeBits(previous *pb.FileFact, parentBits uint32) uint32 {
	if previous.GetKind() == pb.FileKind_FILE_KIND_DIRECTORY {
		return previous.DirectoryModeBits
	}
	return parentBits & 0o2000
}

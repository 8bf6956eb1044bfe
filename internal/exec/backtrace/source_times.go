package backtrace

import "allstop/internal/base/pb"

// CanBeSource reports whether the module of frame can have been compiled from a file with the modification time modifiedNs.
func CanBeSource(frame *pb.NativeFrame, modifiedNs int64) bool {
	return frame.ModuleModifiedNs == 0 || modifiedNs <= frame.ModuleModifiedNs
}

package supervisor

import (
	"cmp"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A volume is a tmpfs that holds all the files of one command. Its limits cannot be reached, so no write to it fails
// for lack of space. The supervisor instead kills a command that outgrows its VolumeLimits.
//
// A mount belongs to one mount namespace, and only a detached mount can enter another. The agent therefore always holds
// one detached mount of the volume: the supervisor that attaches it returns a new one.

// volumeInodeSize is what each file of a volume counts for in addition to its content.
const volumeInodeSize = 4 << 10

// VolumeCapacity is the size that statfs reports for a volume, and for an overlay whose changes go to one.
const VolumeCapacity = 1 << 50

// createVolume returns the detached mount of a new volume.
func createVolume() (*os.File, error) {
	context, err := unix.Fsopen("tmpfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("fsopen", err)
	}
	defer unix.Close(context)
	// Without any limit, statfs would report no usage.
	err = cmp.Or(unix.FsconfigSetString(context, "size", strconv.FormatInt(VolumeCapacity, 10)), unix.FsconfigSetString(context, "nr_inodes", "2g"),
		unix.FsconfigSetString(context, "mode", "700"), unix.FsconfigCreate(context))
	if err != nil {
		return nil, os.NewSyscallError("fsconfig", err)
	}
	mount, err := unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV)
	if err != nil {
		return nil, os.NewSyscallError("fsmount", err)
	}
	return os.NewFile(uintptr(mount), "volume"), nil
}

func (h *helper) sendNewVolume() {
	mount, err := createVolume()
	if err != nil {
		h.sendReply(newErrorReply(err))
		return
	}
	defer mount.Close()
	h.sendReply(Reply{HasVolume: true}, mount)
}

// attachVolume runs on the launcher thread. It mounts j.volume at SandboxPath, where the command's
// directory will cover it, and makes the paths of j.request refer to that mount.
func (j *job) attachVolume() error {
	if err := unix.MoveMount(int(j.volume.Fd()), "", unix.AT_FDCWD, SandboxPath, unix.MOVE_MOUNT_F_EMPTY_PATH); err != nil {
		return os.NewSyscallError("move_mount", err)
	}
	mount, err := unix.OpenTree(unix.AT_FDCWD, SandboxPath, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("open_tree", err)
	}
	j.detachedVolume = os.NewFile(uintptr(mount), "volume")
	j.request.RelocateVolume(SandboxPath)
	return nil
}

// sendPreparationReply adds j.detachedVolume to reply, also if that has an error.
func (j *job) sendPreparationReply(reply Reply, files ...*os.File) {
	if reply.HasVolume = j.detachedVolume != nil; reply.HasVolume {
		defer j.detachedVolume.Close()
		files = append(files, j.detachedVolume)
	}
	j.sendReply(reply, files...)
}

// RelocateVolume replaces the prefix r.VolumePath of the paths in r with directory, and clears r.VolumePath.
func (r *PrepareRequest) RelocateVolume(directory string) {
	relocatePath := func(path string) string {
		if rest, found := strings.CutPrefix(path, r.VolumePath+"/"); found {
			return directory + "/" + rest
		}
		return path
	}
	r.Directory = Directory(relocatePath(string(r.Directory)))
	if r.Session != nil {
		r.Session.Directory = Directory(relocatePath(string(r.Session.Directory)))
	}
	if overlay := r.Overlay; overlay != nil {
		overlay.UpperDirectory, overlay.WorkDirectory = relocatePath(overlay.UpperDirectory), relocatePath(overlay.WorkDirectory)
		for index, path := range overlay.LowerDirectories {
			overlay.LowerDirectories[index] = relocatePath(path)
		}
	}
	r.VolumePath = ""
}

// hasOutgrownVolume follows a sample of j.memory that is within its limit.
func (j *job) hasOutgrownVolume() bool {
	var status unix.Statfs_t
	if j.volume == nil || j.request.Session != nil || unix.Fstatfs(int(j.volume.Fd()), &status) != nil {
		return false
	}
	limits := j.request.VolumeLimits
	size := int64(status.Blocks-status.Bfree)*status.Bsize + int64(status.Files-status.Ffree)*volumeInodeSize
	// The sample may be only an upper bound.
	for _, isProportional := range []bool{false, true} {
		if size+j.memory.usage > limits.TotalSize {
			j.memory.usage = j.memory.measureUsage(isProportional)
		}
	}
	j.memory.volumeMargin = min(limits.FileSize, limits.TotalSize-j.memory.usage) - size
	return j.memory.volumeMargin < 0 && size > minVolumeSize
}

// minVolumeSize is what a volume may always hold, so that a command near its memory limit is not repeated for a few files.
const minVolumeSize = 1 << 20

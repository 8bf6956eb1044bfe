//go:build amd64 || arm64

package intercept

import (
	"maps"

	"golang.org/x/sys/unix"
)

// lastKnownCall is the newest system call that callTable accounts for. Calls
// with higher numbers fail with ENOSYS, as under Linux 6.10, and those of a test are reported.
const lastKnownCall = unix.SYS_MSEAL

// multiplexedSocketCall is the key of socketcall in callTable. No native call has this number.
const multiplexedSocketCall = lastKnownCall + 1

// multiplexedSocketCalls maps the first argument of socketcall to a native call.
var multiplexedSocketCalls = map[uint32]uint32{1: unix.SYS_SOCKET, 2: unix.SYS_BIND, 3: unix.SYS_CONNECT, 8: unix.SYS_SOCKETPAIR}

// noArgument is the index of an argument that a call does not have.
const noArgument = -1

// pathArgument locates a path among the arguments of a call.
type pathArgument struct {
	directoryIndex, pathIndex int
	effect                    Effect
	// adjustEffect, unless nil, applies the argument at flagsIndex to effect.
	adjustEffect func(effect Effect, flags uint64) Effect
	flagsIndex   int
	// hasAccessMode is set if the argument after the path is the mode of access(2).
	hasAccessMode bool
}

// callKind says how a call is handled.
type callKind int

const (
	kindPaths callKind = iota
	kindOpen
	kindChangeDirectory
	kindSocket
	kindSocketAddress
	// kindMultiplexedSocket is socketcall, whose arguments are the kind of socket call and the address of that call's arguments.
	kindMultiplexedSocket
	kindTrace
	// kindMount is a call that changes how paths resolve.
	kindMount
	// kindOwner is a call that sets the owner and group of a file.
	kindOwner
	// kindSharedObject is a call whose first argument is the key or name of an IPC object.
	kindSharedObject
	// kindQuota is a call for Config.HandleQuotaUse.
	kindQuota
	// kindRefusable is a call for Config.HandleRefusableCall.
	kindRefusable
	// kindSignal is kindRefusable if the call sends a real-time signal. The kernel never refuses another.
	kindSignal
	// kindRefused fails with ENOSYS, after which programs use older calls.
	kindRefused
)

type callDescription struct {
	kind  callKind
	paths []pathArgument
}

func describePaths(paths ...pathArgument) callDescription { return callDescription{paths: paths} }

func newPath(pathIndex int, effect Effect) pathArgument {
	return pathArgument{directoryIndex: noArgument, pathIndex: pathIndex, effect: effect}
}

func newPathAt(directoryIndex int, effect Effect) pathArgument {
	return pathArgument{directoryIndex: directoryIndex, pathIndex: directoryIndex + 1, effect: effect}
}

func (p pathArgument) addFlags(flagsIndex int, adjustEffect func(Effect, uint64) Effect) pathArgument {
	p.flagsIndex, p.adjustEffect = flagsIndex, adjustEffect
	return p
}

func (p pathArgument) addAccessMode() pathArgument {
	p.hasAccessMode = true
	return p
}

func applyNoFollowFlag(effect Effect, flags uint64) Effect {
	if flags&unix.AT_SYMLINK_NOFOLLOW == 0 {
		effect |= FollowsLink
	}
	return effect
}

func applyOpenFlags(effect Effect, flags uint64) Effect {
	if flags&unix.O_NOFOLLOW == 0 {
		effect |= FollowsLink
	}
	if flags&(unix.O_PATH|unix.O_TRUNC) == 0 {
		effect |= Reads
	}
	if flags&(unix.O_ACCMODE|unix.O_TRUNC|unix.O_CREAT) != 0 {
		effect |= Writes
	}
	if flags&(unix.O_ACCMODE|unix.O_APPEND|unix.O_TRUNC) == unix.O_WRONLY|unix.O_APPEND {
		effect |= Appends
	}
	return effect
}

// A file whose name or attributes change becomes an output with the same content, so these effects include Reads.
const (
	modifiesAttributes = Reads | Writes
	removesName        = Lists | Relinks
	movesName          = Reads | Lists | Relinks
	executesFile       = Reads | Executes
)

// newDescriptor describes a first argument that is an open descriptor.
func newDescriptor(effect Effect) pathArgument {
	return pathArgument{directoryIndex: 0, pathIndex: noArgument, effect: effect}
}

var listedDescriptor = newDescriptor(Lists)

// callTable maps the number of each intercepted call to its description.
var callTable = func() map[uint32]callDescription {
	table := map[uint32]callDescription{
		unix.SYS_OPENAT:            {kindOpen, []pathArgument{newPathAt(0, 0).addFlags(2, applyOpenFlags)}},
		unix.SYS_NEWFSTATAT:        describePaths(newPathAt(0, 0).addFlags(3, applyNoFollowFlag)),
		unix.SYS_STATX:             describePaths(newPathAt(0, 0).addFlags(2, applyNoFollowFlag)),
		unix.SYS_FACCESSAT:         describePaths(newPathAt(0, FollowsLink).addAccessMode()),
		unix.SYS_FACCESSAT2:        describePaths(newPathAt(0, 0).addFlags(3, applyNoFollowFlag).addAccessMode()),
		unix.SYS_READLINKAT:        describePaths(newPathAt(0, 0)),
		unix.SYS_GETDENTS64:        describePaths(listedDescriptor),
		unix.SYS_EXECVE:            describePaths(newPath(0, executesFile|FollowsLink)),
		unix.SYS_EXECVEAT:          describePaths(newPathAt(0, executesFile|FollowsLink)),
		unix.SYS_MKDIRAT:           describePaths(newPathAt(0, Creates)),
		unix.SYS_MKNODAT:           describePaths(newPathAt(0, Creates)),
		unix.SYS_SYMLINKAT:         describePaths(newPathAt(1, Creates)),
		unix.SYS_LINKAT:            describePaths(newPathAt(0, Reads|FollowsLink|AddsHardLink), newPathAt(2, Creates|AddsHardLink)),
		unix.SYS_UNLINKAT:          describePaths(newPathAt(0, removesName)),
		unix.SYS_RENAMEAT:          describePaths(newPathAt(0, movesName), newPathAt(2, removesName)),
		unix.SYS_RENAMEAT2:         describePaths(newPathAt(0, movesName), newPathAt(2, removesName).addFlags(4, applyExchangeFlag)),
		unix.SYS_TRUNCATE:          describePaths(newPath(0, modifiesAttributes|FollowsLink)),
		unix.SYS_FCHMODAT:          describePaths(newPathAt(0, modifiesAttributes|FollowsLink)),
		unix.SYS_FCHMODAT2:         describePaths(newPathAt(0, modifiesAttributes).addFlags(3, applyNoFollowFlag)),
		unix.SYS_FCHOWNAT:          {kindOwner, []pathArgument{newPathAt(0, modifiesAttributes|SetsOwner).addFlags(4, applyNoFollowFlag)}},
		unix.SYS_FCHOWN:            {kindOwner, []pathArgument{newDescriptor(modifiesAttributes | SetsOwner)}},
		unix.SYS_FCHMOD:            describePaths(newDescriptor(modifiesAttributes)),
		unix.SYS_FSETXATTR:         describePaths(newDescriptor(modifiesAttributes | SetsMetadata)),
		unix.SYS_FREMOVEXATTR:      describePaths(newDescriptor(modifiesAttributes | SetsMetadata)),
		unix.SYS_SHMGET:            {kind: kindSharedObject},
		unix.SYS_SEMGET:            {kind: kindSharedObject},
		unix.SYS_MSGGET:            {kind: kindSharedObject},
		unix.SYS_MQ_OPEN:           {kind: kindSharedObject},
		unix.SYS_UTIMENSAT:         describePaths(newPathAt(0, modifiesAttributes|SetsMetadata).addFlags(3, applyNoFollowFlag)),
		unix.SYS_SETXATTR:          describePaths(newPath(0, modifiesAttributes|SetsMetadata|FollowsLink)),
		unix.SYS_LSETXATTR:         describePaths(newPath(0, modifiesAttributes|SetsMetadata)),
		unix.SYS_REMOVEXATTR:       describePaths(newPath(0, modifiesAttributes|SetsMetadata|FollowsLink)),
		unix.SYS_LREMOVEXATTR:      describePaths(newPath(0, modifiesAttributes|SetsMetadata)),
		unix.SYS_GETXATTR:          describePaths(newPath(0, FollowsLink)),
		unix.SYS_LGETXATTR:         describePaths(newPath(0, 0)),
		unix.SYS_LISTXATTR:         describePaths(newPath(0, FollowsLink)),
		unix.SYS_LLISTXATTR:        describePaths(newPath(0, 0)),
		unix.SYS_STATFS:            describePaths(newPath(0, FollowsLink)),
		unix.SYS_INOTIFY_ADD_WATCH: describePaths(newPath(1, FollowsLink)),
		unix.SYS_NAME_TO_HANDLE_AT: describePaths(newPathAt(0, FollowsLink)),
		unix.SYS_CHDIR:             {kindChangeDirectory, []pathArgument{newPath(0, FollowsLink)}},
		unix.SYS_FCHDIR:            {kindChangeDirectory, []pathArgument{{directoryIndex: 0, pathIndex: noArgument}}},
		unix.SYS_SOCKET:            {kind: kindSocket},
		unix.SYS_SOCKETPAIR:        {kind: kindSocket},
		unix.SYS_BIND:              {kind: kindSocketAddress},
		unix.SYS_CONNECT:           {kind: kindSocketAddress},
		multiplexedSocketCall:      {kind: kindMultiplexedSocket},
		unix.SYS_INOTIFY_INIT1:     {kind: kindQuota},
		unix.SYS_ADD_KEY:           {kind: kindRefusable},
		unix.SYS_REQUEST_KEY:       {kind: kindRefusable},
		unix.SYS_KEYCTL:            {kind: kindRefusable},
		unix.SYS_TIMER_CREATE:      {kind: kindRefusable},
		unix.SYS_KILL:              {kind: kindSignal},
		unix.SYS_TKILL:             {kind: kindSignal},
		unix.SYS_TGKILL:            {kind: kindSignal},
		unix.SYS_RT_SIGQUEUEINFO:   {kind: kindSignal},
		unix.SYS_RT_TGSIGQUEUEINFO: {kind: kindSignal},
		unix.SYS_PIDFD_SEND_SIGNAL: {kind: kindSignal},
		unix.SYS_PTRACE:            {kind: kindTrace},
		unix.SYS_CHROOT:            {kind: kindMount},
		unix.SYS_MOUNT:             {kind: kindMount},
		unix.SYS_MOVE_MOUNT:        {kind: kindMount},
		unix.SYS_OPEN_TREE:         {kind: kindMount},
		unix.SYS_PIVOT_ROOT:        {kind: kindMount},
		unix.SYS_IO_SETUP:          {kind: kindRefused},
		unix.SYS_IO_URING_SETUP:    {kind: kindRefused},
		unix.SYS_OPENAT2:           {kind: kindRefused},
	}
	maps.Copy(table, legacyCalls)
	return table
}()

// firstRealTimeSignal is the kernel's SIGRTMIN.
const firstRealTimeSignal = 32

// getSignalIndex returns the index of the signal among the arguments of a call of kindSignal.
func getSignalIndex(number uint32) uint32 {
	if number == unix.SYS_TGKILL || number == unix.SYS_RT_TGSIGQUEUEINFO {
		return 2
	}
	return 1
}

// isRefusable reports whether c is for Config.HandleRefusableCall.
func (c *call) isRefusable() bool {
	kind := callTable[c.number].kind
	return kind == kindRefusable || kind == kindSignal && uint32(c.arguments[getSignalIndex(c.number)]) >= firstRealTimeSignal
}

func applyExchangeFlag(effect Effect, flags uint64) Effect {
	if flags&unix.RENAME_EXCHANGE != 0 {
		effect |= movesName
	}
	return effect
}

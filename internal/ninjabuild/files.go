package ninjabuild

import (
	"bytes"
	"crypto/sha256"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"allstop/internal/ninja"
	"allstop/internal/pb"
	"allstop/internal/workspace"
)

const (
	kindMissing    = pb.NinjaFileKind_NINJA_FILE_KIND_UNSPECIFIED
	kindRegular    = pb.NinjaFileKind_NINJA_FILE_KIND_REGULAR
	kindExecutable = pb.NinjaFileKind_NINJA_FILE_KIND_EXECUTABLE
	kindLink       = pb.NinjaFileKind_NINJA_FILE_KIND_LINK
	kindDirectory  = pb.NinjaFileKind_NINJA_FILE_KIND_DIRECTORY
	kindOther      = pb.NinjaFileKind_NINJA_FILE_KIND_OTHER

	// A write this soon after another may leave the times of a file as they are. The second is for file systems that store whole seconds.
	timeResolution       = 20 * time.Millisecond
	coarseTimeResolution = 2 * time.Second
)

// forEachIndex calls process on all processors.
func forEachIndex(count int, process func(index int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), count) {
		workers.Go(func() {
			for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
				process(index)
			}
		})
	}
	workers.Wait()
}

func isListing(file *pb.NinjaFile) bool { return strings.HasSuffix(file.Path, "/") && file.Path != "/" }

func isRegular(file *pb.NinjaFile) bool {
	return file.GetKind() == kindRegular || file.GetKind() == kindExecutable
}

// classifyFile accepts nil for a missing file.
func classifyFile(info fs.FileInfo) pb.NinjaFileKind {
	switch {
	case info == nil:
		return kindMissing
	case info.IsDir():
		return kindDirectory
	case info.Mode()&fs.ModeSymlink != 0:
		return kindLink
	case !info.Mode().IsRegular():
		return kindOther
	case info.Mode()&0o100 != 0:
		return kindExecutable
	}
	return kindRegular
}

func computeSignature(info fs.FileInfo) uint64 {
	signature := uint64(1)
	if info != nil {
		changeTime, inode := getInodeStatus(info)
		for _, field := range [...]uint64{uint64(info.Mode()), uint64(info.Size()), uint64(info.ModTime().UnixNano()), uint64(changeTime.UnixNano()), inode} {
			signature = (signature ^ signature>>32 ^ field) * 0x9e3779b97f4a7c15
		}
	}
	return signature
}

// hasChangedSince reports whether a write after moment could have left info as it is, or has produced it.
func hasChangedSince(info fs.FileInfo, moment time.Time) bool {
	if info == nil {
		return false
	}
	changeTime, _ := getInodeStatus(info)
	return moment.Sub(changeTime) < timeResolution || changeTime.Nanosecond() == 0 && moment.Sub(changeTime) < coarseTimeResolution
}

// examineFiles brings files up to date, and returns the result of lstat for each, or nil. It reads a file only
// if that result has changed, and then only if needsContent is set or the file has been read before.
func (s *state) examineFiles(files []*pb.NinjaFile, needsContent bool) []fs.FileInfo {
	infos, now := make([]fs.FileInfo, len(files)), time.Now()
	var isModified atomic.Bool
	forEachIndex(len(files), func(index int) {
		file := files[index]
		info, _ := os.Lstat(strings.TrimSuffix(file.Path, interfaceSuffix)) // A path that cannot be examined counts as missing.
		infos[index] = info
		if computeSignature(info) == file.Signature && (!needsContent || !isRegular(file) || len(file.Content) > 0) {
			return
		}
		isModified.Store(true)
		kind := classifyFile(info)
		content, err := s.readContent(file, kind, needsContent || len(file.Content) > 0 || hasChangedSince(info, now))
		if err != nil {
			kind, content = kindOther, nil
		}
		if s.updateFile(file, info, kind, content) {
			file.EditGeneration = file.Generation
		}
		if hasChangedSince(info, now) {
			file.Signature = 0
		}
	})
	s.isModified = s.isModified || isModified.Load()
	return infos
}

func (s *state) updateFile(file *pb.NinjaFile, info fs.FileInfo, kind pb.NinjaFileKind, content []byte) (isChanged bool) {
	signature := computeSignature(info)
	isChanged = signature != file.Signature && (kind != file.Kind || !bytes.Equal(content, file.Content) || isRegular(file) && len(content) == 0)
	if isChanged {
		file.Generation, file.ReplicaGroup = max(file.Generation, s.Generation), 0
	}
	if kind != file.Kind {
		file.KindGeneration = file.Generation
	}
	file.Kind, file.Signature, file.Content = kind, signature, content
	return isChanged
}

func (s *state) readContent(file *pb.NinjaFile, kind pb.NinjaFileKind, needsDigest bool) ([]byte, error) {
	switch {
	case kind == kindLink:
		target, err := os.Readlink(file.Path)
		return []byte(target), err
	case kind == kindDirectory && isListing(file):
		return s.hashListing(file.Path)
	case kind != kindRegular && kind != kindExecutable:
	case isInterface(file):
		return hashInterface(strings.TrimSuffix(file.Path, interfaceSuffix))
	case needsDigest:
		return hashFile(file)
	}
	return nil, nil
}

// hashListing leaves out what builds create, whose presence depends on the order in which edges finish.
func (s *state) hashListing(directory string) ([]byte, error) {
	entries, err := os.ReadDir(directory)
	hasher := sha256.New()
	for _, entry := range entries {
		if !isBookkeepingName(entry.Name()) && !s.findFile(directory+entry.Name()).GetIsGenerated() {
			hasher.Write([]byte(entry.Name() + "/"))
		}
	}
	return hasher.Sum(nil), err
}

func isBookkeepingName(name string) bool {
	return name == stateDirectory || strings.HasPrefix(name, ".ninja_")
}

var readBuffers = sync.Pool{New: func() any { return new([64 << 10]byte) }}

// openSource does not block if a FIFO has replaced the file. The flag also saves package os four calls of fcntl.
func openSource(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
}

func hashFile(file *pb.NinjaFile) ([]byte, error) {
	opened, err := openSource(file.Path)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	buffer, hasher := readBuffers.Get().(*[64 << 10]byte), sha256.New()
	defer readBuffers.Put(buffer)
	for isHead := true; ; isHead = false {
		size, err := opened.Read(buffer[:])
		if isHead {
			file.HasPrivateKey = workspace.IsCredentialContent(buffer[:size])
		}
		hasher.Write(buffer[:size])
		if err == io.EOF {
			return hasher.Sum(nil), nil
		} else if err != nil {
			return nil, err
		}
	}
}

// appendDependency appends the index of a path that a command has used since startTime and, for a link, that of its target.
// startTime is zero if the path has yet to be used.
func (s *state) appendDependency(indexes []int, filePath string, startTime time.Time) []int {
	index := s.addFile(filePath)
	file := s.Files[index]
	if !file.IsDependency && (!isListing(file) || file.Kind == kindMissing) {
		// The next generation marks a version that the command may not have seen.
		previous := file.CloneVT()
		info := s.examineFiles([]*pb.NinjaFile{file}, true)[0]
		isChanged := previous.Kind != file.Kind || !bytes.Equal(previous.Content, file.Content)
		if isChanged && !startTime.IsZero() && file.Kind != kindDirectory && (previous.Kind != kindMissing || hasChangedSince(info, startTime.Add(timeResolution))) {
			file.Generation, file.KindGeneration = s.Generation+1, s.Generation+1
		}
	}
	file.IsDependency = true
	if file.Kind == kindLink {
		if target, err := filepath.EvalSymlinks(filePath); err == nil && target != filePath {
			indexes = s.appendDependency(indexes, target, startTime)
		}
	}
	return append(indexes, index)
}

// resolveOutput returns the path under which a node reports a write to nodePath: absolute, and with no link among its directories.
func (s *state) resolveOutput(nodePath string) string {
	filePath := ninja.ResolvePath(s.directory, nodePath)
	directory := getParent(filePath)
	resolved, isKnown := s.resolvedDirectories[directory]
	if !isKnown {
		resolved = s.resolveOutput(directory)
		if target, err := filepath.EvalSymlinks(resolved); err == nil {
			resolved = target
		}
		s.resolvedDirectories[directory] = resolved
	}
	if resolved == directory {
		return filePath
	}
	return resolved + filePath[len(directory):]
}

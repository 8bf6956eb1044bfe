package view

import (
	"bytes"
	"crypto/sha256"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	// maxDigestCount bounds the memory of hostFiles to about 100 MB.
	maxDigestCount = 500_000
	// timestampResolution is that of the coarsest file systems. A file that changed more recently
	// may change again and keep its stamp.
	timestampResolution = 2 * time.Second
)

// The file types of st_mode.
const (
	typeMask      = 0o170000
	typeDirectory = 0o040000
	typeRegular   = 0o100000
	typeLink      = 0o120000
)

// fileStamp is the part of a file's status that changes with its content. It is zero for an absent file.
type fileStamp struct {
	device, inode               uint64
	mode                        uint32
	size, modifiedNs, changedNs int64
}

func (s fileStamp) exists() bool      { return s.mode != 0 }
func (s fileStamp) isDirectory() bool { return s.mode&typeMask == typeDirectory }
func (s fileStamp) isRegular() bool   { return s.mode&typeMask == typeRegular }

// hostFiles remembers the digests of a node's own files, such as its compilers. The zero value is ready for concurrent use.
type hostFiles struct {
	mutex   sync.RWMutex
	digests map[fileStamp]func() (string, error)
}

// isDenied reports whether commands cannot execute or search the path name on this node, although the agent can.
func (s *Service) isDenied(name string, stamp fileStamp) bool {
	return s.Sandbox.HasOwnAccount && stamp.mode&0o001 == 0 && !s.Sandbox.CanExecute(name)
}

// computeHostState returns pb.Dependency.State for the path name on this node, which has stamp.
func (s *Service) computeHostState(name string, stamp fileStamp, hasContent bool) string {
	if stamp.isDirectory() && s.isDenied(name, stamp) {
		return deniedState
	}
	return s.hostFiles.computeState(name, stamp, hasContent)
}

func (h *hostFiles) computeState(name string, stamp fileStamp, hasContent bool) string {
	state := directoryState
	switch stamp.mode & typeMask {
	case 0:
		return ""
	case typeLink:
		target, _ := os.Readlink(name)
		return linkState + target
	case typeRegular:
		if state = string(appendFileState(nil, stamp.mode&^typeMask, stamp.size)); !hasContent {
			// The time stands for the content, which ls -l /usr/lib must not have hashed.
			return state + strconv.FormatInt(stamp.modifiedNs, 10)
		}
	case typeDirectory:
	default:
		return specialState
	}
	if !hasContent {
		return state
	}
	digest, err := h.findDigest(name, stamp)()
	if err == nil {
		return state + digest
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if delete(h.digests, stamp); os.IsPermission(err) {
		// The command cannot read it either, but it may be able to execute it.
		return fmt.Sprint(state, stamp)
	}
	// This state equals no other.
	return state + strconv.FormatInt(time.Now().UnixNano(), 10)
}

// findDigest returns a function that concurrent callers share.
func (h *hostFiles) findDigest(name string, stamp fileStamp) func() (string, error) {
	h.mutex.RLock()
	getDigest := h.digests[stamp]
	h.mutex.RUnlock()
	if getDigest != nil {
		return getDigest
	}
	getDigest = sync.OnceValues(func() (string, error) { return computeDigest(name, stamp) })
	if time.Since(time.Unix(0, stamp.changedNs)) > timestampResolution {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if h.digests == nil || len(h.digests) == maxDigestCount {
			h.digests = map[fileStamp]func() (string, error){}
		}
		h.digests[stamp] = getDigest
	}
	return getDigest
}

func computeDigest(name string, stamp fileStamp) (digest string, err error) {
	hash := sha256.New()
	if stamp.isDirectory() {
		var entries []fs.DirEntry
		entries, err = os.ReadDir(name)
		for _, entry := range entries {
			fmt.Fprintf(hash, "%s/%d/", entry.Name(), entry.Type())
		}
	} else {
		var file *os.File
		if file, err = openRegularFile(name); err == nil {
			defer file.Close()
			_, err = io.Copy(hash, file)
		}
	}
	if err == nil && readStamp(name) != stamp {
		err = fmt.Errorf("%s changed while it was read", name)
	}
	return string(hash.Sum(nil)), err
}

// readInterpreter returns the interpreter of a script or the dynamic linker of a program, and otherwise "".
func readInterpreter(file io.ReaderAt) string {
	// The kernel reads headerSize bytes of a script's first line.
	const headerSize, maxPathSize = 256, 4096
	header := make([]byte, headerSize)
	_, _ = file.ReadAt(header, 0) // The rest of a short file stays zero.
	if line, isScript := strings.CutPrefix(string(header), "#!"); isScript {
		words := strings.TrimLeft(line, " \t") + " "
		return words[:strings.IndexAny(words, " \t\n\x00")]
	}
	for _, segment := range readSegments(file, header) {
		if segment.Type == uint32(elf.PT_INTERP) {
			content := make([]byte, min(segment.Filesz, maxPathSize))
			_, _ = file.ReadAt(content, int64(segment.Off))
			interpreter, _, _ := strings.Cut(string(content), "\x00")
			return interpreter
		}
	}
	return ""
}

// readSegments returns nil unless file, which begins with header, is an ELF file. elf.NewFile would also read
// all sections, and is not meant for untrusted files.
func readSegments(file io.ReaderAt, header []byte) (segments []elf.Prog64) {
	// A segment that cannot be read stays zero, and header is long enough for both classes.
	readTable := func(offset uint64, table any) {
		_ = binary.Read(io.NewSectionReader(file, int64(offset), int64(binary.Size(table))), binary.NativeEndian, table)
	}
	switch {
	case !bytes.HasPrefix(header, []byte(elf.ELFMAG)):
	case elf.Class(header[elf.EI_CLASS]) == elf.ELFCLASS32:
		var program elf.Header32
		_, _ = binary.Decode(header, binary.NativeEndian, &program)
		narrowSegments := make([]elf.Prog32, program.Phnum)
		readTable(uint64(program.Phoff), narrowSegments)
		for _, segment := range narrowSegments {
			segments = append(segments, elf.Prog64{Type: segment.Type, Off: uint64(segment.Off), Filesz: uint64(segment.Filesz)})
		}
	default:
		var program elf.Header64
		_, _ = binary.Decode(header, binary.NativeEndian, &program)
		segments = make([]elf.Prog64, program.Phnum)
		readTable(program.Phoff, segments)
	}
	return segments
}

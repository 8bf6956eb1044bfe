package fileview

import (
	"bytes"
	"crypto/sha256"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
)

// maxHostDigestCount bounds the memory of Service.hostDigests to about 150 MB.
const maxHostDigestCount = 500_000

// isDenied reports whether commands cannot execute or search the path name on this node, although the agent can.
func (s *Service) isDenied(name string, stamp filestamp.Stamp) bool {
	return s.Sandbox.HasOwnAccount && stamp.Mode&0o001 == 0 && !s.Sandbox.CanExecute(name)
}

// computeHostState returns pb.Dependency.State for the path name on this node, which has stamp.
func (s *Store) computeHostState(name string, stamp filestamp.Stamp, hasContent bool) string {
	if stamp.IsDirectory() && s.isDenied(name, stamp) {
		return deniedState
	}
	// The files of /sys change without a change of their stamps, and reading one that is restricted may have side effects.
	isKernelFile, permissions := filetree.IsWithin(name, "/sys"), stamp.Mode&^filestamp.TypeMask
	state, computeDigest := directoryState+strconv.FormatUint(uint64(permissions), 8)+" ", computeListingDigest
	switch stamp.Mode & filestamp.TypeMask {
	case 0:
		return ""
	case filestamp.TypeLink:
		target, _ := os.Readlink(name)
		return linkState + target
	case filestamp.TypeRegular:
		if isKernelFile && permissions&0o004 == 0 {
			return specialState
		}
		computeDigest = computeFileDigest
		if state = string(appendFileState(nil, permissions, stamp.Size)); !hasContent && !isKernelFile {
			// The modification time substitutes for the digest, so that ls -l /usr/lib does not hash every file.
			state += strconv.FormatInt(stamp.ModifiedNs, 10)
		}
	case filestamp.TypeDirectory:
	default:
		return specialState
	}
	if state += s.describeAttributes(name, stamp); !hasContent {
		return state
	}
	digests := &s.hostDigests
	if isKernelFile {
		digests = &filestamp.Cache[string]{}
	} else if !stamp.IsUnique() {
		digests = &s.imageDigests
	}
	digest, err := digests.ComputeValue(name, stamp, computeDigest)
	if err == nil {
		return state + digest
	}
	if os.IsPermission(err) {
		// The command cannot read the file either, but may be able to execute it, so the stamp substitutes for the digest.
		return fmt.Sprint(state, stamp)
	}
	// This state equals no other.
	return state + strconv.FormatInt(time.Now().UnixNano(), 10)
}

// describeAttributes returns the extended attributes of the path name, and the link count of a file. Their change also changes stamp.
func (s *Service) describeAttributes(name string, stamp filestamp.Stamp) string {
	description, found := s.hostAttributes.FindValue(name, stamp)
	if found {
		return description
	}
	isRacy := stamp.IsRacy()
	if info, err := os.Lstat(name); err == nil && stamp.IsRegular() {
		description = fmt.Sprintf(" %d ", filestamp.CountLinks(info))
	}
	if attributes := formatExtendedAttributes(name); attributes != "" {
		description += fmt.Sprintf("%x ", sha256.Sum256([]byte(attributes)))
	}
	if !isRacy {
		s.hostAttributes.AddValue(name, stamp, description)
	}
	return description
}

func computeFileDigest(file *os.File) (string, error) {
	hash := sha256.New()
	_, err := io.Copy(hash, file)
	return string(hash.Sum(nil)), err
}

func computeListingDigest(directory *os.File) (string, error) {
	entries, err := directory.ReadDir(-1)
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(a.Name(), b.Name()) })
	hash := sha256.New()
	for _, entry := range entries {
		fmt.Fprintf(hash, "%s/%d/", entry.Name(), entry.Type())
	}
	return string(hash.Sum(nil)), err
}

// openRegularFile refuses a device or FIFO, because opening one has side effects.
func openRegularFile(name string) (*os.File, error) {
	if !filestamp.ReadStamp(name).IsRegular() {
		return nil, fmt.Errorf("%s is not a regular file", name)
	}
	return filestamp.OpenFile(name)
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

package ninjabuild

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"iter"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"allstop/internal/base/pb"
	"allstop/internal/language/ninja"
)

const (
	// stateDirectory is relative to the build directory.
	stateDirectory    = ".allstop"
	stateHeaderPrefix = "# allstop state v"
	stateHeader       = stateHeaderPrefix + "4\n"
	// stateHeaderV3 precedes the same records. Its writer has accepted the outputs of commands that had seen empty or stale inputs.
	stateHeaderV3 = stateHeaderPrefix + "3\n"
	// stateHeaderV2 precedes the same records. Its writer has left wrong outputs with valid lines in .ninja_log.
	stateHeaderV2 = stateHeaderPrefix + "2\n"
	stateName     = stateDirectory + "/state"
	lockName      = stateDirectory + "/lock"
	// holderName describes the process that has the lock.
	holderName = stateDirectory + "/holder"
	// frameHeaderSize is that of the length and the CRC-32 before each encoded pb.NinjaRun.
	frameHeaderSize = 8
)

// pathVersion is a pb.NinjaPathVersion.
type pathVersion struct {
	path        string
	fingerprint uint64
	signature   uint64
	contentHash uint64
}

// state is the content of .allstop/state. Losing it, or its end, leaves only Ninja's own rule for the edges concerned.
type state struct {
	file logFile
	// runs is keyed by the first output.
	runs     map[string]*pb.NinjaRun
	versions []pathVersion
	// versionIndexes covers a prefix of versions.
	versionIndexes map[pathVersion]uint32
	recordCount    int
	// previous is set if the file has format version 1.
	previous *pb.NinjaStateV1
	// hasVersion2 and hasVersion3 are set until a file of that format version is migrated.
	hasVersion2, hasVersion3 bool
}

// lockState waits until no other process builds in the directory. A build that one of its commands has started, and one
// in a directory that it may not write, leaves the state alone.
func (b *build) lockState(ctx context.Context) (unlock func(), err error) {
	b.files.isReadOnly, b.files.isStateReadOnly = b.IsDryRun, true
	if b.IsDryRun || !b.files.statFile(b.File).exists() {
		return func() {}, nil
	}
	directory := b.files.resolvePath(stateDirectory)
	if os.Mkdir(directory, 0o777) == nil {
		_ = os.WriteFile(directory+"/.gitignore", []byte("*\n"), 0o666) // The lock file has the same errors.
	}
	lock, ancestry := flock.New(b.files.resolvePath(lockName), flock.SetPermissions(0o666)), listAncestry()
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		content, _ := os.ReadFile(b.files.resolvePath(holderName))
		if len(ancestry) > 1 && slices.Contains(ancestry[1:], string(content)) {
			return func() {}, nil
		}
		b.printer.printWarning("waiting for another allstop process that is building in " + b.files.path)
		if _, err = lock.TryLockContext(ctx, 20*time.Millisecond); ctx.Err() != nil {
			return nil, ErrInterrupted
		}
	}
	if err == nil {
		holder := strings.Join(ancestry[:min(len(ancestry), 1)], "")
		err = cmp.Or(os.WriteFile(b.files.resolvePath(holderName), []byte(holder), 0o666), os.WriteFile(lock.Path(), []byte(strconv.Itoa(os.Getpid())), 0o666))
	}
	if b.files.isStateReadOnly = err != nil; err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EROFS) {
		return nil, &InputError{error: errors.Join(err, lock.Close())}
	}
	return func() { _ = lock.Close() }, nil
}

func loadState(files *directory) (*state, error) {
	s := &state{file: logFile{files: files, name: stateName, isReadOnly: files.isStateReadOnly}, versionIndexes: map[pathVersion]uint32{}}
	content, err := s.file.readContent()
	rest, hasHeader := bytes.CutPrefix(content, []byte(stateHeader))
	if !hasHeader {
		rest, s.hasVersion2 = bytes.CutPrefix(content, []byte(stateHeaderV2))
	}
	if !hasHeader && !s.hasVersion2 {
		rest, s.hasVersion3 = bytes.CutPrefix(content, []byte(stateHeaderV3))
	}
	if !hasHeader && !s.hasVersion2 && !s.hasVersion3 {
		if version, isNewer := bytes.CutPrefix(content, []byte(stateHeaderPrefix)); isNewer && bytes.Contains(version, []byte("\n")) {
			version, _, _ = bytes.Cut(version, []byte("\n"))
			err = fmt.Errorf("%s has format version %.10q, expected 1 to 4; remove it, or use a newer allstop", files.resolvePath(s.file.name), version)
		}
		s.runs, s.previous = map[string]*pb.NinjaRun{}, parseStateV1(content)
		return s, err
	}
	s.runs = make(map[string]*pb.NinjaRun, len(rest)/128)
	for len(rest) >= frameHeaderSize {
		end := frameHeaderSize + int(binary.LittleEndian.Uint32(rest))
		run := &pb.NinjaRun{}
		if end > len(rest) || crc32.ChecksumIEEE(rest[frameHeaderSize:end]) != binary.LittleEndian.Uint32(rest[4:]) ||
			run.UnmarshalVT(rest[frameHeaderSize:end]) != nil || !s.addDecodedRun(run) {
			break
		}
		rest = rest[end:]
	}
	s.file.validSize = len(content) - len(rest)
	return s, nil
}

// addDecodedRun reports whether run is valid.
func (s *state) addDecodedRun(run *pb.NinjaRun) bool {
	lastIndex := 0
	for _, delta := range run.VersionDeltas {
		lastIndex += int(delta)
	}
	if len(run.Name) == 0 || len(run.VersionDeltas) > 0 && lastIndex >= len(s.versions)+len(run.NewVersions) {
		return false
	}
	for _, version := range run.NewVersions {
		s.versions = append(s.versions, pathVersion{convertToString(version.Path), version.Fingerprint, version.Signature, version.ContentHash})
	}
	run.NewVersions, s.runs[convertToString(run.Name)] = nil, run
	s.recordCount++
	return true
}

// listVersionIndexes returns the indexes into state.versions of what run has used or missed.
func listVersionIndexes(run *pb.NinjaRun) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		index := uint32(0)
		for _, delta := range run.VersionDeltas {
			if index += delta; !yield(index) {
				return
			}
		}
	}
}

func listVersions(run *pb.NinjaRun, all []pathVersion) (versions []pathVersion) {
	for index := range listVersionIndexes(run) {
		versions = append(versions, all[index])
	}
	return versions
}

// setVersions must be followed by encodeRun.
func (s *state) setVersions(run *pb.NinjaRun, versions []pathVersion) {
	for index := len(s.versionIndexes); index < len(s.versions); index++ {
		s.versionIndexes[s.versions[index]] = uint32(index)
	}
	indexes := make([]uint32, len(versions))
	for position, version := range versions {
		index, isKnown := s.versionIndexes[version]
		if !isKnown {
			index = uint32(len(s.versions))
			s.versionIndexes[version], s.versions = index, append(s.versions, version)
			run.NewVersions = append(run.NewVersions, &pb.NinjaPathVersion{
				Path: []byte(version.path), Fingerprint: version.fingerprint, Signature: version.signature, ContentHash: version.contentHash,
			})
		}
		indexes[position] = index
	}
	slices.Sort(indexes)
	run.VersionDeltas = slices.Compact(indexes)
	for position := len(run.VersionDeltas) - 1; position > 0; position-- {
		run.VersionDeltas[position] -= run.VersionDeltas[position-1]
	}
}

// encodeRun records run, and appends its frame to encoded.
func (s *state) encodeRun(encoded []byte, run *pb.NinjaRun) []byte {
	body, _ := run.MarshalVT() // Generated code fails only on required fields.
	run.NewVersions, s.runs[convertToString(run.Name)] = nil, run
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(len(body)))
	return append(binary.LittleEndian.AppendUint32(encoded, crc32.ChecksumIEEE(body)), body...)
}

func (s *state) appendRuns(runs ...*pb.NinjaRun) error {
	var encoded []byte
	for _, run := range runs {
		encoded = s.encodeRun(encoded, run)
	}
	if s.file.isOutdated() {
		// A command has removed the directory, so the file lacks the versions to which the runs refer.
		s.file.isReadOnly = true
	}
	return s.file.appendRecords([]byte(stateHeader), encoded)
}

// newRun must be followed by state.encodeRun. firstOutput is the status of that output.
func (b *build) newRun(edge *ninja.Edge, entry ninja.LogEntry, firstOutput fileStatus, outputs []*pb.NinjaOutput, versions []pathVersion) *pb.NinjaRun {
	run := &pb.NinjaRun{
		Name: []byte(edge.GetName()), StartMs: entry.StartMs, EndMs: entry.EndMs, LogTimeNs: entry.TimeNs, CommandHash: entry.CommandHash, OutputTimeNs: firstOutput.time,
	}
	for _, output := range outputs {
		name := convertToString(output.Path)
		if name == edge.GetName() {
			output.Path = nil
		} else if node := b.graph.FindNode(name); (node == nil || node.Producer != edge) && b.isGenerated(name) {
			// The run of another edge has it.
			continue
		}
		run.Outputs = append(run.Outputs, output)
	}
	b.state.setVersions(run, versions)
	return run
}

// matchesEntry reports whether run is that of entry, by the fields that `ninja -t restat` keeps.
func matchesEntry(run *pb.NinjaRun, entry ninja.LogEntry) bool {
	return entry.StartMs == run.StartMs && entry.EndMs == run.EndMs && entry.CommandHash == run.CommandHash
}

// compactState rewrites the file if most of its records are superseded.
func (s *state) compactState(log *ninja.BuildLog) error {
	if s.recordCount <= max(100, 2*len(s.runs)) {
		return nil
	}
	return s.rewriteState(log)
}

// rewriteState keeps the last run of each edge in log.
func (s *state) rewriteState(log *ninja.BuildLog) error {
	runs, versions, encoded := s.runs, s.versions, []byte(stateHeader)
	s.runs, s.versions, s.versionIndexes = map[string]*pb.NinjaRun{}, nil, map[pathVersion]uint32{}
	for _, output := range slices.Sorted(maps.Keys(runs)) {
		if _, isLogged := log.Entries[output]; isLogged {
			s.setVersions(runs[output], listVersions(runs[output], versions))
			encoded = s.encodeRun(encoded, runs[output])
		}
	}
	s.recordCount = len(s.runs)
	return s.file.replaceContent(encoded)
}

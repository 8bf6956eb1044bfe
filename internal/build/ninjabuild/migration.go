package ninjabuild

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/build/commandclassifier"
	"allstop/internal/language/ninja"
)

// In format version 1 the state alone said what was up to date, by content. Its additions to Ninja's logs were
// incomplete after a failure, ignored builddir, and always had the hashes of log version 5.

// parseStateV1 returns nil unless content is an encoded pb.NinjaStateV1 followed by its CRC-32.
func parseStateV1(content []byte) *pb.NinjaStateV1 {
	size, previous := len(content)-crc32.Size, &pb.NinjaStateV1{}
	if size < 0 || crc32.ChecksumIEEE(content[:size]) != binary.LittleEndian.Uint32(content[size:]) || proto.Unmarshal(content[:size], previous) != nil || previous.FormatVersion != 1 {
		return nil
	}
	return previous
}

type migration struct {
	*build
	previous *pb.NinjaStateV1
	// isChanged is parallel to previous.Files, to which indexes points by path.
	isChanged []bool
	indexes   map[string]int
	// spellings has the path in the manifest for an absolute one.
	spellings map[string]string
	versions  versionCache
	startTime int64
	encoded   []byte
}

// migrateState logs each edge that version 1 holds to be up to date, and invalidates the log's line of each other edge
// that it has run, except for a script with the same command. The old file is replaced last, so an interrupted migration is repeated.
func (b *build) migrateState() error {
	m := &migration{
		build: b, previous: b.state.previous, isChanged: make([]bool, len(b.state.previous.Files)), indexes: map[string]int{},
		spellings: map[string]string{}, startTime: time.Now().UnixNano(), encoded: []byte(stateHeader),
	}
	for index, file := range m.previous.Files {
		m.indexes[file.Path] = index
	}
	forEachChunk(len(m.isChanged), func(start, end int) {
		for index := start; index < end; index++ {
			m.isChanged[index] = !m.matchesFile(m.previous.Files[index])
		}
	})
	hasSameCommand := make([]bool, len(b.graph.Edges))
	for index, edge := range b.graph.Edges {
		hasSameCommand[index] = bytes.Equal(m.previous.Records[edge.GetName()].GetCommandHash(), hashCommandV1(edge))
	}
	for file := range b.dyndepUsers {
		_, _ = b.loadDyndeps(file) // Without its outputs in the log, an edge runs again.
	}
	for _, node := range slices.Backward(b.graph.Nodes) {
		if name := ninja.ResolvePath(b.files.path, node.Path); node.Producer != nil || m.spellings[name] == "" {
			m.spellings[name] = node.Path
		}
	}
	if err := b.logs.prepareBuildLog(); err != nil {
		return err
	}
	for index, edge := range b.graph.Edges {
		if record := m.previous.Records[edge.GetName()]; record != nil && !edge.IsPhony() && !edge.HasVariable("generator") {
			if err := m.migrateEdge(edge, record, hasSameCommand[index]); err != nil {
				return err
			}
		}
	}
	if b.state.previous = nil; !b.files.isStateReadOnly {
		_ = os.RemoveAll(b.files.resolvePath(stateDirectory + "/staging"))
	}
	// The dyndep files may be out of date, so the scan needs a graph without them.
	b.logs.depsNodes = nil
	return errors.Join(b.state.file.replaceContent(m.encoded), b.parseManifest())
}

func hashCommandV1(edge *ninja.Edge) []byte {
	const hashSize = 16
	fields := append([]string{edge.GetVariable("command"), edge.GetVariable("rspfile_content")}, ninja.ListPaths(slices.Concat(edge.Inputs, edge.ImplicitInputs))...)
	digest := sha256.Sum256([]byte(strings.Join(fields, "\x00")))
	return digest[:hashSize]
}

// matchesFile reports whether a path still has the recorded kind and content. It accepts listings, whose users
// run again in any case, and interfaces of libraries, which are no reasons any more.
func (m *migration) matchesFile(file *pb.NinjaFileV1) bool {
	if !isPlainPath(file.Path) {
		return true
	}
	status := m.files.statLink(file.Path)
	switch file.Kind {
	case pb.NinjaFileKind_NINJA_FILE_KIND_UNSPECIFIED:
		return !status.exists()
	case pb.NinjaFileKind_NINJA_FILE_KIND_DIRECTORY:
		return status.kind == kindDirectory
	case pb.NinjaFileKind_NINJA_FILE_KIND_LINK:
		target, _ := os.Readlink(file.Path)
		return target == string(file.Content)
	case pb.NinjaFileKind_NINJA_FILE_KIND_REGULAR, pb.NinjaFileKind_NINJA_FILE_KIND_EXECUTABLE:
		info, err := os.Lstat(file.Path)
		if err == nil && file.Signature == mixHash(1, uint64(info.Mode()), uint64(status.size), uint64(info.ModTime().UnixNano()), uint64(status.changeTime), status.inode) {
			return true
		}
		hasher := sha256.New()
		return status.kind == kindRegular && len(file.Content) > 0 && m.files.copyContent(hasher, file.Path) == nil && bytes.Equal(hasher.Sum(nil), file.Content)
	default:
		return status.exists()
	}
}

func isPlainPath(name string) bool {
	return !strings.HasSuffix(name, "/") && !strings.HasSuffix(name, "//interface")
}

// decodeIndexes leaves out those that are invalid.
func (m *migration) decodeIndexes(encoded []byte) (indexes []int) {
	for index := uint64(0); len(encoded) > 0; {
		delta, length := binary.Uvarint(encoded)
		if index += delta; length <= 0 || index >= uint64(len(m.previous.Files)) {
			break
		}
		indexes, encoded = append(indexes, int(index)), encoded[length:]
	}
	return indexes
}

// isCurrent reports whether the files of nodes and indexes are as they were when record was made.
func (m *migration) isCurrent(record *pb.NinjaRecordV1, nodes []*ninja.Node, indexes []int) bool {
	for _, node := range nodes {
		name := ninja.ResolvePath(m.files.path, node.Path)
		index, found := m.indexes[name]
		if directory, err := filepath.EvalSymlinks(path.Dir(name)); !found && err == nil {
			index, found = m.indexes[path.Join(directory, path.Base(name))]
		}
		if !found {
			return false
		}
		indexes = append(indexes, index)
	}
	return !slices.ContainsFunc(indexes, func(index int) bool {
		return m.isChanged[index] || m.previous.Files[index].Generation > record.Generation
	})
}

// listDeclaredInputs returns the inputs of edge other than order-only ones, and those of the phony edges among them.
func listDeclaredInputs(edge *ninja.Edge, isListed map[*ninja.Node]bool) (nodes []*ninja.Node) {
	for _, input := range slices.Concat(edge.Inputs, edge.ImplicitInputs) {
		if isListed[input] {
			continue
		}
		if isListed[input], nodes = true, append(nodes, input); input.Producer != nil && input.Producer.IsPhony() {
			nodes = append(nodes, listDeclaredInputs(input.Producer, isListed)...)
		}
	}
	return nodes
}

// listLinkedPaths returns the paths through links to files. The depfile is gone, and may have had any of them.
func (m *migration) listLinkedPaths(links, files []string) (paths []string) {
	for _, link := range links {
		target, err := filepath.EvalSymlinks(link)
		for index := 0; index < len(files) && err == nil; index++ {
			if file := ninja.ResolvePath(m.files.path, files[index]); filetree.IsWithin(file, target) {
				paths = append(paths, link+strings.TrimPrefix(file, target))
			}
		}
	}
	return paths
}

func (m *migration) migrateEdge(edge *ninja.Edge, record *pb.NinjaRecordV1, hasSameCommand bool) error {
	if m.logs.build.Entries[edge.GetName()].TimeNs > m.state.file.status.time && !m.isCurrent(record, edge.Outputs, nil) {
		// Ninja has run the edge since.
		return nil
	}
	used, missed := m.decodeIndexes(record.Dependencies), m.decodeIndexes(record.FailedLookups)
	isAdded := func(index int) bool {
		file := m.previous.Files[index]
		return file.Kind != pb.NinjaFileKind_NINJA_FILE_KIND_UNSPECIFIED && file.KindGeneration > record.Generation
	}
	entry := ninja.LogEntry{EndMs: int32(record.DurationMs)}
	// Neither the names in a directory nor its time can be compared with what version 1 has recorded.
	declared := listDeclaredInputs(edge, map[*ninja.Node]bool{})
	usesDirectory := slices.ContainsFunc(used, func(index int) bool { return strings.HasSuffix(m.previous.Files[index].Path, "/") }) ||
		slices.ContainsFunc(declared, func(input *ninja.Node) bool { return m.files.statFile(input.Path).kind == kindDirectory })
	role, _, err := m.findRole(edge)
	isScript, isCurrent := role == commandclassifier.RoleScript, !slices.ContainsFunc(missed, isAdded) && m.isCurrent(record, append(declared, edge.Outputs...), used)
	switch {
	case err != nil || isScript && hasSameCommand && !isCurrent:
		// Ninja's rule alone decides.
		return err
	case !hasSameCommand || !isCurrent || usesDirectory && !isScript:
		return m.logs.addEntries(edge.Outputs, entry)
	}
	if entry.TimeNs, entry.CommandHash = m.startTime, ninja.HashCommand(edge, m.logs.build.Version); usesDirectory {
		entry.TimeNs = m.logs.build.Entries[edge.GetName()].TimeNs
	}
	statuses, outputs := m.files.statNodes(edge.Outputs), m.files.listOutputs(&Job{Outputs: ninja.ListPaths(edge.Outputs)}, nil)
	var versions []pathVersion
	var discovered, links []string
	for _, index := range missed {
		if file := m.previous.Files[index]; file.Kind == pb.NinjaFileKind_NINJA_FILE_KIND_UNSPECIFIED && isPlainPath(file.Path) {
			versions = append(versions, pathVersion{path: file.Path})
		}
	}
	for _, index := range used {
		name := m.previous.Files[index].Path
		status := m.files.statLink(name)
		if isListing(name) && status.exists() && status.time <= min(entry.TimeNs, statuses[0].time) {
			// The depfile may have named the directory, which version 1 has left out of .ninja_deps.
			discovered = append(discovered, path.Clean(name))
		}
		if !isPlainPath(name) {
			continue
		}
		if m.isGenerated(name) {
			versions = append(versions, pathVersion{path: name, fingerprint: computeFingerprint(status)})
		} else {
			versions = append(versions, m.versions.computeVersion(m.files, name, status))
		}
		if status.kind == kindLink {
			links = append(links, name)
		}
		if spelling := cmp.Or(m.spellings[name], name); status.kind == kindRegular && !slices.Contains(edge.Outputs, m.graph.FindNode(spelling)) {
			discovered = append(discovered, spelling)
		}
	}
	if edge.HasVariable("deps") {
		if err := m.logs.addDeps(edge.Outputs, statuses, append(discovered, m.listLinkedPaths(links, discovered)...)); err != nil {
			return err
		}
	}
	run := m.newRun(edge, entry, statuses[0], outputs, versions)
	run.IsObserved = true
	m.encoded = m.state.encodeRun(m.encoded, run)
	return m.logs.addEntries(edge.Outputs, entry)
}

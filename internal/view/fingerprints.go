package view

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"allstop/internal/pb"
)

// absentFingerprint takes one byte in an access list, where most paths are absent.
const absentFingerprint = 2

// computeFingerprint returns pb.HostFile.Fingerprint for an entry on the node. Users get to see it, so it does not
// cover content that the commands' account may be unable to read.
func (s *Store) computeFingerprint(e *entry, hasContent bool) uint64 {
	if !e.stamp.exists() {
		return absentFingerprint
	}
	hasContent = hasContent && (!s.Sandbox.HasOwnAccount || e.stamp.mode&0o004 != 0)
	state := e.hostState
	if hasContent != e.hasContent {
		state = s.computeHostState(e.path, e.stamp, hasContent)
	}
	digest := sha256.Sum256([]byte(state))
	fingerprint := binary.LittleEndian.Uint64(digest[:])&^1 | 1<<63
	if hasContent {
		fingerprint++
	}
	return fingerprint
}

// FindReplacedFiles returns those of files that a command would not find on this node.
func (s *Store) FindReplacedFiles(files []*pb.HostFile) (replaced []*pb.HostFile, err error) {
	if !s.Sandbox.IsIsolated {
		return nil, errors.New("the node records no accesses, because it cannot create namespaces")
	}
	paths := make([]string, len(files))
	for index, file := range files {
		paths[index] = file.Path
	}
	// A lookup through a session reveals no more than a command can see.
	session := &Session{store: s, isHostPath: s.Sandbox.NewHostFilter(paths, nil), top: &entry{zone: zoneAncestor, isDirectory: true}}
	session.top.parent = session.top
	for _, file := range files {
		e, err := session.resolvePath(0, file.Path, false)
		if err != nil {
			return nil, err
		}
		if e == nil || e.zone != zoneHost || s.computeFingerprint(e, file.Fingerprint&1 != 0) != file.Fingerprint {
			replaced = append(replaced, file)
		}
	}
	return replaced, nil
}

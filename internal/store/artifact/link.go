package artifact

import (
	"errors"
	"io"
	"os"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// LinkCopy makes path a hard link to this node's copy of ref, which so outlives its pins. Nothing may write to path.
func (s *Service) LinkCopy(ref *pb.ArtifactRef, path string) error {
	id, err := parseRef(ref)
	if err != nil {
		return err
	}
	return os.Link(s.store.disk.getObjectPath(id.digest), path)
}

// RestoreCopy verifies ref, and returns a handle as if build had produced it on this node. If the store has no intact
// copy any more, it takes the content from path.
func (s *Service) RestoreCopy(build ids.Build, ref *pb.ArtifactRef, path string) (*pb.ArtifactRef, error) {
	id, err := parseRef(ref)
	if err != nil {
		return nil, err
	}
	key := pinKey{build, s.chooseGroup(id)}
	// The pin comes first, so that a verified copy cannot be collected.
	if err = s.store.pinCopy(id, key, pinProduced); err == nil {
		err = s.store.readCopy(id, io.Discard)
	}
	if errors.Is(err, errAbsent) {
		var file *os.File
		if file, err = os.Open(path); err == nil {
			defer file.Close()
			_, err = s.store.writeCopy(file, pinProduced, func(actual contentID) (pinKey, error) { return key, id.checkMatch(actual) })
		}
	}
	if err != nil {
		return nil, err
	}
	restored := locationHint{s.name, key.group}.newRef(id)
	restored.Executable, restored.Kind, restored.Permissions = ref.Executable, ref.Kind, ref.Permissions
	return restored, nil
}

// chooseGroup returns the group of content that this node produces. Content that is produced again keeps its
// group, and so its replicas and its entry in memory.
func (s *Service) chooseGroup(id contentID) replicaGroup {
	if group := s.store.findOwnGroup(id, s.groups.nameHash); group != groupByDigest {
		return group
	}
	return s.groups.assignGroup(id.size)
}

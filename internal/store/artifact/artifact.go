// Package artifact stores, transfers and replicates content-addressed files.
//
// A Service runs on each node and owns its disk. A Remote gives a controller access to the nodes'
// stores, and the gateway offers that access to users. There is no catalogue: the replica group
// in a reference predicts where replicas are, each holder records its own pins, and a reader that
// finds nothing at the predicted nodes asks all nodes.
//
// Invariants:
//   - Content is verified against its digest before it reaches a thread, command or client.
//     A copy that fails verification is deleted; its pins remain, so that it is restored.
//   - A sync returns only after a sufficient set of nodes (isSufficient) has run fsync on the file, its
//     directory and a pin for the build: three, or two in a pool of three, neither in one zone nor all spot nodes.
//   - An intact replica is deleted only after all its pins have expired. Replicas never move, so a
//     query of all nodes cannot miss one.
//   - ErrLost is returned only after every node that is not dead has answered. Silence proves nothing.
package artifact

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

// Pool is a member's view of the pool.
type Pool interface {
	// ListNodes returns all registered nodes, sorted by name. The result is immutable.
	ListNodes() []*pb.NodeStatus
	// IsPinExpired reports whether Raft has confirmed that build ended and its retention has passed.
	IsPinExpired(build ids.Build) bool
}

// NodePool is a node's view of the pool.
type NodePool interface {
	Pool
	// CheckHealth returns an error while the view may be out of date.
	CheckHealth() error
	// HasBuildEnded reports whether Raft has confirmed that build ended.
	HasBuildEnded(build ids.Build) bool
}

var (
	// ErrLost reports that no node that is not dead has an intact copy.
	ErrLost = errors.New("artifact is lost")
	// ErrCorrupt reports content that does not match its digest or size.
	ErrCorrupt = errors.New("artifact is corrupt")
	// ErrDisksRefused reports that the only nodes that could complete a sync or a backup have full or broken disks.
	ErrDisksRefused = errors.New("too few nodes can store the artifact")

	errAbsent  = errors.New("node has no copy of the artifact")
	errInvalid = errors.New("invalid artifact")
)

const (
	// chunkSize is the content in one stream message, and the size of copy buffers.
	chunkSize = 256 << 10
	// inlineSize bounds the artifacts whose content travels inside a Persist or UploadBatch request.
	inlineSize = 1 << 20
	// retryInterval is the delay before an operation that found no usable node tries again.
	retryInterval = 100 * time.Millisecond
)

type digest [sha256.Size]byte

func (d digest) String() string { return hex.EncodeToString(d[:]) }

// MarshalText makes a JSON log show d as the name of its file, instead of as an array of numbers.
func (d digest) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

func parseDigest(raw []byte) (digest, error) {
	if len(raw) != sha256.Size {
		return digest{}, fmt.Errorf("%w: digest has %d bytes, expected %d", errInvalid, len(raw), sha256.Size)
	}
	return digest(raw), nil
}

// contentID identifies content. A reference with the right digest and another size matches no copy.
type contentID struct {
	digest digest
	size   int64
}

func computeID(content []byte) contentID {
	return contentID{sha256.Sum256(content), int64(len(content))}
}

func parseRef(ref *pb.ArtifactRef) (contentID, error) {
	parsed, err := parseDigest(ref.GetDigest())
	if err != nil {
		return contentID{}, err
	}
	return contentID{parsed, ref.GetSize()}, checkSize(ref.GetSize(), limits.ArtifactSize)
}

func checkSize(size, limit int64) error {
	if size < 0 || size > limit {
		return fmt.Errorf("%w: size is %d bytes, the limit is %d", errInvalid, size, limit)
	}
	return nil
}

func checkCount(count, limit int) error {
	if count > limit {
		return fmt.Errorf("%w: request lists %d artifacts, the limit is %d", errInvalid, count, limit)
	}
	return nil
}

func (id contentID) newRef(node ids.Node) *pb.ArtifactRef {
	return &pb.ArtifactRef{Digest: id.digest[:], Size: id.size, Node: node}
}

// checkMatch returns ErrCorrupt unless actual equals id.
func (id contentID) checkMatch(actual contentID) error {
	if actual != id {
		return fmt.Errorf("%w: content has digest %s and %d bytes, expected %s and %d bytes",
			ErrCorrupt, actual.digest, actual.size, id.digest, id.size)
	}
	return nil
}

// estimateTransferTime is the time that size bytes take at a rate that a healthy node exceeds.
func estimateTransferTime(size int64) time.Duration {
	const bytesPerMillisecond = 50_000
	return time.Duration(size/bytesPerMillisecond) * time.Millisecond
}

func newLostError(name digest) error {
	return fmt.Errorf("%w: no live node has an intact copy of %s", ErrLost, name)
}

func parseRefs(refs []*pb.ArtifactRef) (digests []digest, err error) {
	for _, ref := range refs {
		id, err := parseRef(ref)
		if err != nil {
			return nil, err
		}
		digests = append(digests, id.digest)
	}
	return digests, nil
}

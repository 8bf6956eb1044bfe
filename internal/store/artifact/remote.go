package artifact

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
)

// Remote reads, writes and syncs artifacts on the nodes, and stores nothing itself.
// Its methods are safe for concurrent use, and wait while too few nodes are alive.
type Remote struct {
	peers *transport.Peers
	pool  Pool
	// local is the Service that this Remote is part of; nil on a controller.
	local *Service

	view    atomic.Pointer[poolView]
	synced  syncCache
	batcher syncBatcher
	// unlistedTimes holds when a search first named a node that the view lacks, or the zero time for a removed node.
	unlistedTimes sync.Map // ids.Node -> time.Time
	// hungHolders holds the results of findHungHolder, until they send content again or their impairment ends.
	hungHolders sync.Map // ids.Node -> true

	readPermits sync.Map // readClass -> *readPermits
}

// NewRemote returns a Remote that reaches the nodes of pool through peers.
func NewRemote(peers *transport.Peers, pool Pool) *Remote {
	return &Remote{peers: peers, pool: pool}
}

// WriteArtifact stores content, of up to limits.ReadSize bytes, and syncs it for build. content must
// not be changed later: the request for the third copy may outlive the call.
func (r *Remote) WriteArtifact(ctx context.Context, build ids.Build, content []byte) (*pb.ArtifactRef, error) {
	if err := checkSize(int64(len(content)), limits.ReadSize); err != nil {
		return nil, err
	}
	id := computeID(content)
	if err := r.syncReplicas(ctx, newInlineReplica(id.newRef(""), build, content)); err != nil {
		return nil, err
	}
	return id.newRef(""), nil
}

// ReadArtifact returns the verified content of ref, of up to limits.ReadSize bytes. It adds no pin.
func (r *Remote) ReadArtifact(ctx context.Context, _ ids.Build, ref *pb.ArtifactRef) ([]byte, error) {
	id, buffer, err := prepareRead(ref)
	if err != nil {
		return nil, err
	}
	if _, err := r.readContent(ctx, id, readOptions{hint: getHint(ref), verifyFirst: true}, newChunkDecoder(buffer)); err != nil {
		return nil, err
	}
	if err := id.checkMatch(computeID(buffer.Bytes())); err != nil {
		return nil, err
	}
	return buffer.Bytes(), nil
}

// prepareRead checks that ref may be read into memory, and allocates the buffer for it.
func prepareRead(ref *pb.ArtifactRef) (contentID, *bytes.Buffer, error) {
	id, err := parseRef(ref)
	if err == nil {
		err = checkSize(id.size, limits.ReadSize)
	}
	if err != nil {
		return contentID{}, nil, err
	}
	return id, bytes.NewBuffer(make([]byte, 0, id.size)), nil
}

// SyncArtifact returns once a sufficient set of nodes holds ref durably for build. It is cheap when repeated.
func (r *Remote) SyncArtifact(ctx context.Context, build ids.Build, ref *pb.ArtifactRef) error {
	id, err := parseRef(ref)
	if err != nil {
		return err
	}
	key, fingerprint := syncKey{pinKey{build, getHint(ref).group}, id}, r.getView().fingerprint
	if r.synced.containsKey(key, fingerprint) {
		return nil
	}
	replica := newReplica(getHint(ref).newRef(id), build)
	if r.local != nil && (r.local.offerReplica(id, replica) || r.local.offerLocalCopy(id, replica)) {
		r.local.commitToPlacement(replica)
		defer r.local.store.markChanged(id.digest)
		err = r.batcher.syncReplica(ctx, replica, r.syncReplicas)
	} else {
		// The search for a copy may take long, and must delay no other sync.
		err = r.syncReplicas(ctx, replica)
	}
	if err == nil {
		r.synced.addKey(key, fingerprint)
	}
	return err
}

func newReplica(ref *pb.ArtifactRef, build ids.Build) *pb.ArtifactReplica {
	return &pb.ArtifactReplica{Artifact: ref, BuildSet: []byte(newBuildSet(build).getEncoding())}
}

func newInlineReplica(ref *pb.ArtifactRef, build ids.Build, content []byte) *pb.ArtifactReplica {
	if content == nil {
		content = []byte{} // nil would mean that the content is absent
	}
	replica := newReplica(ref, build)
	replica.Content = content
	return replica
}

func (r *Remote) getView() *poolView {
	nodes := r.pool.ListNodes()
	view := r.view.Load()
	if view == nil || !slices.Equal(view.nodes, nodes) {
		view = r.replaceView(view, nodes)
	}
	return view
}

// replaceView stores the view of nodes. previous may be nil.
func (r *Remote) replaceView(previous *poolView, nodes []*pb.NodeStatus) *poolView {
	view := newPoolView(nodes)
	if view.changeTime = time.Now(); previous != nil {
		if previous.fingerprint == view.fingerprint {
			view.changeTime = previous.changeTime
		}
		for _, m := range previous.members {
			if view.membersByName[m.GetName()] == nil {
				r.unlistedTimes.Store(m.GetName(), time.Time{})
			}
			if m.impairment != pb.ImpairmentKind_IMPAIRMENT_KIND_DISK {
				r.hungHolders.Delete(m.GetName())
			}
		}
	}
	if r.local != nil {
		r.local.protection.recordView(previous, view)
	}
	r.view.Store(view)
	return view
}

func (r *Remote) isSelf(m *member) bool {
	return r.local != nil && m.GetName() == r.local.name
}

// isResponsive reports whether a call to m is expected to succeed at once.
func (r *Remote) isResponsive(m *member) bool {
	return m.isAlive() && r.peers.GetStatus(m.GetName()).IsResponsive
}

// callStore runs a unary method of the store of the node name, given as a method expression.
func callStore[Request, Response any](ctx context.Context, r *Remote, name ids.Node,
	method func(pb.ArtifactStoreServiceClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	return transport.CallNode(ctx, r.peers, name, func(ctx context.Context, connection grpc.ClientConnInterface) (Response, error) {
		return method(pb.NewArtifactStoreServiceClient(connection), ctx, request)
	})
}

package artifact

import (
	"context"
	"sync"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/mesh"
)

const (
	// minReferralPoolSize is the number of nodes from which a connection to each can overwhelm a holder.
	minReferralPoolSize = 32
	// referralTimeout is when a reader stops waiting for an answer, and connects to the holder.
	referralTimeout = 2 * time.Second
	// parentStallTimeout covers a slow first contact with a parent, after which all readers would turn to the holder at once.
	parentStallTimeout = 4 * initialStallTimeout
)

// referrals finds a reader's parent in a distribution tree through the routers. The holder of a popular
// artifact then needs connections only to its own children, and not to hundreds of readers that it would redirect.
type referrals struct {
	mesh *mesh.Mesh
	// answers maps a digest to the channel on which its one fetch waits.
	answers sync.Map
}

func newReferrals(m *mesh.Mesh, server *readServer) *referrals {
	r := &referrals{mesh: m}
	m.HandleFrames(mesh.ProtocolReferrals, func(from mesh.Sender, payload []byte) {
		referral := &pb.ArtifactReferral{}
		if referral.UnmarshalVT(payload) != nil {
			return
		}
		switch id, err := parseRef(referral.Artifact); {
		case err != nil:
		case referral.IsAnswer:
			if answer, isAwaited := r.answers.LoadAndDelete(id); isAwaited {
				answer.(chan ids.Node) <- referral.Parent
			}
		default:
			if referral.IsAnswer = true; server.service.store.findCopy(id) != nil {
				referral.Parent = server.readers.assignReader(id, from.Name)
			}
			m.SendMessage(from.Name, mesh.ProtocolReferrals, referral)
		}
	})
	return r
}

// findParent returns the node to read id from, or "" for holder itself.
func (r *referrals) findParent(ctx context.Context, id contentID, holder ids.Node) ids.Node {
	answer := make(chan ids.Node, 1)
	r.answers.Store(id, answer)
	defer r.answers.CompareAndDelete(id, answer)
	r.mesh.SendMessage(holder, mesh.ProtocolReferrals, &pb.ArtifactReferral{Artifact: &pb.ArtifactRef{Digest: id.digest[:], Size: id.size}})
	select {
	case parent := <-answer:
		return parent
	case <-time.After(referralTimeout):
	case <-ctx.Done():
	}
	return ""
}

// requestReferral returns "" unless holder, to which this node has no connection, names a parent.
func (c *contentRead) requestReferral(ctx context.Context, holder *member) ids.Node {
	r := c.remote
	// A node reads so many small workspace files that it needs a connection to their holders anyway.
	isSmallSource := c.id.size < redirectSize && c.hint.node == ""
	if c.reader == "" || r.local.referrals == nil || isSmallSource ||
		len(r.getView().members) < minReferralPoolSize || r.peers.GetStatus(holder.GetName()).HasStream {
		return ""
	}
	return r.local.referrals.findParent(ctx, c.id, holder.GetName())
}

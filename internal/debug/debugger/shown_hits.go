package debugger

import (
	"cmp"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// shownHits holds the hits of each epoch that a session has shown, from its last complete stop on.
type shownHits map[ids.Epoch][]*pb.Hit

// addSnapshot forgets the earlier epochs at a complete stop, in which each of their hits is either shown or consumed.
func (s shownHits) addSnapshot(snapshot *pb.Snapshot) {
	if snapshot.Complete {
		clear(s)
	}
	if len(snapshot.Hits) > 0 {
		s[snapshot.Epoch] = snapshot.Hits
	}
}

// listIdentities returns pb.AttachRequest.ShownHits.
func (s shownHits) listIdentities() (identities []*pb.HitIdentity) {
	for _, hits := range s {
		for _, hit := range hits {
			identities = append(identities, &pb.HitIdentity{Thread: hit.Thread, FirstId: cmp.Or(hit.FirstId, hit.Id)})
		}
	}
	return identities
}

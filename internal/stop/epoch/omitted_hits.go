package epoch

import (
	"maps"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// A successor learns the hits of a stop only from their nodes, so its stop omits those on silent nodes. The saved record does not
// prove that a debugger has received them, and may not exist yet. Each session therefore names the hits that it has shown,
// and the end of the successor's stop consumes them like its own.

type hitSet map[hitIdentity]bool

func (s hitSet) addHits(hits []*pb.HitIdentity) {
	for _, hit := range hits {
		s[hitIdentity{hit.Thread, hit.FirstId}] = true
	}
}

func (s hitSet) listHits() (hits []*pb.HitIdentity) {
	for hit := range s {
		hits = append(hits, &pb.HitIdentity{Thread: hit.thread, FirstId: hit.firstID})
	}
	return hits
}

// AddShownHits takes pb.AttachRequest.ShownHits. They matter only to a stop that an earlier term may have published.
func (c *Coordinator) AddShownHits(hits []*pb.HitIdentity) {
	s := c.stop
	if s == nil || !s.inherited {
		return
	}
	if s.shownHits == nil {
		s.shownHits = hitSet{}
	}
	s.shownHits.addHits(hits)
}

// recordOmittedHits consumes the hits that the sessions have shown and the last revision of s lacks.
func (c *Coordinator) recordOmittedHits(s *stop) {
	if len(s.shownHits) == 0 {
		return
	}
	for _, hit := range s.revision.Snapshot.Hits {
		delete(s.shownHits, identifyHit(hit))
	}
	if maps.Copy(c.omittedHits, s.shownHits); !c.HasUnlistedShards() {
		maps.DeleteFunc(c.omittedHits, func(hit hitIdentity, _ bool) bool {
			_, isLive := c.config.Threads.FindThread(ids.Thread(hit.thread))
			return !isLive && !s.shownHits[hit]
		})
	}
}

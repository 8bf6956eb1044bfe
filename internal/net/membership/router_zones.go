package membership

import (
	"fmt"
	"slices"

	"allstop/internal/base/pb"
)

// CheckRouterZone refuses a router that would join other dedicated routers in the one zone that has them all. registered holds the pool's nodes.
// A registered name is accepted, so that no restart fails. So is one without a zone, whose machine may be anywhere.
func CheckRouterZone(registered []*pb.NodeRecord, added *pb.NodeRecord) error {
	zone := added.Labels[ZoneLabel]
	if !added.Router || zone == "" {
		return nil
	}
	isRestart := slices.ContainsFunc(registered, func(record *pb.NodeRecord) bool { return record.Peer.Name == added.Peer.Name })
	routers := slices.DeleteFunc(slices.Clone(registered), func(record *pb.NodeRecord) bool { return !record.Router })
	if isRestart || len(routers) == 0 || slices.ContainsFunc(routers, func(record *pb.NodeRecord) bool { return record.Labels[ZoneLabel] != zone }) {
		return nil
	}
	return fmt.Errorf("all dedicated routers are in zone %s, so router %s joins only after one in another zone", zone, added.Peer.Name)
}

package membership

import (
	"unique"

	"allstop/internal/base/pb"
)

// SpotLabel has the value "true" on a machine that may vanish at any time, together with all others of its kind.
const SpotLabel = "spot"

// FailureDomains are the groups of nodes with which a node may fail.
type FailureDomains struct {
	// Zone is the zero handle for a node without a ZoneLabel, which shares a zone with no other.
	Zone   unique.Handle[string]
	IsSpot bool
}

// GetFailureDomains returns those of record.
func GetFailureDomains(record *pb.NodeRecord) FailureDomains {
	domains := FailureDomains{IsSpot: record.GetLabels()[SpotLabel] == "true"}
	if zone := record.GetLabels()[ZoneLabel]; zone != "" {
		domains.Zone = unique.Make(zone)
	}
	return domains
}

// SharesZone reports whether the loss of one zone can take both nodes.
func (d FailureDomains) SharesZone(other FailureDomains) bool {
	return d.Zone == other.Zone && d.Zone != unique.Handle[string]{}
}

package poolstate

import (
	"cmp"
	"maps"
	"slices"

	"allstop/internal/base/pb"
)

// GetQuota returns both limits that apply to user, or the default ones for "". A negative limit is none.
func (s *State) GetQuota(user string) *pb.Quota {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.getQuota(user)
}

// ListQuotaUsers returns the users who have their own quota.
func (s *State) ListQuotaUsers() []string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.quotas)), func(user string) bool { return user == "" })
}

func (s *State) getQuota(user string) *pb.Quota {
	unlimited := &pb.Quota{QueuedBuildCount: new(int64(-1)), StoredSize: new(int64(-1))}
	return mergeQuotas(user, unlimited, s.quotas[""], s.quotas[user])
}

// mergeQuotas returns a quota with the last value that quotas have for each limit. An element may be nil.
func mergeQuotas(user string, quotas ...*pb.Quota) *pb.Quota {
	merged := &pb.Quota{User: user}
	for _, quota := range quotas {
		if quota != nil {
			merged.QueuedBuildCount, merged.StoredSize = cmp.Or(quota.QueuedBuildCount, merged.QueuedBuildCount), cmp.Or(quota.StoredSize, merged.StoredSize)
		}
	}
	return merged
}

func (s *State) setQuota(change *pb.Quota) {
	if change.QueuedBuildCount == nil && change.StoredSize == nil {
		delete(s.quotas, change.User)
	} else {
		s.quotas[change.User] = mergeQuotas(change.User, s.quotas[change.User], change)
	}
}

// ListReservations returns the reservations of all builds that have not expired, submitted or not, by id.
func (s *State) ListReservations() []*pb.BuildReservation {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return listValues(s.reservations)
}

package poolstate

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

// FindReservation returns the id that is reserved for the owner's upload.
func (s *State) FindReservation(owner, uploadID string) (build ids.Build, found bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	build, found = s.uploads[uploadKey{owner, uploadID}]
	return build, found
}

// IsOwnedOrShared reports whether one of names owns the build or its reservation, or the build is shared with one.
func (s *State) IsOwnedOrShared(build ids.Build, names ...string) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	reservation := s.reservations[build]
	return reservation != nil && slices.ContainsFunc(names, func(name string) bool {
		return reservation.Owner == name || slices.Contains(s.builds[build].GetSharedWith(), name)
	})
}

// IsExpired reports whether the build's id was allocated and its retention time has passed.
func (s *State) IsExpired(build ids.Build) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.isExpired(build)
}

// HasExpiringBuilds reports whether a command with expiry would change the state.
func (s *State) HasExpiringBuilds(expiry *pb.BuildExpiry) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.listExpiring(expiry)) > 0
}

func (s *State) isExpired(build ids.Build) bool {
	return build > 0 && build <= s.lastBuild && s.reservations[build] == nil
}

func (s *State) storeReservation(reservation *pb.BuildReservation) {
	s.reservations[reservation.Build] = reservation
	s.uploads[uploadKey{reservation.Owner, reservation.UploadId}] = reservation.Build
}

// renewReservation starts the retention of build no earlier than timeUnixMs. The end time in the record of
// the build comes from the clock of its coordinator alone, which may be behind.
func (s *State) renewReservation(build ids.Build, timeUnixMs int64) {
	reservation := proto.CloneOf(s.reservations[build])
	reservation.TimeUnixMs = timeUnixMs
	s.storeReservation(reservation)
}

func (s *State) reserveBuild(key uploadKey, timeUnixMs int64) (ids.Build, error) {
	if build, found := s.uploads[key]; found {
		return build, nil
	}
	unsubmittedCount := 0
	for build, reservation := range s.reservations {
		if reservation.Owner == key.owner && s.builds[build] == nil {
			unsubmittedCount++
		}
	}
	if unsubmittedCount >= limits.ReservationCount {
		return 0, fmt.Errorf("%w: user %s has %d uploads without a build, and the limit is %d",
			ErrLimit, key.owner, unsubmittedCount, limits.ReservationCount)
	}
	s.lastBuild++
	s.storeReservation(&pb.BuildReservation{Owner: key.owner, UploadId: key.uploadID, Build: s.lastBuild, TimeUnixMs: timeUnixMs})
	return s.lastBuild, nil
}

func (s *State) listExpiring(expiry *pb.BuildExpiry) []*pb.BuildReservation {
	var expiring []*pb.BuildReservation
	for build, reservation := range s.reservations {
		record := s.builds[build]
		if record == nil && (reservation.TimeUnixMs < expiry.ReservedBeforeUnixMs || build == ids.Build(expiry.RefusedBuild)) ||
			record.GetEnd() != nil && max(record.End.EndTimeUnixMs, reservation.TimeUnixMs) < expiry.EndedBeforeUnixMs {
			expiring = append(expiring, reservation)
		}
	}
	return expiring
}

func (s *State) expireBuilds(expiry *pb.BuildExpiry) {
	for _, reservation := range s.listExpiring(expiry) {
		delete(s.builds, reservation.Build)
		delete(s.reservations, reservation.Build)
		delete(s.uploads, uploadKey{reservation.Owner, reservation.UploadId})
	}
}

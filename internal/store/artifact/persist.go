package artifact

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
)

const (
	// persistConcurrency bounds the copies that one Persist request writes, fetches or verifies at once.
	persistConcurrency = 8
	// writebackInterval lets a fetch write a few MB between two requests for writeback.
	writebackInterval = 5 * time.Millisecond
)

var errTransferForbidden = errors.New("the node has no copy, and the request forbids a transfer")

// persistReplicas makes this node a durable holder of the replicas of request, and lists those for which it failed.
func (s *Service) persistReplicas(ctx context.Context, request *pb.PersistRequest) (*pb.PersistResponse, error) {
	replicas := request.GetReplicas()
	pins := make([]replicaPins, len(replicas))
	for index, replica := range replicas {
		id, err := parseRef(replica.GetArtifact())
		if err != nil {
			return nil, err
		}
		builds, err := parseBuildSet(replica.GetBuildSet())
		if err != nil {
			return nil, err
		}
		pins[index] = replicaPins{id, getHint(replica.GetArtifact()).group, builds}
	}
	s.pendingReplicas.Store(request, pins)
	defer s.pendingReplicas.Delete(request)
	s.awaitedRequests.Store(request, ctx)
	defer s.awaitedRequests.Delete(request)
	// IsDrained sees every request that passes this check. The sender tries again, until its view has the draining too.
	if self := s.remote.getView().membersByName[s.name]; self != nil && self.isDraining || s.isLeaving.Load() {
		return nil, s.newDrainingError()
	}

	results := s.checkPresentCopies(ctx, replicas)
	var volatileIndexes []int
	var group errgroup.Group
	group.SetLimit(persistConcurrency)
	for index, replica := range replicas {
		if results[index] != nil {
			continue
		}
		if results[index] = s.checkReplicaLimit(ctx, request, replica, pins[index]); results[index] != nil {
			continue
		}
		if replica.GetIsHandover() && !replica.GetIsBackup() {
			group.Go(func() error {
				results[index] = s.acceptHandover(ctx, pins[index], replica, request.GetPurpose())
				return ctx.Err()
			})
			continue
		}
		if replica.GetIsBackup() {
			group.Go(func() error {
				results[index] = s.acceptBackup(ctx, pins[index], replica, request.GetPurpose())
				return ctx.Err()
			})
			continue
		}
		if s.store.isDurable(pins[index]) {
			continue
		}
		volatileIndexes = append(volatileIndexes, index)
		// Each build pins its whole workspace, and must not hash it all again.
		if s.store.isIntactReplica(pins[index].id) {
			continue
		}
		group.Go(func() error {
			results[index] = s.admitCopy(pins[index].id, request.GetPurpose(), func() error {
				return s.ensureCopy(ctx, pins[index].id, pins[index].builds.getNewestBuild(), replica, request.GetPurpose())
			})
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}

	var obtained []replicaPins
	for _, index := range volatileIndexes {
		if results[index] == nil {
			obtained = append(obtained, pins[index])
		}
	}
	durabilityError := s.store.makeDurable(obtained)
	if errors.Is(durabilityError, errAbsent) {
		return nil, durabilityError // a copy was discarded meanwhile, so a repeated request succeeds
	}
	for _, replica := range replicas {
		s.store.recordDelegation(replica)
	}
	for _, index := range volatileIndexes {
		results[index] = cmp.Or(results[index], durabilityError)
	}
	response := &pb.PersistResponse{}
	for index, err := range results {
		if err != nil {
			response.Failures = append(response.Failures, &pb.PersistFailure{
				Index: uint32(index), Lost: errors.Is(err, ErrLost), LacksSpace: errors.Is(err, errNoSpace), IsAbsent: errors.Is(err, errTransferForbidden), Message: err.Error(),
			})
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, err // IsDrained may have ignored the request.
	}
	if s.isLeaving.Load() {
		return nil, s.newDrainingError() // The Departure may lack these copies.
	}
	return response, nil
}

// checkPresentCopies applies ForbidsTransfer and RequiresVerification, and returns an error or nil for each of replicas, whose references must be valid.
func (s *Service) checkPresentCopies(ctx context.Context, replicas []*pb.ArtifactReplica) []error {
	results := make([]error, len(replicas))
	var group errgroup.Group
	group.SetLimit(persistConcurrency)
	for index, replica := range replicas {
		if id := getContentID(replica); replica.GetForbidsTransfer() && s.store.findCopy(id) == nil {
			results[index] = errTransferForbidden
		} else if replica.GetRequiresVerification() {
			group.Go(func() error {
				if err := s.store.readCopy(id, writerFunc(func([]byte) error { return ctx.Err() })); !errors.Is(err, errAbsent) {
					results[index] = err
				}
				return nil
			})
		}
	}
	_ = group.Wait() // No function of the group returns an error.
	return results
}

func (s *Service) newDrainingError() error {
	return status.Errorf(codes.FailedPrecondition, "node %s is draining", s.name)
}

// ensureCopy gives this node a verified and pinned copy, from the inline content if there is any.
func (s *Service) ensureCopy(ctx context.Context, id contentID, build ids.Build, replica *pb.ArtifactReplica, purpose pb.PersistPurpose) error {
	if replica.Content == nil {
		if id.size > inlineSize {
			defer s.startWriteback(id)()
		}
		if purpose != pb.PersistPurpose_PERSIST_PURPOSE_UNSPECIFIED {
			return s.fetchForRepair(ctx, build, replica.GetArtifact())
		}
		return s.FetchArtifact(ctx, build, replica.GetArtifact())
	}
	err := s.verifyLocalCopy(id, build)
	if errors.Is(err, errAbsent) {
		_, err = s.store.writeCopy(bytes.NewReader(replica.GetContent()), pinFetched, func(actual contentID) (pinKey, error) {
			// A cancelled sync must not publish the copy. A repair keeps it, as in fetchForRepair.
			if purpose == pb.PersistPurpose_PERSIST_PURPOSE_UNSPECIFIED && ctx.Err() != nil {
				return pinKey{}, ctx.Err()
			}
			return pinKey{build: build}, id.checkMatch(actual)
		})
	}
	return err
}

// fetchForRepair is FetchArtifact, but the transfer outlives ctx and ends only for lack of progress. The sender's timeout
// cannot tell a slow link from a hung disk, and its next request joins the transfer.
func (s *Service) fetchForRepair(ctx context.Context, build ids.Build, ref *pb.ArtifactRef) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	_, err := waitForCall(ctx, func() (struct{}, error) { return struct{}{}, s.FetchArtifact(s.repairContext, build, ref) })
	return err
}

// waitForCall returns the result of call, or the error of ctx if that ends first. call then continues in the background.
func waitForCall[Result any](ctx context.Context, call func() (Result, error)) (Result, error) {
	var result, zero Result
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

// startWriteback has the disk write id while it is fetched or verified, which leaves little for
// the fsync that follows.
func (s *Service) startWriteback(id contentID) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		requestWriteback(s.store.disk.getObjectPath(id.digest))
		for wakeup.SleepFor(ctx, writebackInterval) {
			if temporary := s.fetches.findTemporary(id); temporary != nil {
				requestWriteback(temporary.file.Name())
			}
		}
	}()
	return cancel
}

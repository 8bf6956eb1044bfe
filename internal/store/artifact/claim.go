package artifact

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// A reference from a client proves nothing, because knowing a digest must give no access. A node therefore claims the
// artifact: it asks whether the build pins it at its holder, and then records a pin of its own, with or without a copy.

// prefetchConcurrency bounds the large artifacts that one call of FetchPinned reads at once.
const prefetchConcurrency = 32

type claimKey struct {
	build        ids.Build
	id           contentID
	hint         locationHint
	needsContent bool
}

func (k claimKey) getLength() int64 {
	if k.needsContent {
		return k.id.size
	}
	return 0
}

// claim is a request in progress, which concurrent callers share.
type claim struct {
	claimKey
	done chan struct{}
	// err and isAbandoned are valid once done is closed. isAbandoned means that the context of the first caller has ended.
	err         error
	isAbandoned bool
}

// FetchPinned gives this node a copy of each of refs. It returns ErrLost unless build pins each, here or at the node that the reference names.
// It searches no other nodes for a copy, since its caller can have it recomputed: the error is ErrLost as soon as the holder is dead or has none.
func (s *Service) FetchPinned(ctx context.Context, build ids.Build, refs ...*pb.ArtifactRef) error {
	keys := make([]claimKey, len(refs))
	for index, ref := range refs {
		id, err := parseRef(ref)
		if err != nil {
			return err
		}
		keys[index] = claimKey{build, id, getHint(ref), id.size <= rangeSize}
	}
	if err := cmp.Or(s.claimArtifacts(ctx, keys)...); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(prefetchConcurrency)
	for index, key := range keys {
		if s.store.findCopy(key.id) == nil {
			group.Go(func() error {
				return s.prefetchCopy(ctx, stagedKey{key.id, refs[index].GetExecutable()}, build, readOptions{hint: key.hint, isRecomputable: true})
			})
		}
	}
	return group.Wait()
}

// claimArtifacts returns the result for each of keys. A success need not leave a copy of a popular artifact, which is read from its tree instead.
func (s *Service) claimArtifacts(ctx context.Context, keys []claimKey) []error {
	results, claims := make([]error, len(keys)), make([]*claim, len(keys))
	batches := map[locationHint][]*claim{}
	for index, key := range keys {
		isPinned, hasCopy := s.store.describeCopy(key.id, key.build)
		key.needsContent = key.needsContent && !hasCopy
		switch {
		case isPinned && !key.needsContent:
		case key.hint.node == s.name || key.hint.node == "":
			results[index] = newUnpinnedError(key)
		default:
			found, isShared := s.claims.LoadOrStore(key, &claim{claimKey: key, done: make(chan struct{})})
			if claims[index] = found.(*claim); !isShared {
				batches[key.hint] = append(batches[key.hint], claims[index])
			}
		}
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, batch := range batches {
		for _, part := range splitBySize(batch, rangeCount, rangeSize, (*claim).getLength) {
			calls.Go(func() { s.runClaims(ctx, part) })
		}
	}
	for index, shared := range claims {
		if shared == nil {
			continue
		}
		select {
		case <-shared.done:
			if results[index] = shared.err; shared.isAbandoned && ctx.Err() == nil {
				results[index] = s.claimArtifacts(ctx, keys[index:index+1])[0]
			}
		case <-ctx.Done():
			results[index] = ctx.Err()
		}
	}
	return results
}

func newUnpinnedError(key claimKey) error {
	return fmt.Errorf("%w: node %q has no copy of %s for build %d", ErrLost, key.hint.node, key.id.digest, key.build)
}

// runClaims completes claims, which have one build and one hint.
func (s *Service) runClaims(ctx context.Context, claims []*claim) {
	hint := claims[0].hint
	request := &pb.ReadRangesRequest{Build: claims[0].build, Holder: hint.node, ReplicaGroup: uint64(hint.group), Reader: s.name}
	for _, c := range claims {
		request.Ranges = append(request.Ranges, &pb.ArtifactRange{Digest: c.id.digest[:], Size: c.id.size, Length: uint32(c.getLength())})
	}
	response, err := s.requestRanges(ctx, request)
	for index, c := range claims {
		if c.err = err; err == nil {
			c.err = s.acceptRange(c.claimKey, response.Ranges[index])
		}
		c.isAbandoned = c.err != nil && ctx.Err() != nil
		s.claims.Delete(c.claimKey)
		close(c.done)
	}
}

// requestRanges asks the proxy, if there is one and it works, and otherwise the holder.
func (s *Service) requestRanges(ctx context.Context, request *pb.ReadRangesRequest) (*pb.ReadRangesResponse, error) {
	if proxy := s.selectProxy(locationHint{request.Holder, replicaGroup(request.ReplicaGroup)}); proxy != nil {
		callContext, cancel := context.WithTimeout(ctx, likelyHolderTimeout)
		defer cancel()
		response, err := callStore(callContext, s.remote, proxy.GetName(), pb.ArtifactStoreServiceClient.ReadRanges, request)
		if err == nil {
			return response, checkRanges(request, response)
		}
		if status.Code(err) == codes.NotFound {
			return nil, newDeadHolderError(request.Holder)
		}
	}
	return s.remote.readFromHolder(ctx, request)
}

// selectProxy returns the node to ask instead of the holder, or nil. For an input that is this node's parent
// in the tree of its group, which keeps a copy. For an output it is a dedicated router, which all nodes talk to anyway.
// The pairs of nodes that must connect then depend neither on the artifacts nor on their holders.
func (s *Service) selectProxy(hint locationHint) *member {
	view := s.remote.getView()
	isUsable := func(m *member) bool { return s.remote.isResponsive(m) && !s.remote.isSelf(m) }
	if hint.group.isInputGroup() {
		ancestors := view.listAncestors(hint.group, s.name)
		if index := slices.IndexFunc(ancestors, isUsable); index >= 0 {
			return ancestors[index]
		}
		return nil
	}
	holder := view.membersByName[hint.node]
	if holder == nil {
		return nil
	}
	return view.selectMember(replicaGroup(holder.nameHash), func(m *member) bool { return m.isRouter && isUsable(m) })
}

// acceptRange pins the artifact of key, and stores its content if result has it.
func (s *Service) acceptRange(key claimKey, result *pb.RangeContent) error {
	if result.GetIsLost() {
		return newUnpinnedError(key)
	}
	if !key.needsContent || len(result.GetChunks()) == 0 && key.id.size > 0 {
		return s.store.pinObject(key.id, key.build)
	}
	temporary, err := s.store.createTemporary(io.Discard)
	if err != nil {
		return err
	}
	defer temporary.close()
	err = handleChunks(result.GetChunks(), func(chunk *pb.ArtifactChunk) error {
		yieldBeforeChunk(int(chunk.GetSize()))
		return temporary.writeChunk(chunk)
	})
	if err == nil {
		err = s.store.commitFetched(temporary, key.id, s.remote.getView().membersByName[key.hint.node], key.build)
	}
	if errors.Is(err, ErrCorrupt) {
		return s.store.pinObject(key.id, key.build) // the read that follows has its sources verify
	}
	return err
}

package userfilecache

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

func TestMain(m *testing.M) {
	// The encoder creates a channel at its first use, which must not belong to a bubble of package synctest.
	EncodeMessage(&pb.FileHints{Umask: 1})
	m.Run()
}

const (
	roundTrip = 5 * time.Millisecond
	groupSize = 20
)

// fakePool is a relay whose client answers each lookup with a group of files. The size of each is its version.
type fakePool struct {
	relay                                      *Relay
	version                                    atomic.Uint32
	isFailing                                  atomic.Bool
	clientQueryCount, queryCount, responseSize atomic.Int64
	nodeCount                                  int
}

func newFakePool() *fakePool { return &fakePool{relay: NewRelay()} }

func (p *fakePool) requestFromClient(_ context.Context, encoded []byte) ([]byte, error) {
	p.clientQueryCount.Add(1)
	query, answer := &pb.FileQuery{}, &pb.FileAnswer{InvalidationCount: p.version.Load()}
	time.Sleep(roundTrip)
	if err := query.UnmarshalVT(encoded); err != nil || p.isFailing.Swap(false) {
		return nil, errors.Join(err, errors.New("the client is unreachable"))
	}
	directory, _ := SplitPath(query.Path)
	filter := &pb.NameFilter{Directory: directory, Hashes: []uint32{HashName("0")}}
	for index := 0; index < groupSize && query.Path != ""; index++ {
		path := fmt.Sprint(directory, "/", index)
		proof := Secret(sha256.Sum256([]byte(path))).ComputeProof("alice")
		answer.Facts = append(answer.Facts, &pb.FileFact{Path: path, Kind: pb.FileKind_FILE_KIND_REGULAR, Size: int64(answer.InvalidationCount), Proof: proof})
		answer.Filters = []*pb.NameFilter{filter}
	}
	return EncodeMessage(answer), nil
}

func (p *fakePool) newTable() *Table {
	p.nodeCount++
	node := ids.Node(fmt.Sprint("node-", p.nodeCount))
	return NewTable(func(ctx context.Context, query []byte) ([]byte, error) {
		time.Sleep(roundTrip)
		response, err := p.relay.AnswerQuery(ctx, node, query, p.requestFromClient)
		p.queryCount.Add(1)
		p.responseSize.Add(int64(len(response)))
		return response, err
	})
}

func openView(t *testing.T, table *Table, hints *pb.FileHints) *View {
	view, err := table.OpenView(EncodeMessage(hints))
	require.NoError(t, err)
	return view
}

func TestFirstWaveSendsFewQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, slotCount, directoryCount = 600, 2, 60
		pool, startTime := newFakePool(), time.Now()
		var commands sync.WaitGroup
		for range nodeCount {
			table := pool.newTable()
			for range slotCount {
				view := openView(t, table, &pb.FileHints{})
				commands.Go(func() {
					for directory := range directoryCount {
						for _, name := range []string{"0", "1", "absent"} {
							if fact, err := view.FindFact(t.Context(), fmt.Sprint("/", directory), name, ""); err != nil || (fact == nil) != (name == "absent") {
								t.Errorf("the fact of %d/%s is %v, with the error %v", directory, name, fact, err)
							}
						}
					}
				})
			}
		}
		commands.Wait()
		t.Logf("%d queries, %d bytes, %v", pool.queryCount.Load(), pool.responseSize.Load(), time.Since(startTime))
		require.EqualValues(t, directoryCount+1, pool.clientQueryCount.Load())
		require.Less(t, pool.queryCount.Load(), int64(nodeCount*directoryCount/8))
		require.Less(t, time.Since(startTime), 3*directoryCount*2*roundTrip)
	})
}

func TestNodeWithManySlotsGetsEachFactAFewTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, slotCount, directoryCount, lookupCount = 120, 27, 60, 50
		pool := newFakePool()
		var commands sync.WaitGroup
		for node := range nodeCount {
			table := pool.newTable()
			for slot := range slotCount {
				view, random := openView(t, table, &pb.FileHints{}), rand.New(rand.NewPCG(uint64(node), uint64(slot)))
				commands.Go(func() {
					for range lookupCount {
						if fact, err := view.FindFact(t.Context(), fmt.Sprint("/", random.IntN(directoryCount)), fmt.Sprint(random.IntN(groupSize)), ""); fact == nil {
							t.Errorf("a lookup has found no fact, with the error %v", err)
						}
					}
				})
			}
		}
		commands.Wait()
		query, _ := (&pb.FileQuery{Path: "/10/0"}).MarshalVT()
		answer, err := pool.requestFromClient(t.Context(), query)
		require.NoError(t, err)
		copyCount := float64(pool.responseSize.Load()) / float64(nodeCount*directoryCount*len(answer))
		t.Logf("each node has received each fact %.1f times", copyCount)
		require.Less(t, copyCount, 3.0)
	})
}

func TestInvalidationsReachNodesAndTheRelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newFakePool()
		table := pool.newTable()
		getVersions := func(invalidations *pb.Invalidations) (versions []int64) {
			pool.version.Store(invalidations.Count)
			view := openView(t, table, &pb.FileHints{Invalidations: invalidations})
			for _, directory := range []string{"/a", "/b"} {
				fact, err := view.FindFact(t.Context(), directory, "0", "")
				require.NoError(t, err)
				versions = append(versions, fact.Size)
			}
			return versions
		}
		require.Equal(t, []int64{0, 0}, getVersions(&pb.Invalidations{}))
		require.Equal(t, []int64{1, 0}, getVersions(&pb.Invalidations{Count: 1, RecentPaths: []string{"/a/0"}}))
		require.Equal(t, []int64{1, 2}, getVersions(&pb.Invalidations{Count: 2, RecentPaths: []string{"/a/0", "/b/0"}}))
		require.Equal(t, []int64{9, 9}, getVersions(&pb.Invalidations{Count: 9, RecentPaths: []string{"/c"}}), "after missed invalidations")
	})
}

func TestFailedQueryIsNotCached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newFakePool()
		view := openView(t, pool.newTable(), &pb.FileHints{})
		pool.isFailing.Store(true)
		_, err := view.FindFact(t.Context(), "/a", "0", "")
		require.ErrorContains(t, err, "the client is unreachable")
		fact, err := view.FindFact(t.Context(), "/a", "0", "")
		require.NoError(t, err)
		require.Equal(t, "/a/0", fact.Path)
	})
}

func TestProofDependsOnContentAndUser(t *testing.T) {
	hasher := NewHasher()
	_, err := hasher.AddContent(bytes.NewReader([]byte("content")))
	require.NoError(t, err)
	digest, secret := hasher.FinishContent()
	require.Equal(t, new(sha256.Sum256([]byte("content")))[:], digest)
	other, _, err := ComputeSecret(bytes.NewReader([]byte("Content")))
	require.NoError(t, err)
	for _, wrong := range [][]byte{secret.ComputeProof("bob"), other.ComputeProof("alice"), Secret(digest).ComputeProof("alice")} {
		require.NotEqual(t, secret.ComputeProof("alice"), wrong)
	}
}

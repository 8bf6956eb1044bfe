package userfilecache

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"allstop/internal/base/metrics"
	"allstop/internal/base/pb"
)

// QueryFunc sends an encoded query toward the client, and returns the encoded response.
type QueryFunc = func(ctx context.Context, query []byte) ([]byte, error)

// ErrNoContent reports that the client does not have the content of a fact.
var ErrNoContent = errors.New("neither the pool nor the client has its content")

var (
	queryCount = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "allstop_file_queries_total", Help: "Questions that this node has asked about the files of clients.",
	})
	answerBytes = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "allstop_file_answer_bytes_total", Help: "Size of the answers to those questions.",
	})
)

var errClosed = errors.New("the build has ended")

// Table is one node's cache of the facts of one build. It is safe for concurrent use.
type Table struct {
	mutex sync.RWMutex
	// sendQuery is nil after Close.
	sendQuery QueryFunc
	factSet
	// flights has a channel for each query under way, which closes at its end.
	flights            map[key]chan struct{}
	hasRememberedFacts bool
	invalidationCount  uint32
}

// NewTable returns an empty table that asks a Relay through sendQuery.
func NewTable(sendQuery QueryFunc) *Table {
	return &Table{sendQuery: sendQuery, factSet: newFactSet(), flights: map[key]chan struct{}{}}
}

// Close makes later lookups fail, and frees the memory of the table and its build.
func (t *Table) Close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sendQuery, t.factSet = nil, newFactSet()
}

func (t *Table) applyInvalidations(invalidations *pb.Invalidations) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if invalidations.GetCount() <= t.invalidationCount {
		return
	}
	paths, missedCount := invalidations.RecentPaths, int(invalidations.Count-t.invalidationCount)
	if t.invalidationCount = invalidations.Count; missedCount > len(paths) {
		t.factSet, t.hasRememberedFacts = newFactSet(), false
		return
	}
	for _, path := range paths[len(paths)-missedCount:] {
		t.removePath(path)
	}
}

// resolveQuery returns nil if the client's answer has no fact for query.
func (t *Table) resolveQuery(ctx context.Context, query *pb.FileQuery) (*pb.FileFact, error) {
	for {
		t.mutex.Lock()
		if fact := t.findFact(getQueryKey(query)); fact != nil && !hasLostArtifact(fact, query) {
			t.mutex.Unlock()
			return fact, nil
		}
		next := query
		if !t.hasRememberedFacts && query.Kind != pb.FileQueryKind_FILE_QUERY_KIND_CONTENT {
			next = &pb.FileQuery{}
		}
		if flight := t.flights[getQueryKey(next)]; flight != nil {
			t.mutex.Unlock()
			select {
			case <-flight:
				continue
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		if fact, err := t.sendQueryAndUnlock(ctx, next); err != nil || next == query {
			return fact, err
		}
	}
}

func hasLostArtifact(fact *pb.FileFact, query *pb.FileQuery) bool {
	return query.LostArtifact != nil && query.LostArtifact.EqualVT(fact.Artifact)
}

func (t *Table) sendQueryAndUnlock(ctx context.Context, query *pb.FileQuery) (*pb.FileFact, error) {
	k, flight, sendQuery := getQueryKey(query), make(chan struct{}), t.sendQuery
	t.flights[k] = flight
	query.InvalidationCount = t.invalidationCount
	t.mutex.Unlock()
	answers, err := exchangeMessages(ctx, sendQuery, query)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.flights, k)
	if close(flight); err != nil {
		return nil, fmt.Errorf("ask the client: %w", err)
	}
	t.hasRememberedFacts = t.hasRememberedFacts || k == key{}
	for _, answer := range answers {
		if answer.InvalidationCount >= t.invalidationCount && !query.IsPrivate {
			t.addAnswer(answer)
		}
	}
	facts := answers[len(answers)-1].Facts
	if index := slices.IndexFunc(facts, func(fact *pb.FileFact) bool { return slices.Contains(listFactKeys(fact), k) }); index >= 0 {
		return facts[index], nil
	}
	return nil, nil
}

// exchangeMessages returns at least one answer.
func exchangeMessages(ctx context.Context, sendQuery QueryFunc, query *pb.FileQuery) (answers []*pb.FileAnswer, err error) {
	if sendQuery == nil {
		return nil, errClosed
	}
	encoded, _ := query.MarshalVT() // As in EncodeMessage.
	if encoded, err = sendQuery(ctx, encoded); err != nil {
		return nil, err
	}
	queryCount.Inc()
	answerBytes.Add(float64(len(encoded)))
	batch := &pb.FileAnswerBatch{}
	if err = batch.UnmarshalVT(encoded); err == nil && len(batch.Answers) == 0 {
		err = errors.New("the response has no answer")
	}
	for index := 0; index < len(batch.Answers) && err == nil; index++ {
		answers = append(answers, &pb.FileAnswer{})
		err = DecodeMessage(batch.Answers[index], answers[index])
	}
	return answers, err
}

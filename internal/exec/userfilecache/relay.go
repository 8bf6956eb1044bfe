package userfilecache

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
)

// In the first wave of a build, all nodes need the same facts one after another. The first nodes to ask are answered
// at once, and so run ahead. The others are paced, and each response brings them all that has been logged meanwhile.
// More nodes therefore make responses larger, not more frequent.
const (
	// popularQueryCount is the number of queries for one answer from which it is logged, and later queries are paced.
	popularQueryCount = 3
	// pacedBytesPerSecond leaves most of a controller's link to stops. Each response costs responseOverhead in addition to its size.
	pacedBytesPerSecond = 40 << 20
	responseOverhead    = 16 << 10
	burstSize           = 2 << 20
	// maxBacklogSize bounds the logged answers in one response. A node that is further behind skips the oldest.
	maxBacklogSize = 512 << 10
	// maxCacheSize bounds the memory of a Relay, in which each key takes about keySize bytes.
	maxCacheSize = 32 << 20
	keySize      = 128
)

// Relay answers the queries of one build's nodes, and asks the client each question once. It is safe for concurrent use.
type Relay struct {
	limiter *rate.Limiter
	mutex   sync.Mutex
	cache   *answerCache
}

// answerCache holds answers that are no older than invalidationCount.
type answerCache struct {
	invalidationCount uint32
	answers           map[key]*cachedAnswer
	log               []*cachedAnswer
	// loggedKeys is the set of the keys of the answers in log. Concurrent queries in one directory get answers with the same facts.
	loggedKeys map[key]bool
	// sentLengths has the length of log at each node's last response. The node's own count would lag behind its concurrent queries.
	sentLengths map[ids.Node]int
	size        int
}

type cachedAnswer struct {
	// done closes once the client has answered. encoded is nil if it has not.
	done    chan struct{}
	encoded []byte
	keys    []key
	// queryCount is guarded by the relay's mutex.
	queryCount int
}

// NewRelay returns an empty Relay.
func NewRelay() *Relay {
	return &Relay{limiter: rate.NewLimiter(pacedBytesPerSecond, burstSize), cache: newAnswerCache(0)}
}

func newAnswerCache(invalidationCount uint32) *answerCache {
	return &answerCache{invalidationCount: invalidationCount, answers: map[key]*cachedAnswer{}, loggedKeys: map[key]bool{}, sentLengths: map[ids.Node]int{}}
}

// logAnswer appends answer to the log, unless that has all its facts.
func (c *answerCache) logAnswer(answer *cachedAnswer) {
	knownCount := len(c.loggedKeys)
	for _, k := range answer.keys {
		c.loggedKeys[k] = true
	}
	if answer.keys = nil; len(c.loggedKeys) > knownCount {
		c.log = append(c.log, answer)
	}
}

// AnswerQuery returns the response to a query of the Table of node. It blocks for the client, and while it paces the response.
func (r *Relay) AnswerQuery(ctx context.Context, node ids.Node, encodedQuery []byte, requestFromClient QueryFunc) ([]byte, error) {
	query := &pb.FileQuery{}
	if err := query.UnmarshalVT(encodedQuery); err != nil {
		return nil, err
	}
	if query.IsPrivate {
		answer, err := requestFromClient(ctx, encodedQuery)
		if err != nil {
			return nil, err
		}
		return (&pb.FileAnswerBatch{Answers: [][]byte{answer}}).MarshalVT()
	}
	for {
		cache, answer, isNew := r.findAnswer(query)
		if isNew {
			encoded, err := requestFromClient(ctx, encodedQuery)
			if err := r.finishAnswer(cache, getQueryKey(query), answer, encoded, err); err != nil {
				return nil, err
			}
		}
		select {
		case <-answer.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if answer.encoded != nil {
			return r.createResponse(ctx, node, cache, answer)
		}
	}
}

// findAnswer sets isNew if the caller must ask the client, and then call finishAnswer.
func (r *Relay) findAnswer(query *pb.FileQuery) (cache *answerCache, answer *cachedAnswer, isNew bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if query.InvalidationCount > r.cache.invalidationCount || r.cache.size > maxCacheSize {
		r.cache = newAnswerCache(max(query.InvalidationCount, r.cache.invalidationCount))
	}
	k := getQueryKey(query)
	if answer = r.cache.answers[k]; answer != nil && query.LostArtifact == nil {
		return r.cache, answer, false
	}
	answer = &cachedAnswer{done: make(chan struct{})}
	r.cache.answers[k] = answer
	return r.cache, answer, true
}

// finishAnswer records what the client has returned for k, and makes it the answer for all the facts that it has.
func (r *Relay) finishAnswer(cache *answerCache, k key, answer *cachedAnswer, encoded []byte, err error) error {
	defer close(answer.done)
	decoded := &pb.FileAnswer{}
	if err == nil {
		err = DecodeMessage(encoded, decoded)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// The client may have the content later.
	if err != nil || k.kind == pb.FileQueryKind_FILE_QUERY_KIND_CONTENT && len(decoded.Facts) == 0 {
		delete(cache.answers, k)
	}
	if err != nil {
		return err
	}
	if answer.encoded = encoded; encoded == nil {
		answer.encoded = []byte{}
	}
	cache.size += len(encoded) + keySize*len(decoded.Facts)
	for _, fact := range decoded.Facts {
		for _, factKey := range listFactKeys(fact) {
			answer.keys = append(answer.keys, factKey)
			// An answer about a directory's children does not replace the one with its filter.
			if cache.answers[factKey] == nil || factKey.kind == pb.FileQueryKind_FILE_QUERY_KIND_CONTENT {
				cache.answers[factKey] = answer
			}
		}
	}
	return nil
}

func (r *Relay) createResponse(ctx context.Context, node ids.Node, cache *answerCache, answer *cachedAnswer) ([]byte, error) {
	r.mutex.Lock()
	if answer.queryCount++; answer.queryCount == popularQueryCount {
		cache.logAnswer(answer)
	}
	isPaced := answer.queryCount > popularQueryCount
	r.mutex.Unlock()
	if isPaced {
		if err := r.limiter.WaitN(ctx, responseOverhead); err != nil {
			return nil, err
		}
	}
	r.mutex.Lock()
	backlog := cache.log[cache.sentLengths[node]:]
	cache.sentLengths[node] = len(cache.log)
	r.mutex.Unlock()
	batch, size := &pb.FileAnswerBatch{}, 0
	for _, logged := range slices.Backward(backlog) {
		if logged != answer && size+len(logged.encoded) <= maxBacklogSize {
			batch.Answers, size = append(batch.Answers, logged.encoded), size+len(logged.encoded)
		}
	}
	slices.Reverse(batch.Answers)
	batch.Answers = append(batch.Answers, answer.encoded)
	if isPaced {
		r.limiter.ReserveN(time.Now(), min(size+len(answer.encoded), burstSize))
	}
	return batch.MarshalVT()
}

package client

import (
	"encoding/json"
	"strconv"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"allstop/internal/net/transport"
)

// PoolIdentity holds the id of the first pool that has answered, or 0. Pools may share a certificate authority,
// and a build id has a meaning only within one of them. It is safe for concurrent use.
type PoolIdentity struct{ id atomic.Uint64 }

// MarshalJSON encodes the id, for a child process.
func (p *PoolIdentity) MarshalJSON() ([]byte, error) { return json.Marshal(p.id.Load()) }

// UnmarshalJSON decodes the result of MarshalJSON.
func (p *PoolIdentity) UnmarshalJSON(data []byte) error {
	var id uint64
	err := json.Unmarshal(data, &id)
	p.id.Store(id)
	return err
}

// checkTrailer records the first pool id in the trailer of a response, and returns UNAVAILABLE for any other.
func (p *PoolIdentity) checkTrailer(trailer metadata.MD) error {
	for _, text := range trailer.Get(transport.PoolIDKey) {
		id, _ := strconv.ParseUint(text, 16, 64) // A malformed id matches no pool.
		p.id.CompareAndSwap(0, id)
		if expected := p.id.Load(); id != expected {
			return status.Errorf(codes.Unavailable, "the controller belongs to another pool: its pool id is %016x, expected %016x", id, expected)
		}
	}
	return nil
}

package client

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/durablefile"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
)

// knownPool records that a client's only address has led to a pool of several controllers. The others may have revoked
// that controller since, which can then answer only as a pool of one: a new one, or its own from before the growth.
type knownPool struct {
	PoolID uint64 `json:"pool_id"`
	// HistoryIndex is from the first answer with several controllers. A later reduction to one has a higher index.
	HistoryIndex uint64 `json:"history_index"`
}

// checkKnownPool refuses the answer of a pool of one at address that does not continue the knownPool, and records a pool of several.
func checkKnownPool(credentials *identity.Credentials, address string, answer *pb.RevocationList) error {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return nil //nolint:nilerr // Without a record, each contact is a first one.
	}
	key := sha256.Sum256(slices.Concat(credentials.GetCertificate().Leaf.AuthorityKeyId, []byte(address)))
	path := filepath.Join(cacheDirectory, "allstop", "pools", fmt.Sprintf("%x", key[:16]))
	var known knownPool
	content, _ := os.ReadFile(path)
	_ = json.Unmarshal(content, &known) // A missing or damaged file records nothing.
	switch isSamePool := known.PoolID == answer.PoolId; {
	case len(answer.ControllerAddresses) > 1:
		if !isSamePool && answer.PoolId != 0 && os.MkdirAll(filepath.Dir(path), 0o700) == nil {
			content, _ = json.Marshal(knownPool{answer.PoolId, answer.HistoryIndex})
			_ = durablefile.ReplaceFile(path, content, 0o600) // A read-only cache must not fail the request.
		}
		return nil
	case known.PoolID == 0, isSamePool && answer.HistoryIndex >= known.HistoryIndex:
		return nil
	}
	// The code lets the client wait for a controller that is catching up.
	return status.Errorf(codes.Unavailable, "the controller was one of several in pool %016x, and now answers alone without their state, so it may be revoked; "+
		"add the others to the client configuration, or if the pool was restored or created anew, remove %s", known.PoolID, path)
}

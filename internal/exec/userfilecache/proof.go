package userfilecache

import (
	"crypto/sha256"
	"hash"
	"io"
	"sync"
)

const (
	// secretSuffix does not begin like the padding of SHA-256, so no length extension derives a secret from a digest.
	secretSuffix = "allstop: proof of possession"
	proofSize    = 20
)

// Secret identifies content as its digest does, but only a holder of the content can compute it. Digests appear in
// handles, logs and lock files. A secret never leaves the client or the nodes.
type Secret [sha256.Size]byte

// ComputeProof returns pb.FileFact.Proof for the builds of user. It is of no use to another user who sees it.
func (s Secret) ComputeProof(user string) []byte {
	digest := sha256.Sum256(append(append(make([]byte, 0, 128), s[:]...), user...))
	return digest[:proofSize]
}

// Hasher computes the digest and the secret of content in one pass.
type Hasher struct{ hash.Hash }

// NewHasher returns a Hasher of empty content.
func NewHasher() Hasher { return Hasher{sha256.New()} }

// FinishContent must be the last call.
func (h Hasher) FinishContent() (digest []byte, secret Secret) {
	digest = h.Sum(nil)
	h.Write([]byte(secretSuffix))
	return digest, Secret(h.Sum(nil))
}

var bufferPool = sync.Pool{New: func() any { return new([64 << 10]byte) }}

// AddContent hashes the rest of content, and returns its size.
func (h Hasher) AddContent(content io.Reader) (int64, error) {
	buffer := bufferPool.Get().(*[64 << 10]byte)
	defer bufferPool.Put(buffer)
	// The wrapper hides WriteTo, which would allocate a buffer of its own.
	return io.CopyBuffer(h.Hash, struct{ io.Reader }{content}, buffer[:])
}

// ComputeSecret returns the secret and the size of the rest of content.
func ComputeSecret(content io.Reader) (Secret, int64, error) {
	hasher := NewHasher()
	size, err := hasher.AddContent(content)
	_, secret := hasher.FinishContent()
	return secret, size, err
}

// Package userfilecache carries what a client knows about its user's files to the nodes of its build.
//
// A Table on each node and a Relay in the coordinator cache the client's answers. Both may be stale, because the client
// accepts a result only after it has verified the facts that the command used. journal/user-files.md has the reasons.
package userfilecache

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"
)

// maxMessageSize bounds a decompressed message.
const maxMessageSize = 256 << 20

// The constructors fail only for invalid options.
var (
	encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(128<<10), zstd.WithEncoderConcurrency(2))
	decoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxMessageSize))
)

// EncodeMessage returns message as one Zstandard frame with a checksum.
func EncodeMessage(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, _ := message.MarshalVT() // Generated code fails only for a well-known type.
	return encoder.EncodeAll(encoded, nil)
}

// DecodeMessage reverses EncodeMessage.
func DecodeMessage(compressed []byte, message interface{ UnmarshalVT([]byte) error }) error {
	encoded, err := decoder.DecodeAll(compressed, nil)
	if err == nil {
		err = message.UnmarshalVT(encoded)
	}
	if err != nil {
		return fmt.Errorf("decode a %T of %d bytes: %w", message, len(compressed), err)
	}
	return nil
}

// HashName returns the element of pb.NameFilter.Hashes for name.
func HashName(name string) uint32 { return uint32(xxhash.Sum64String(name)) }

// SplitPath splits a clean absolute path. The directory is empty for "/", as the path of "/" is in all facts.
func SplitPath(path string) (directory, name string) {
	slash := strings.LastIndexByte(path, '/')
	return path[:max(slash, 0)], path[slash+1:]
}

// systemDirectories are the names in "/" below which software is installed for all accounts.
var systemDirectories = []string{"bin", "etc", "gnu", "lib", "lib32", "lib64", "libx32", "nix", "opt", "sbin", "snap", "usr"}

// IsSystemPath reports whether the clean absolute path belongs to the machine's installed software.
func IsSystemPath(path string) bool {
	name, _, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	return slices.Contains(systemDirectories, name)
}

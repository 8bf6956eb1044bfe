package ninjabuild

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"io"
	"strconv"

	"allstop/internal/artifact"
	"allstop/internal/pb"
)

// Each artifact costs three nodes a file with an fsync, and each build a pin, whatever its size. Small files that no edge
// declares, such as headers and test data, are therefore uploaded in packs: the concatenated content of neighbors.
const (
	maxPackedFileSize = 16 << 10
	// maxPackSize bounds what a node fetches and hashes for one such file.
	maxPackSize = 128 << 10
	// A pack ends after one path in meanPackLength, by its hash, so that an added or edited file changes few packs.
	meanPackLength = 64
)

// pack lists the entries of a tree whose content one artifact holds.
type pack []*pb.TreeEntry

// splitPacks gives each of entries its position in a pack.
func splitPacks(entries []*pb.TreeEntry) (packs []pack) {
	var size int64
	isComplete := true
	for _, entry := range entries {
		if isComplete || size+entry.GetFile().Size > maxPackSize {
			packs, size = append(packs, nil), 0
		}
		packs[len(packs)-1] = append(packs[len(packs)-1], entry)
		entry.PackNumber, entry.PackOffset = uint32(len(packs)), uint32(size)
		size += entry.GetFile().Size
		isComplete = crc32.ChecksumIEEE([]byte(entry.Path))%meanPackLength == 0
	}
	return packs
}

func (p pack) getSize() int64 { return int64(p[len(p)-1].PackOffset) + p[len(p)-1].GetFile().Size }

// computeKey returns the key of p in pb.NinjaState.PackDigests.
func (p pack) computeKey() string {
	hash := sha256.New()
	for _, entry := range p {
		hash.Write(entry.GetFile().Digest)
	}
	return hex.EncodeToString(hash.Sum(nil))
}

func (p pack) readContent() ([]byte, error) {
	content := make([]byte, p.getSize())
	for _, entry := range p {
		file, err := openSource(entry.Path)
		if err != nil {
			return nil, err
		}
		part := content[entry.PackOffset:][:entry.GetFile().Size]
		_, err = io.ReadFull(file, part)
		file.Close()
		if digest := sha256.Sum256(part); err != nil || !bytes.Equal(digest[:], entry.GetFile().Digest) {
			return nil, fmt.Errorf("%s changed during the upload: %w", entry.Path, cmp.Or(err, artifact.ErrCorrupt))
		}
	}
	return content, nil
}

// addPacks adds the packs of entries, which belong to tree, to u and to tree. It reads only those that the last upload lacked.
func (u *upload) addPacks(tree *pb.TreeManifest, entries []*pb.TreeEntry, s *state) error {
	packs := splitPacks(entries)
	tree.Packs = make([]*pb.ArtifactRef, len(packs))
	keys, errs := make([]string, len(packs)), make([]error, len(packs))
	forEachIndex(len(packs), func(index int) {
		keys[index] = packs[index].computeKey()
		ref := &pb.ArtifactRef{Digest: s.PackDigests[keys[index]], Size: packs[index].getSize()}
		if tree.Packs[index] = ref; ref.Digest == nil {
			content, err := packs[index].readContent()
			ref.Digest, errs[index] = new(sha256.Sum256(content))[:], err
		}
	})
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	s.PackDigests = make(map[string][]byte, len(packs))
	for index, ref := range tree.Packs {
		s.PackDigests[keys[index]] = ref.Digest
		u.addSource("packs/"+strconv.Itoa(index), artifact.Source{Name: packs[index][0].Path, Artifact: ref, Open: func() (io.ReadCloser, error) {
			content, err := packs[index].readContent()
			return io.NopCloser(bytes.NewReader(content)), err
		}})
	}
	return nil
}

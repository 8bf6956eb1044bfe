package main

import (
	"cmp"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"allstop/test/faults/workload"
)

// replicaCount is the number of copies that repair restores.
const replicaCount = 3

// replicaIndex reads and damages the artifact stores of a local cluster, by their documented format.
type replicaIndex struct {
	cluster *localCluster
	// damaged holds the paths that were ever damaged. Only these are hashed.
	damaged map[string]bool
}

func getObjectDirectory(node member) string {
	return filepath.Join(node.DataDirectory, "artifacts", "objects")
}

// countCopies returns, by digest, the number of intact copies on the nodes other than excluded.
func (r *replicaIndex) countCopies(excluded ...string) map[string]int {
	counts := map[string]int{}
	for _, node := range r.cluster.members {
		if slices.Contains(excluded, node.Name) {
			continue
		}
		entries, _ := os.ReadDir(getObjectDirectory(node)) // Controllers and wiped nodes have none.
		for _, entry := range entries {
			if path := filepath.Join(getObjectDirectory(node), entry.Name()); r.damaged[path] {
				if content, _ := os.ReadFile(path); workload.ComputeDigest(string(content)) != entry.Name() {
					continue
				}
			}
			counts[entry.Name()]++
		}
	}
	return counts
}

func (r *replicaIndex) isReplicated(digests []string, excluded ...string) bool {
	counts := r.countCopies(excluded...)
	return !slices.ContainsFunc(digests, func(digest string) bool { return counts[digest] < replicaCount })
}

// selectAffectedArtifacts returns up to limit of digests: those with the fewest copies beside those of excluded, newest first.
func (r *replicaIndex) selectAffectedArtifacts(digests []string, limit int, excluded ...string) []string {
	counts := r.countCopies(excluded...)
	digests = slices.Clone(digests)
	slices.Reverse(digests)
	slices.SortStableFunc(digests, func(a, b string) int { return cmp.Compare(counts[a], counts[b]) })
	return digests[:min(limit, len(digests))]
}

// damageObjects truncates, or flips one bit in, the newest objects of node, and returns their digests.
func (r *replicaIndex) damageObjects(node member, truncate bool, random *rand.Rand) ([]string, error) {
	const maxObjectCount = 24
	entries, err := os.ReadDir(getObjectDirectory(node))
	if err != nil {
		return nil, err
	}
	var objects []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && info.Size() > 0 {
			objects = append(objects, info)
		}
	}
	slices.SortFunc(objects, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	var digests []string
	for _, object := range objects[:min(maxObjectCount, len(objects))] {
		path := filepath.Join(getObjectDirectory(node), object.Name())
		r.damaged[path] = true
		if err := damageFile(path, random.Int64N(object.Size()), truncate); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		digests = append(digests, object.Name())
	}
	return digests, nil
}

func damageFile(path string, offset int64, truncate bool) error {
	if err := os.Chmod(path, 0o600); err != nil {
		return err
	}
	if truncate {
		return os.Truncate(path, offset)
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	content := make([]byte, 1)
	if _, err = file.ReadAt(content, offset); err == nil {
		content[0] ^= 1
		_, err = file.WriteAt(content, offset)
	}
	return errors.Join(err, file.Close())
}

package congestion

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

const (
	replicaCount = 3
	// repairTimeout is the time until a node is declared dead, and then until its artifacts are repaired.
	repairTimeout = failureDetectionDuration + 30*time.Second
	// downloadCount is the number of the newest artifacts, and of random ones, that are downloaded after each fault.
	downloadCount    = 10
	initialNodeCount = 6
)

var zoneCount = flag.Int("zones", 3, "number of zones in TestArtifactsUnderFaults: 0, or at least 3")

var artifactFaults = []string{"destroy node", "wipe node", "restore old disk", "corrupt disk", "grow, then destroy node", "drain, then wipe node"}

// store is a pool and the artifacts that its builds have synced.
type store struct {
	t         *testing.T
	pool      *harness.Pool
	random    *rand.Rand
	zoneCount int
	// domains maps the name of each node to its failure domain.
	domains map[string]string
	digests []string
	totals  map[string]int
}

// TestArtifactsUnderFaults keeps producing artifacts while the pool changes. Those of ended builds must last too.
func TestArtifactsUnderFaults(t *testing.T) {
	t.Parallel()
	s := newStore(t, *zoneCount, nil)
	defer func() { t.Logf("seed %d: %d synced artifacts, %v", *seed, len(s.digests), s.totals) }()
	s.addNodes(initialNodeCount)
	for faults := range slices.Chunk(shuffleFaults(s.random, artifactFaults), len(artifactFaults)) {
		s.runBuild(faults)
	}
}

func newStore(t *testing.T, zoneCount int, nodeFlags [][]string) *store {
	return &store{t: t, pool: harness.StartPool(t, nil, nodeFlags), random: newRandom(), zoneCount: zoneCount, domains: map[string]string{}, totals: map[string]int{}}
}

// addNodes puts each new node in the smallest zone.
func (s *store) addNodes(count int) {
	for range count {
		if s.zoneCount == 0 {
			node := s.pool.AddNode()
			s.domains[node.Name] = node.Name
			continue
		}
		sizes := make([]int, s.zoneCount)
		for _, node := range s.pool.ListRunningNodes() {
			sizes[s.domains[node.Name][0]-'a']++
		}
		zone := string(rune('a' + slices.Index(sizes, slices.Min(sizes))))
		s.domains[s.pool.AddNode("--label", "zone="+zone).Name] = zone
	}
	s.pool.WaitUntilHealthy()
}

func (s *store) runBuild(faults []string) {
	t, cluster, gate := s.t, s.pool.Client, filepath.Join(s.t.TempDir(), "gate")
	build := cluster.SubmitProgram(readProgram(t, "artifacts.star"), "gate="+gate)
	lineCount := 0
	collectDigests := func() {
		lines := readLog(t, cluster, build)
		for _, line := range lines[lineCount:] {
			s.digests = append(s.digests, line.Text)
		}
		lineCount = len(lines)
	}
	for _, fault := range faults {
		previousCount := lineCount
		harness.WaitUntil(t, "the producers make progress", func() bool {
			collectDigests()
			return lineCount >= previousCount+downloadCount
		})
		s.totals[fault]++
		s.injectFault(fault)
		faultTime := time.Now()
		collectDigests()
		s.checkDownloads()
		s.addNodes(max(0, initialNodeCount-len(s.pool.ListRunningNodes())))
		s.waitForReplicas(faultTime)
		time.Sleep(logRepairDuration)
	}
	require.NoError(t, os.WriteFile(gate, nil, 0o644))
	ended := cluster.WaitForBuild(build)
	require.Equal(t, "succeeded", ended.State, ended.Error)
	collectDigests()
	counts := harness.DecodeJSON[map[string]int](t, ended.Result)
	require.Equal(t, []int{lineCount, lineCount}, []int{counts["synced"], counts["readable synced"]})
	require.Positive(t, counts["readable flushed"])
	for name, count := range counts {
		s.totals[name] += count
	}
}

// injectFault leaves one node down or damaged.
func (s *store) injectFault(fault string) {
	t, nodes := s.t, s.pool.ListRunningNodes()
	s.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	node := nodes[0]
	t.Logf("%s %s: %s of %d nodes", time.Now().Format(time.TimeOnly), fault, node.Name, len(nodes))
	switch fault {
	case "grow, then destroy node":
		s.addNodes(3)
	case "drain, then wipe node":
		for _, drained := range nodes[1:max(2, len(nodes)-initialNodeCount+2)] {
			s.pool.Client.RunAllstop("drain", drained.Name).RequireSuccess(t)
			drained.KillProcess()
			s.pool.Client.RunAllstop("nodes", "remove", drained.Name).RequireSuccess(t)
			s.totals["drained nodes"]++
		}
	}
	node.KillProcess()
	switch fault {
	case "destroy node", "grow, then destroy node":
		return
	case "wipe node", "drain, then wipe node":
		require.NoError(t, os.RemoveAll(node.DataDirectory))
	case "restore old disk":
		s.removeNewerHalf(node)
	case "corrupt disk":
		s.corruptObjects(node)
	}
	node.StartProcess()
}

func getObjectPath(node *harness.Daemon, digest string) string {
	return filepath.Join(node.DataDirectory, "artifacts", "objects", digest)
}

// removeNewerHalf removes the later half of the synced objects, and of each file of pins.
func (s *store) removeNewerHalf(node *harness.Daemon) {
	for _, digest := range s.digests[len(s.digests)/2:] {
		require.NoError(s.t, os.RemoveAll(getObjectPath(node, digest)))
	}
	paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "artifacts", "pins", "*"))
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(s.t, err)
		require.NoError(s.t, os.Truncate(path, info.Size()/2))
	}
}

func (s *store) corruptObjects(node *harness.Daemon) {
	paths, _ := filepath.Glob(getObjectPath(node, "*"))
	for _, path := range paths {
		if content, err := os.ReadFile(path); err == nil && len(content) > 0 {
			content[len(content)/2] ^= 1
			require.NoError(s.t, os.Remove(path))
			require.NoError(s.t, os.WriteFile(path, content, 0o600))
			s.totals["corrupted copies"]++
		}
	}
}

func hasDigest(path, digest string) bool {
	content, err := os.ReadFile(path)
	return err == nil && fmt.Sprintf("%x", sha256.Sum256(content)) == digest
}

// listHolders returns the failure domains of the running nodes that have an intact copy, with those nodes.
func (s *store) listHolders(digest string) map[string][]string {
	holders := map[string][]string{}
	for _, node := range s.pool.ListRunningNodes() {
		if hasDigest(getObjectPath(node, digest), digest) {
			holders[s.domains[node.Name]] = append(holders[s.domains[node.Name]], node.Name)
		}
	}
	return holders
}

func (s *store) checkDownloads() {
	digests := slices.Clone(s.digests[len(s.digests)-downloadCount:])
	for range downloadCount {
		digests = append(digests, chooseElement(s.random, s.digests))
	}
	directory := s.t.TempDir()
	for _, digest := range digests {
		path := filepath.Join(directory, digest)
		result := s.pool.Client.RunAllstop("artifact", "get", digest, "--output", path)
		require.True(s.t, result.ExitCode == 0 && hasDigest(path, digest), "%s, held by %v: %s", digest, s.listHolders(digest), result.Stderr)
		s.totals["downloads"]++
	}
}

// waitForReplicas requires that each artifact has intact copies in three failure domains again.
func (s *store) waitForReplicas(faultTime time.Time) {
	for pending := slices.Clone(s.digests); ; time.Sleep(200 * time.Millisecond) {
		isOverdue := time.Since(faultTime) > repairTimeout
		if pending = slices.DeleteFunc(pending, func(digest string) bool { return len(s.listHolders(digest)) >= replicaCount }); len(pending) == 0 {
			s.totals["longest repair in ms"] = max(s.totals["longest repair in ms"], int(time.Since(faultTime).Milliseconds()))
			return
		}
		require.False(s.t, isOverdue, "%d of %d artifacts are not repaired after %v, such as number %d, %s, held by %v",
			len(pending), len(s.digests), repairTimeout, slices.Index(s.digests, pending[0]), pending[0], s.listHolders(pending[0]))
	}
}

// Package congestion checks messages, stops, logs and artifacts from outside, while seeded faults hit
// pools that are congested, grow and shrink. ../README.md lists the promises.
package congestion

import (
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

const (
	// failureDetectionDuration is the silence after which a node is dead.
	failureDetectionDuration = 4 * time.Second
	// logRepairDuration is the time from the detection of a failure, or from a restart, until the event logs have new backups.
	logRepairDuration = time.Second
)

var (
	seed       = flag.Uint64("seed", 1, "seed of the faults and of the traffic")
	cycleCount = flag.Int("cycles", 1, "how many times each kind of fault is injected")
)

func TestMain(m *testing.M) { harness.RunLongTests(m) }

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(*seed, 0)) }

func chooseElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// shuffleFaults returns cycleCount random permutations of faults.
func shuffleFaults[T any](random *rand.Rand, faults []T) (schedule []T) {
	for range *cycleCount {
		for _, index := range random.Perm(len(faults)) {
			schedule = append(schedule, faults[index])
		}
	}
	return schedule
}

func readProgram(t *testing.T, name string) string {
	content, err := os.ReadFile(filepath.Join("testdata", name))
	require.NoError(t, err)
	return string(content)
}

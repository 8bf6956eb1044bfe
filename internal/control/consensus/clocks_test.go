package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestTimeBoundsIgnoreAMinorityOfClocks(t *testing.T) {
	behind, correct, ahead := time.Unix(100, 0), time.Unix(200, 0), time.Unix(300, 0)
	for name, test := range map[string]struct {
		times      []time.Time // The first is the member's own.
		quorumSize int
		expected   TimeBounds
	}{
		"sole voter":                      {[]time.Time{correct}, 1, TimeBounds{correct, correct}},
		"own clock ahead":                 {[]time.Time{ahead, correct, correct}, 2, TimeBounds{correct, ahead}},
		"own clock behind":                {[]time.Time{behind, correct, correct}, 2, TimeBounds{correct, correct}},
		"peer ahead":                      {[]time.Time{correct, ahead, correct}, 2, TimeBounds{correct, correct}},
		"own clock ahead, unknown peer":   {[]time.Time{ahead, correct}, 2, TimeBounds{correct, ahead}},
		"own clock behind, unknown peer":  {[]time.Time{behind, correct}, 2, TimeBounds{behind, correct}},
		"two of five ahead":               {[]time.Time{correct, ahead, ahead, correct, correct}, 3, TimeBounds{correct, correct}},
		"fewer known clocks than quorums": {[]time.Time{ahead}, 2, TimeBounds{Latest: ahead}},
	} {
		assert.Equal(t, test.expected, computeTimeBounds(test.times[0], test.times, test.quorumSize), name)
	}
}

//go:build linux

package operations_test

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// The coordinator first lists such messages without their values.
func TestValuesOfLargePendingMessagesAreListed(t *testing.T) {
	t.Parallel()
	p := startPool(t, poolOptions{nodeCount: 3})
	build := p.submitProgram(`
def hold_messages():
    sleep_ms(3600000)

def main():
    for index in range(3):
        thread = spawn_thread(hold_messages, labels = {"name": "n%d" % index})
        for sequence, size in enumerate([1100000, 0, 1100000, 1100000]):
            send_message(thread, "value-%d-%d " % (index, sequence) + "x" * size)
    print("sent")
    hold_messages()
`)
	p.waitForLog(build, "sent")
	p.runClient("pause", build)
	var expected []string
	for index := range 12 {
		expected = append(expected, fmt.Sprintf("value-%d-%d", index/4, index%4))
	}
	require.Equal(t, expected, regexp.MustCompile(`value-\d-\d`).FindAllString(p.runClient("inspect", build, "--json"), -1))
}

package membership

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/net/transport"
)

// recordingLink appends its name and each frame to record.
type recordingLink struct {
	name   rune
	record *[]string
}

func (l recordingLink) SendMessage(frame transport.Message) {
	*l.record = append(*l.record, string(l.name)+string(frame.(transport.RawMessage)))
}

// recordBroadcasts takes pairs of a frame and the names of its links. A frame that starts with ! is urgent.
func recordBroadcasts(t *testing.T, broadcasts ...[2]string) (order string) {
	synctest.Test(t, func(*testing.T) {
		var record []string
		q := newDirectiveQueue(2, 2)
		q.setRate(100)
		for _, fields := range broadcasts {
			var links []messageSender
			for _, name := range fields[1] {
				links = append(links, recordingLink{name, &record})
			}
			q.sendBroadcast(&broadcast{frame: transport.RawMessage(fields[0]), isUrgent: fields[0][0] == '!'}, links)
		}
		time.Sleep(time.Second)
		synctest.Wait()
		order = strings.Join(record, " ")
	})
	return order
}

func TestStopsOvertakeResumesOfOtherLinksOnly(t *testing.T) {
	order := recordBroadcasts(t, [2]string{"1", "abcde"}, [2]string{"2", "fg"}, [2]string{"!", "hd"})
	require.Equal(t, "a1 b1 f2 h! d1 d! c1 e1 g2", order)
}

func TestStopsDoNotStarveResumes(t *testing.T) {
	order := recordBroadcasts(t, [2]string{"!", "abcdefghijklmnop"}, [2]string{"1", "xy"})
	require.Equal(t, "a! b! x1 c! d! e! f! g! h! y1 i! j! k! l! m! n! o! p!", order)
}

package dap_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// listingProgram stops again and again while 4,000 threads wait six frames deep.
const listingProgram = `
def descend(depth, parent):
    if depth > 1:
        return descend(depth - 1, parent)
    send_message(parent, None)
    return receive_message()

def main():
    for _ in [spawn_thread(descend, 6, get_current_thread()) for _ in range(4000)]:
        receive_message()
    while True:
        breakpoint()
`

// BenchmarkListing measures threads and 4,000 stackTrace requests, each time after a new stop.
func BenchmarkListing(b *testing.B) {
	cluster, client := harness.StartCluster(b, 4, "--controllers", "1"), harness.StartAdapter(b)
	ctx := harness.NewContext(b)
	require.NoError(b, client.BeginSession(ctx, "launch", object{"program": harness.WriteProgram(b, listingProgram), "config": cluster.ConfigPath}, nil))
	for _, mode := range []string{"sequential", "pipelined"} {
		b.Run(mode, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				_, err := client.WaitForStop(ctx)
				require.NoError(b, err)
				b.StartTimer()
				var list struct{ Threads []struct{ ID int } }
				require.NoError(b, client.CallAdapter(ctx, "threads", nil, &list))
				require.Len(b, list.Threads, 4001)
				var pending []dapclient.Pending
				for _, thread := range list.Threads {
					if request := client.SendRequest("stackTrace", object{"threadId": thread.ID}); mode == "sequential" {
						require.NoError(b, request.WaitForResponse(ctx, nil))
					} else {
						pending = append(pending, request)
					}
				}
				for _, request := range pending {
					require.NoError(b, request.WaitForResponse(ctx, nil))
				}
				b.StopTimer()
				require.NoError(b, client.ContinueBuild(ctx, 1))
				b.StartTimer()
			}
		})
	}
}

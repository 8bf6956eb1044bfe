package debugger

import (
	"context"

	"allstop/internal/client"
)

// KeepOutputsAtEnd returns handle for a build on a temporary cluster. Before it passes on the end of
// the build, it saves the result's artifacts and announces their directory.
func KeepOutputsAtEnd(ctx context.Context, pool *client.Client, handle func(Event)) func(Event) {
	return func(event Event) {
		if event.Kind == EventEnded {
			// ctx bounds only the launch. Closing pool ends the downloads.
			if text := pool.KeepOutputs(context.WithoutCancel(ctx), event.Status.End.GetResult()); text != "" {
				handle(Event{Kind: EventNotice, Text: text})
			}
		}
		handle(event)
	}
}

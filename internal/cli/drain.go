package cli

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/client"
)

const drainPollInterval = 250 * time.Millisecond

func (app *application) newDrainCommand() *cobra.Command {
	var undo, detach bool
	command := &cobra.Command{
		Use:   "drain NODE",
		Short: "Move all work off a node, without failing builds",
		Long: `Give NODE no new work, let its running commands finish, move its threads and artifacts away, and return
once its agent can be stopped. Commands that a stop has frozen start again after the resume.
Ctrl-C ends the waiting, not the draining. For administrators.`,
		Args: cobra.ExactArgs(1),
		RunE: app.wrapPoolRun(func(ctx context.Context, pool *client.Client, arguments []string) error {
			request := &pb.DrainNodeRequest{Node: ids.Node(arguments[0]), Draining: !undo}
			response, err := client.CallChange(ctx, pool, pb.NewAdministrationServiceClient, pb.AdministrationServiceClient.DrainNode, request)
			if err == nil && undo {
				return writeText(app.Stdout, string(request.Node)+": in service")
			}
			for printedState := ""; err == nil; {
				state := describeDraining(response)
				if response.Drained || detach {
					return writeText(app.Stdout, string(request.Node)+": "+state)
				}
				if state != printedState {
					printedState = state
					_ = writeText(app.Stderr, string(request.Node)+": "+state)
				}
				time.Sleep(drainPollInterval)
				response, err = client.CallMethod(ctx, pool, pb.NewAdministrationServiceClient, pb.AdministrationServiceClient.GetDrainProgress,
					&pb.DrainProgressRequest{Node: request.Node})
			}
			return err
		}),
	}
	command.Flags().BoolVar(&undo, "undo", false, "return the node to service")
	command.Flags().BoolVar(&detach, "detach", false, "do not wait")
	return command
}

func describeDraining(response *pb.DrainNodeResponse) string {
	if response.Drained {
		return "drained"
	}
	if response.IsDead && len(response.Builds) == 0 {
		return "draining, but it does not answer and may have the last copy of an artifact; if it is permanently lost, use `allstop nodes remove`"
	}
	if len(response.Builds) == 0 {
		return "draining, copying its artifacts, which needs two other nodes in service, and room for copies that survive every tolerated failure"
	}
	names := make([]string, len(response.Builds))
	for index, build := range response.Builds {
		names[index] = client.FormatBuildID(build)
	}
	return "draining, still used by " + strings.Join(names, ", ")
}

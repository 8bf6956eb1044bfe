package cli

import (
	"context"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"allstop/internal/base/pb"
	"allstop/internal/client"
)

// controllerListing is one element of `controllers --json`.
type controllerListing struct {
	Name       string `json:"name"`
	Address    string `json:"address"`
	Role       string `json:"role"`
	Ready      bool   `json:"ready"`
	BuildCount uint32 `json:"build_count"`
}

func (app *application) newControllersCommand() *cobra.Command {
	list := app.newControllerListCommand(&cobra.Command{
		Use:   "controllers",
		Short: "List the controllers of the pool",
		Long: `List the controllers. The role is leader, follower or learner (added, and catching up). A ready
controller is in contact with a quorum and has caught up.`,
		Args: cobra.NoArgs,
	}, listControllers)
	add := app.newControllerListCommand(&cobra.Command{
		Use:   "add NAME HOST:PORT",
		Short: "Add a controller",
		Long:  "Add the controller NAME, started without --bootstrap, and return once it has caught up and votes. For administrators.",
		Args:  cobra.ExactArgs(2),
	}, func(ctx context.Context, pool *client.Client, arguments []string) (*pb.ControllerList, error) {
		request := &pb.AddControllerRequest{Name: arguments[0], Address: arguments[1]}
		return client.CallChange(ctx, pool, pb.NewAdministrationServiceClient, pb.AdministrationServiceClient.AddController, request)
	})
	remove := app.newControllerListCommand(&cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a controller",
		Long:  "Remove the controller NAME, unless the remaining ready controllers would be no quorum. For administrators.",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, pool *client.Client, arguments []string) (*pb.ControllerList, error) {
		// RemoveController accepts an absent name, so that a request can be repeated after a failover.
		members, err := listControllers(ctx, pool, nil)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(members.Controllers, func(member *pb.ControllerStatus) bool { return member.Name == arguments[0] }) {
			return nil, newUsageError("controller %q not found", arguments[0])
		}
		// A removed controller closes its clients' connections, and the configuration may list no other.
		for _, member := range members.Controllers {
			pool.AddControllerAddress(member.Address)
		}
		request := &pb.RemoveControllerRequest{Name: arguments[0]}
		return client.CallChange(ctx, pool, pb.NewAdministrationServiceClient, pb.AdministrationServiceClient.RemoveController, request)
	})
	list.AddCommand(add, remove)
	return list
}

func listControllers(ctx context.Context, pool *client.Client, _ []string) (*pb.ControllerList, error) {
	return client.CallMethod(ctx, pool, pb.NewPoolServiceClient, pb.PoolServiceClient.ListControllers, &pb.Empty{})
}

// newControllerListCommand completes a command that prints the controllers which call returns.
func (app *application) newControllerListCommand(command *cobra.Command, call func(context.Context, *client.Client, []string) (*pb.ControllerList, error)) *cobra.Command {
	command.RunE = app.wrapPoolRun(func(ctx context.Context, pool *client.Client, arguments []string) error {
		list, err := call(ctx, pool, arguments)
		if err != nil {
			return err
		}
		var listings []controllerListing
		rows := [][]string{{"CONTROLLER", "ADDRESS", "ROLE", "READY", "BUILDS"}}
		for _, controller := range list.Controllers {
			role := "follower"
			if controller.Leader {
				role = "leader"
			} else if controller.Learner {
				role = "learner"
			}
			listings = append(listings, controllerListing{controller.Name, controller.Address, role, controller.Ready, controller.BuildCount})
			rows = append(rows, []string{controller.Name, controller.Address, role, strconv.FormatBool(controller.Ready), strconv.Itoa(int(controller.BuildCount))})
		}
		if app.json {
			return writeJSON(app.Stdout, map[string]any{"controllers": listings})
		}
		return writeTable(app.Stdout, rows)
	})
	app.addJSONFlag(command)
	return command
}

package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/client"
)

func (app *application) newShareCommand() *cobra.Command {
	var remove bool
	command := &cobra.Command{
		Use:   "share BUILD [USER | @GROUP]...",
		Short: "Let other users debug a build",
		Long: `Let each USER, and the members of each GROUP, inspect, stop, resume and kill BUILD, and read its log
and artifacts. Print all with whom it is shared. For the build's owner and administrators.`,
		Args: cobra.MinimumNArgs(1),
	}
	app.setBuildRun(command, func(ctx context.Context, pool *client.Client, build ids.Build, users []string) error {
		request := &pb.ShareBuildRequest{Build: build, AddedUsers: users}
		if remove {
			request.AddedUsers, request.RemovedUsers = nil, users
		}
		response, err := client.CallChange(ctx, pool, pb.NewPoolServiceClient, pb.PoolServiceClient.ShareBuild, request)
		if err != nil {
			return err
		}
		pool.AnnounceUnknownNames(response.UnknownNames)
		id := client.FormatBuildID(build)
		switch {
		case app.json:
			return writeJSON(app.Stdout, map[string]any{"build": id, "shared_with": append([]string{}, response.SharedWith...)})
		case len(response.SharedWith) == 0:
			return writeText(app.Stdout, id+": not shared")
		default:
			return writeText(app.Stdout, fmt.Sprintf("%s: shared with %s", id, strings.Join(response.SharedWith, ", ")))
		}
	})
	command.Flags().BoolVar(&remove, "remove", false, "take the access away instead")
	app.addJSONFlag(command)
	return command
}

// auditListing is one element of `audit --json`.
type auditListing struct {
	Time   time.Time `json:"time"`
	User   string    `json:"user"`
	Action string    `json:"action"`
	Build  string    `json:"build,omitempty"`
	Detail string    `json:"detail,omitempty"`
}

func (app *application) newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit [BUILD]",
		Short: "Show who stopped, resumed and killed builds",
		Long: `List the recorded actions on BUILD, oldest first. Without BUILD, list those on all builds and on
the pool, which only administrators may.`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: app.completeBuildID,
		RunE: app.wrapPoolRun(func(ctx context.Context, pool *client.Client, arguments []string) (err error) {
			request := &pb.BuildRequest{}
			if len(arguments) == 1 {
				if request.Build, err = client.ParseBuildID(arguments[0]); err != nil {
					return withExitCode(exitUsage, err)
				}
			}
			list, err := client.CallMethod(ctx, pool, pb.NewPoolServiceClient, pb.PoolServiceClient.ListAuditRecords, request)
			if err != nil {
				return err
			}
			return app.printAuditRecords(list.Records)
		}),
	}
	app.addJSONFlag(command)
	return command
}

func (app *application) printAuditRecords(records []*pb.AuditRecord) error {
	listings := []auditListing{}
	rows := [][]string{{"TIME", "USER", "ACTION", "BUILD", "DETAIL"}}
	for _, record := range records {
		listing := auditListing{Time: time.UnixMilli(record.TimeUnixMs).UTC(), User: record.User, Action: record.Action, Detail: record.Detail}
		if record.Build != 0 {
			listing.Build = client.FormatBuildID(record.Build)
		}
		listings = append(listings, listing)
		rows = append(rows, []string{listing.Time.Format(time.RFC3339), listing.User, listing.Action, listing.Build, listing.Detail})
	}
	if app.json {
		return writeJSON(app.Stdout, map[string]any{"records": listings})
	}
	return writeTable(app.Stdout, rows)
}

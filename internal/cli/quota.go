package cli

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strconv"

	"github.com/spf13/cobra"

	"allstop/internal/base/pb"
	"allstop/internal/client"
)

const (
	unlimitedText = "unlimited"
	bytesPerMiB   = 1 << 20
)

// quotaListing is one element of `quota --json`. A nil limit is none.
type quotaListing struct {
	User             string `json:"user"`
	QueuedBuildCount uint32 `json:"queued_builds"`
	QueuedBuildLimit *int64 `json:"max_queued_builds"`
	StoredSize       int64  `json:"stored_bytes"`
	StoredSizeLimit  *int64 `json:"max_stored_bytes"`
}

func (app *application) newQuotaCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "quota",
		Short: "Show and set each user's limits",
		Long: `Show the default quota, and your queued builds and stored bytes beside your quota. An administrator sees all users.

With --json, the output is {"quotas": [{"user", "queued_builds", "max_queued_builds", "stored_bytes", "max_stored_bytes"}]}.
The user of the default quota is "", and null is no limit.`,
		Args: cobra.NoArgs,
		RunE: app.wrapPoolRun(func(ctx context.Context, pool *client.Client, _ []string) error {
			list, err := client.CallMethod(ctx, pool, pb.NewPoolServiceClient, pb.PoolServiceClient.ListQuotas, &pb.Empty{})
			if err != nil {
				return err
			}
			return app.printQuotas(list.Quotas)
		}),
	}
	app.addJSONFlag(command)
	command.AddCommand(app.newSetQuotaCommand(), &cobra.Command{
		Use:   "reset [USER]",
		Short: "Remove a user's quota",
		Long:  "Apply the default quota to USER again. Without USER, remove the limits of the default quota. For administrators.",
		Args:  cobra.MaximumNArgs(1),
		RunE: app.wrapPoolRun(func(ctx context.Context, pool *client.Client, arguments []string) error {
			return app.changeQuota(ctx, pool, &pb.Quota{}, arguments)
		}),
	})
	return command
}

func (app *application) newSetQuotaCommand() *cobra.Command {
	change := &pb.Quota{}
	command := &cobra.Command{
		Use:   "set [USER]",
		Short: "Limit a user's queued builds and stored bytes",
		Long: `Set limits for USER or, without USER, for each user who lacks their own. A new build beyond a limit is refused,
with exit code 3. Builds that the pool has accepted go on. For administrators.`,
		Example: "  allstop quota set --queued-builds 10 --stored-mib 50000\n  allstop quota set ci --queued-builds 500 --stored-mib unlimited",
		Args:    cobra.MaximumNArgs(1),
		RunE: app.wrapPoolRun(func(ctx context.Context, pool *client.Client, arguments []string) error {
			return app.changeQuota(ctx, pool, change, arguments)
		}),
	}
	addLimitFlag(command, "queued-builds", "most builds that may wait for admission: `N` or unlimited", &change.QueuedBuildCount, 1)
	addLimitFlag(command, "stored-mib", "disk space of all copies of the artifacts of retained builds: `MIB` or unlimited", &change.StoredSize, bytesPerMiB)
	command.MarkFlagsOneRequired("queued-builds", "stored-mib")
	return command
}

// addLimitFlag adds a flag that sets limit to its value times unit, or to -1.
func addLimitFlag(command *cobra.Command, name, usage string, limit **int64, unit int64) {
	command.Flags().Func(name, usage, func(text string) error {
		if text == unlimitedText {
			*limit = new(int64(-1))
			return nil
		}
		value, err := strconv.ParseInt(text, 10, 64)
		if err != nil || value < 0 || value > math.MaxInt64/unit {
			return fmt.Errorf("expected %s or an integer from 0 to %d", unlimitedText, math.MaxInt64/unit)
		}
		*limit = new(value * unit)
		return nil
	})
}

func (app *application) changeQuota(ctx context.Context, pool *client.Client, change *pb.Quota, users []string) error {
	subject := "the default quota"
	if len(users) > 0 {
		if users[0] == "" {
			return newUsageError("USER is empty, expected a name")
		}
		change.User, subject = users[0], "the quota of "+users[0]
	}
	if _, err := client.CallChange(ctx, pool, pb.NewAdministrationServiceClient, pb.AdministrationServiceClient.SetQuota, change); err != nil {
		return err
	}
	return writeText(app.Stdout, "Changed "+subject+".")
}

func (app *application) printQuotas(statuses []*pb.QuotaStatus) error {
	convertLimit := func(limit, unit int64) (*int64, string) {
		if limit < 0 {
			return nil, unlimitedText
		}
		return &limit, fmt.Sprint(limit / unit)
	}
	var listings []quotaListing
	rows := [][]string{{"USER", "QUEUED", "LIMIT", "STORED MIB", "LIMIT"}}
	for _, status := range statuses {
		user := status.Quota.GetUser()
		countLimit, countText := convertLimit(status.Quota.GetQueuedBuildCount(), 1)
		sizeLimit, sizeText := convertLimit(status.Quota.GetStoredSize(), bytesPerMiB)
		listings = append(listings, quotaListing{user, status.QueuedBuildCount, countLimit, status.StoredSize, sizeLimit})
		row := []string{cmp.Or(user, "(default)"), "-", countText, "-", sizeText}
		if user != "" {
			row[1], row[3] = fmt.Sprint(status.QueuedBuildCount), fmt.Sprintf("%.1f", float64(status.StoredSize)/bytesPerMiB)
		}
		rows = append(rows, row)
	}
	if app.json {
		return writeJSON(app.Stdout, map[string]any{"quotas": listings})
	}
	return writeTable(app.Stdout, rows)
}

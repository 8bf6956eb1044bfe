package cli

import (
	"context"
	"fmt"
	"maps"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/client"
)

// nodeListing is one element of `nodes --json`.
type nodeListing struct {
	Name             string            `json:"name"`
	State            string            `json:"state"`
	Draining         bool              `json:"draining"`
	Leaving          bool              `json:"leaving"`
	Router           bool              `json:"router"`
	Impairment       string            `json:"impairment,omitempty"`
	ImpairmentReason string            `json:"impairment_reason,omitempty"`
	Address          string            `json:"address"`
	Labels           map[string]string `json:"labels"`
	Slots            uint32            `json:"slots"`
	SlotDemand       uint32            `json:"slot_demand"`
	ThreadCount      uint32            `json:"thread_count"`
	BuildCount       uint32            `json:"build_count"`
}

func (app *application) newNodesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "nodes",
		Short: "List the nodes of the pool",
		Long: `List the registered nodes. The state is alive, unreachable (silent for 2 s) or dead (4 s). SLOTS
shows the CPU slots in use or waited for, and the node's total. The failures that the pool would
survive now follow on stderr.

With --json, the output is {"nodes": [{"name", "state", "address", "labels", "slots", ...}],
"tolerance": {"nodes", "controllers", "zone", "zone_problem", "spot", "spot_problem"}}.`,
		Args: cobra.NoArgs,
		RunE: app.wrapPoolRun(func(ctx context.Context, pool *client.Client, _ []string) error {
			list, err := client.CallMethod(ctx, pool, pb.NewPoolServiceClient, pb.PoolServiceClient.ListNodes, &pb.Empty{})
			if err != nil {
				return err
			}
			listings := make([]nodeListing, len(list.Nodes))
			for index, node := range list.Nodes {
				listings[index] = newNodeListing(node)
			}
			tolerance := newToleranceListing(list.Tolerance)
			if app.json {
				return writeJSON(app.Stdout, map[string]any{"nodes": listings, "tolerance": tolerance})
			}
			if err := writeTable(app.Stdout, newNodeTable(listings)); err != nil {
				return err
			}
			return writeText(app.Stderr, tolerance.formatText(listings))
		}),
	}
	app.addJSONFlag(command)
	command.AddCommand(app.newRemoveNodeCommand())
	return command
}

func (app *application) newRemoveNodeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "remove NODE",
		Short: "Remove a node from the pool",
		Long: `Remove NODE from the pool. Drain it and stop its agent first. Unless its credentials are revoked,
it joins again when its agent starts. For administrators.`,
		Args: cobra.ExactArgs(1),
		RunE: app.wrapPoolRun(func(ctx context.Context, pool *client.Client, arguments []string) error {
			_, err := client.CallChange(ctx, pool, pb.NewAdministrationServiceClient, pb.AdministrationServiceClient.RemoveNode, &pb.RemoveNodeRequest{Node: ids.Node(arguments[0])})
			if err != nil {
				return err
			}
			return writeText(app.Stdout, "Removed node "+arguments[0]+".")
		}),
	}
}

func newNodeListing(node *pb.NodeStatus) nodeListing {
	record, load := node.GetRecord(), node.GetLoad()
	labels := map[string]string{}
	maps.Copy(labels, record.GetLabels())
	return nodeListing{
		Name: string(record.GetPeer().GetName()), State: strings.ToLower(strings.TrimPrefix(node.Health.String(), "NODE_HEALTH_")),
		Draining: record.GetDraining(), Leaving: record.GetDeparture() != pb.Departure_DEPARTURE_UNSPECIFIED, Router: record.GetRouter(),
		Address: record.GetPeer().GetAddress(), Labels: labels, Slots: record.GetSlots(),
		SlotDemand: load.GetSlotDemand(), ThreadCount: load.GetThreadCount(), BuildCount: load.GetBuildCount(),
		Impairment: formatImpairmentKind(node.GetImpairment()), ImpairmentReason: node.GetImpairment().GetReason(),
	}
}

func formatImpairmentKind(impairment *pb.Impairment) string {
	if impairment == nil {
		return ""
	}
	return strings.ToLower(strings.TrimPrefix(impairment.Kind.String(), "IMPAIRMENT_KIND_"))
}

// describeState returns the column STATE of nodes and top.
func (l nodeListing) describeState() string {
	switch {
	case l.Router:
		l.State += ", router"
	case l.Leaving:
		l.State += ", leaving"
	case l.Draining:
		l.State += ", draining"
	}
	if l.Impairment != "" {
		l.State += ", impaired: " + l.ImpairmentReason
	}
	return l.State
}

func newNodeTable(nodes []nodeListing) [][]string {
	rows := [][]string{{"NODE", "STATE", "ADDRESS", "SLOTS", "THREADS", "BUILDS", "LABELS"}}
	for _, node := range nodes {
		rows = append(rows, []string{node.Name, node.describeState(), node.Address, fmt.Sprintf("%d/%d", node.SlotDemand, node.Slots),
			strconv.Itoa(int(node.ThreadCount)), strconv.Itoa(int(node.BuildCount)), client.FormatLabels(node.Labels)})
	}
	return rows
}

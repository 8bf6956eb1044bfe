package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"time"

	"allstop/internal/base/wakeup"
)

// poolHealthInterval separates the listings of the nodes. A briefer health change shows only in the controllers' metrics.
const poolHealthInterval = 500 * time.Millisecond

var healthChangePattern = regexp.MustCompile(`(?m)^allstop_node_verdicts_total\{health="(\w+)"\} (\S+)$`)

// healthChangeCounts holds one controller's number of health changes, by health.
type healthChangeCounts map[string]float64

// pollNodeHealth records which of liveNodes a controller lists in another state, until ctx ends.
func (r *poolRun) pollNodeHealth(ctx context.Context, liveNodes []nodeStatus) {
	for wakeup.SleepFor(ctx, poolHealthInterval) {
		nodes, err := r.env.listNodes(ctx)
		if ctx.Err() != nil {
			return
		}
		nodes = slices.DeleteFunc(nodes, func(node nodeStatus) bool {
			return node.State == "alive" || !slices.ContainsFunc(liveNodes, func(live nodeStatus) bool { return live.Name == node.Name })
		})
		r.figures.recordHealth(nodes, err)
	}
}

func readHealthChanges(ctx context.Context, addresses []string) (map[string]healthChangeCounts, error) {
	changes := map[string]healthChangeCounts{}
	var errs []error
	for _, address := range addresses {
		text, err := fetchMetrics(ctx, address)
		if err != nil {
			errs = append(errs, fmt.Errorf("read --metrics %s: %w", address, err))
			continue
		}
		changes[address] = healthChangeCounts{}
		for _, match := range healthChangePattern.FindAllStringSubmatch(text, -1) {
			changes[address][match[1]], err = strconv.ParseFloat(match[2], 64)
			errs = append(errs, err)
		}
	}
	return changes, errors.Join(errs...)
}

func fetchMetrics(ctx context.Context, address string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return "", err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("the status is %s, expected 200", response.Status)
	}
	text, err := io.ReadAll(response.Body)
	return string(text), err
}

// printHealthChanges prints each controller's health changes since initial was read.
func printHealthChanges(ctx context.Context, addresses []string, initial map[string]healthChangeCounts) error {
	final, err := readHealthChanges(ctx, addresses)
	for _, address := range addresses {
		if counts, found := final[address]; found {
			fmt.Printf("1  health changes in the controller at %s: %.0f dead, %.0f unreachable\n",
				address, counts["dead"]-initial[address]["dead"], counts["unreachable"]-initial[address]["unreachable"])
		}
	}
	return err
}

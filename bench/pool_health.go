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

	"allstop/internal/wakeup"
)

// poolHealthInterval separates the listings of the nodes. A shorter verdict shows only in the controllers' metrics.
const poolHealthInterval = 500 * time.Millisecond

var verdictPattern = regexp.MustCompile(`(?m)^allstop_node_verdicts_total\{health="(\w+)"\} (\S+)$`)

// verdictCounts holds one controller's number of verdicts, by health.
type verdictCounts map[string]float64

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

func readVerdicts(ctx context.Context, addresses []string) (map[string]verdictCounts, error) {
	verdicts := map[string]verdictCounts{}
	var errs []error
	for _, address := range addresses {
		text, err := fetchMetrics(ctx, address)
		if err != nil {
			errs = append(errs, fmt.Errorf("read --metrics %s: %w", address, err))
			continue
		}
		verdicts[address] = verdictCounts{}
		for _, match := range verdictPattern.FindAllStringSubmatch(text, -1) {
			verdicts[address][match[1]], err = strconv.ParseFloat(match[2], 64)
			errs = append(errs, err)
		}
	}
	return verdicts, errors.Join(errs...)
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

// printVerdicts prints each controller's verdicts since initial was read.
func printVerdicts(ctx context.Context, addresses []string, initial map[string]verdictCounts) error {
	final, err := readVerdicts(ctx, addresses)
	for _, address := range addresses {
		if counts, found := final[address]; found {
			fmt.Printf("1  verdicts of the controller at %s: %.0f dead, %.0f unreachable\n",
				address, counts["dead"]-initial[address]["dead"], counts["unreachable"]-initial[address]["unreachable"])
		}
	}
	return err
}

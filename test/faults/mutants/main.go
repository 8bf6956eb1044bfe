// Command mutants tests the fault suite: it builds the product with one defect at a time, runs the suite on
// each build, and requires a violation of the promise that the defect breaks. The defects are applied
// through go build -overlay, so the product's sources never contain them.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"allstop/test/faults/defects"

	"golang.org/x/sync/errgroup"
)

// buildTimeout replaces the suite's 5 minutes, because a defect may hang a build. Builds take about 20 s.
const buildTimeout = "70s"

var (
	pattern       = flag.String("run", "", "regular `expression` that selects mutants by name")
	firstSeed     = flag.Uint64("seed", 1, "first seed of the suite")
	seedCount     = flag.Uint64("seeds", 8, "most runs for each mutant, with consecutive seeds; some defects need a fault in a narrow time window")
	faultCount    = flag.Int("faults", 16, "number of faults in each run; 16 include every kind")
	parallelCount = flag.Int("parallel", 8, "most mutants at a time; each needs about one core")
)

var violationPattern = regexp.MustCompile(`(?m)^VIOLATION (P\d [^:]+):`)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := checkMutants(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "mutants:", err)
		os.Exit(1)
	}
}

// checkMutants keeps its output directory only after an error.
func checkMutants(ctx context.Context) error {
	selector, err := regexp.Compile(*pattern)
	if err != nil {
		return fmt.Errorf("--run: %w", err)
	}
	selected := slices.DeleteFunc(slices.Clone(defects.All), func(m defects.Defect) bool { return !selector.MatchString(m.Name) })
	if len(selected) == 0 || *parallelCount < 1 {
		return fmt.Errorf("--run %q selects %d mutants and --parallel is %d, expected at least 1 for both", *pattern, len(selected), *parallelCount)
	}
	moduleRoot, err := findModuleRoot(ctx)
	if err != nil {
		return err
	}
	outputDirectory, err := os.MkdirTemp("", "allstop-mutants-")
	if err != nil {
		return err
	}
	fmt.Println("output directory", outputDirectory)
	suitePath := filepath.Join(outputDirectory, "faults")
	if _, err := runGo(ctx, moduleRoot, "build", "-o", suitePath, "./test/faults"); err != nil {
		return err
	}
	errs := make([]error, len(selected))
	var group errgroup.Group
	group.SetLimit(*parallelCount)
	for index, m := range selected {
		group.Go(func() error {
			if err := checkMutant(ctx, m, moduleRoot, suitePath, filepath.Join(outputDirectory, m.Name)); err != nil {
				errs[index] = fmt.Errorf("%s: %w", m.Name, err)
			}
			return nil
		})
	}
	if err := errors.Join(group.Wait(), errors.Join(errs...)); err != nil {
		return err
	}
	return os.RemoveAll(outputDirectory)
}

// checkMutant builds m in directory, and runs the suite on it with consecutive seeds until m's promise is violated.
func checkMutant(ctx context.Context, m defects.Defect, moduleRoot, suitePath, directory string) error {
	if err := os.Mkdir(directory, 0o755); err != nil {
		return err
	}
	overlayPath, err := writeOverlay(m, moduleRoot, directory)
	if err != nil {
		return err
	}
	binaryPath := filepath.Join(directory, "allstop")
	if _, err := runGo(ctx, moduleRoot, "build", "-overlay", overlayPath, "-o", binaryPath, "./cmd/allstop"); err != nil {
		return err
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		rules, err := runSuite(ctx, suitePath, binaryPath, seed)
		if breaksPromise(rules, m.Promise) {
			fmt.Printf("caught %s %s with seed %d: %q\n", m.Promise, m.Name, seed, rules)
			return nil
		}
		if err != nil {
			return err
		}
		fmt.Printf("missed %s %s with seed %d: %q\n", m.Promise, m.Name, seed, rules)
	}
	return fmt.Errorf("no violation of %s with %d seeds", m.Promise, *seedCount)
}

// runSuite writes the suite's records and output beside binaryPath, and returns the violated rules.
func runSuite(ctx context.Context, suitePath, binaryPath string, seed uint64) ([]string, error) {
	recordDirectory := filepath.Join(filepath.Dir(binaryPath), fmt.Sprintf("seed-%d", seed))
	outputPath := recordDirectory + ".txt"
	suite := exec.CommandContext(ctx, suitePath, "--allstop", binaryPath, "--output-directory", recordDirectory,
		"--seed", strconv.FormatUint(seed, 10), "--faults", strconv.Itoa(*faultCount), "--parallel", "1", "--build-timeout", buildTimeout)
	// After SIGTERM the suite stops its cluster.
	suite.Cancel = func() error { return suite.Process.Signal(syscall.SIGTERM) }
	output, suiteErr := suite.CombinedOutput()
	rules := listViolatedRules(string(output))
	if err := os.WriteFile(outputPath, output, 0o644); err != nil {
		return rules, err
	}
	if suiteErr != nil && len(rules) == 0 {
		return nil, fmt.Errorf("the suite could not run, see %s: %w", outputPath, suiteErr)
	}
	return rules, nil
}

// listViolatedRules returns the distinct rules that the suite's output reports as violated, sorted.
func listViolatedRules(output string) []string {
	var rules []string
	for _, match := range violationPattern.FindAllStringSubmatch(output, -1) {
		rules = append(rules, match[1])
	}
	slices.Sort(rules)
	return slices.Compact(rules)
}

func breaksPromise(rules []string, promise string) bool {
	return slices.ContainsFunc(rules, func(rule string) bool { return strings.HasPrefix(rule, promise+" ") })
}

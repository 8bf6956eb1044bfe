package testsuite

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"allstop/internal/base/durablefile"
	"allstop/internal/base/filestamp"
)

// mesonListingFile is relative to the build directory. It spares a run the start of Meson, which takes longer than all the rest of a short
// suite. A damaged file, or one of another version, has no matching key.
const (
	mesonListingFile    = ".allstop/meson-tests.json"
	mesonListingVersion = 2
)

// mesonListingInputs are the files from which Meson derives a listing.
var mesonListingInputs = []string{"meson-info/intro-tests.json", "meson-private/meson_test_setup.dat", "meson-private/build.dat"}

// mesonListing has two elements with one index for each test.
type mesonListing struct {
	Key     string
	Tests   []mesonTest
	Details []mesonDetails
}

func hashListingInputs(directory string) string {
	hash := sha256.New()
	fmt.Fprintf(hash, "%d %q", mesonListingVersion, mesonDetailsScript)
	// Another version of Meson sets other variables.
	if program, err := exec.LookPath("meson"); err == nil {
		program, _ = filepath.EvalSymlinks(program)
		fmt.Fprint(hash, filestamp.ReadStamp(program))
	}
	for _, name := range mesonListingInputs {
		content, _ := os.ReadFile(filepath.Join(directory, name)) // Meson reports a missing file.
		fmt.Fprintf(hash, " %x", sha256.Sum256(content))
	}
	return fmt.Sprintf("%x", hash.Sum(nil))
}

// computeKey adds the user's values of the variables that a test sets, since it may extend them.
func (l *mesonListing) computeKey(inputHash string) string {
	variables := map[string]string{}
	for _, details := range l.Details {
		for name := range details.Env {
			if value, isSet := os.LookupEnv(name); isSet {
				variables[name] = value
			}
		}
	}
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%s %q", inputHash, variables)))
}

func loadMesonListing(ctx context.Context, directory string) (*mesonListing, error) {
	path, inputHash := filepath.Join(directory, mesonListingFile), hashListingInputs(directory)
	listing := &mesonListing{}
	if content, _ := os.ReadFile(path); json.Unmarshal(content, listing) == nil && listing.Key == listing.computeKey(inputHash) && listing.isConsistent() {
		return listing, nil
	}
	listing = &mesonListing{}
	detailsErr := make(chan error, 1)
	go func() {
		detailsErr <- readMesonJSON(ctx, directory, &listing.Details, listPythonArguments(mesonDetailsScript)...)
	}()
	if err := cmp.Or(readMesonJSON(ctx, directory, &listing.Tests, "introspect", "--tests", "."), <-detailsErr); err != nil {
		return nil, err
	}
	if !listing.isConsistent() {
		return nil, fmt.Errorf("the two lists of tests in %s differ; run `meson setup --reconfigure` there", directory)
	}
	listing.Key = listing.computeKey(inputHash)
	// A build directory may be read-only. The file has values of the user's variables.
	if content, err := json.Marshal(listing); err == nil && os.MkdirAll(filepath.Dir(path), 0o777) == nil {
		_ = durablefile.ReplaceFile(path, content, 0o600)
	}
	return listing, nil
}

func (l *mesonListing) isConsistent() bool {
	return slices.EqualFunc(l.Tests, l.Details, func(test mesonTest, details mesonDetails) bool { return test.Name == details.Name })
}

// listPythonArguments returns the arguments of meson that run script, whose functions then see its other names.
func listPythonArguments(script string) []string {
	return []string{"runpython", "-c", fmt.Sprintf("exec(%q, {})", script)}
}

func readMesonJSON(ctx context.Context, directory string, result any, arguments ...string) error {
	output, err := readToolOutput(ctx, directory, append([]string{"meson"}, arguments...)...)
	if err == nil {
		err = json.Unmarshal(output, result)
	}
	return err
}

// readMesonDurations returns those of the last `meson test`, by the joined arguments of each test, since its log spells names differently
// in each version. It returns none once the directory has historyFile, because the log also has the whole output of each test.
func readMesonDurations(directory string) map[string]time.Duration {
	if isPresent(filepath.Join(directory, historyFile)) {
		return nil
	}
	log, err := os.Open(filepath.Join(directory, "meson-logs/testlog.json"))
	if err != nil {
		return nil
	}
	defer log.Close()
	durations := map[string]time.Duration{}
	for decoder := json.NewDecoder(log); ; {
		var run struct {
			Command  []string
			Duration float64
		}
		if decoder.Decode(&run) != nil {
			return durations
		}
		key := joinArguments(run.Command)
		durations[key] = max(durations[key], convertSeconds(run.Duration))
	}
}

func joinArguments(argv []string) string { return strings.Join(argv, "\x00") }

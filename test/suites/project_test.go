//go:build linux

package suites_test

import (
	"cmp"
	"encoding/xml"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/internal/build/testsuite"
	"allstop/test/harness"
)

var (
	projectDirectory = flag.String("project", "", "for TestRealSuite: the absolute path of a finished CMake or Meson build, whose recorded durations it deletes")
	projectPattern   = flag.String("tests", "", "for TestRealSuite: a regular expression that selects among the tests of CMake")
)

// referenceRun is a run of ctest or meson test. verdicts has the name and the status of each test.
type referenceRun struct {
	verdicts                                  []string
	seconds, longestTestSeconds, totalSeconds float64
}

func (r *referenceRun) addTest(name, status string, seconds float64) {
	r.verdicts = append(r.verdicts, name+" "+cmp.Or(status, "failed"))
	r.longestTestSeconds, r.totalSeconds = max(r.longestTestSeconds, seconds), r.totalSeconds+seconds
}

func measureCommand(t *testing.T, command *exec.Cmd) (result harness.Result, seconds float64) {
	startTime := time.Now()
	result = harness.RunCommand(t, command)
	return result, time.Since(startTime).Seconds()
}

func runMesonReference(t *testing.T, slotCount int) (run referenceRun) {
	_, run.seconds = measureCommand(t, exec.Command("meson", "test", "-C", *projectDirectory, fmt.Sprint("--num-processes=", slotCount)))
	for line := range strings.Lines(harness.ReadFile(t, filepath.Join(*projectDirectory, "meson-logs/testlog.json"))) {
		test := harness.DecodeJSON[struct {
			Name, Result string
			Duration     float64
		}](t, line)
		names := strings.Split(test.Name, " / ")
		run.addTest(names[len(names)-1], map[string]string{"OK": "passed", "EXPECTEDFAIL": "passed", "SKIP": "skipped"}[test.Result], test.Duration)
	}
	return run
}

func runCTestReference(t *testing.T, slotCount int) (run referenceRun) {
	junitPath := filepath.Join(t.TempDir(), "results.xml")
	_, run.seconds = measureCommand(t, exec.Command("ctest", "--test-dir", *projectDirectory, fmt.Sprint("-j", slotCount), "-R", cmp.Or(*projectPattern, "."), "--output-junit", junitPath))
	var document struct {
		Cases []struct {
			Name    string  `xml:"name,attr"`
			Status  string  `xml:"status,attr"`
			Seconds float64 `xml:"time,attr"`
		} `xml:"testcase"`
	}
	require.NoError(t, xml.Unmarshal([]byte(harness.ReadFile(t, junitPath)), &document))
	for _, test := range document.Cases {
		run.addTest(test.Name, map[string]string{"run": "passed", "notrun": "skipped", "disabled": "skipped"}[test.Status], test.Seconds)
	}
	return run
}

// TestRealSuite compares the verdicts of a project's own tool with those of a new pool that has a slot for each CPU, once without recorded
// durations and once with them. It logs the times over max(longest test, total time / slots).
func TestRealSuite(t *testing.T) {
	if *projectDirectory == "" {
		t.Skip("-project is not set")
	}
	const nodeSlotCount = 2
	nodeCount := max(runtime.NumCPU()/nodeSlotCount, 3)
	cluster := harness.StartCluster(t, nodeCount, "--slots", fmt.Sprint(nodeSlotCount))
	runTests := func() (harness.Result, float64) {
		return measureCommand(t, harness.NewCommand(t.Context(), "test", "-C", *projectDirectory, "-R", *projectPattern, "--json", "--config", cluster.ConfigPath))
	}
	for _, name := range []string{".allstop/test-durations.json", ".allstop/meson-tests.json", "Testing/Temporary/CTestCostData.txt", "meson-logs/testlog.json"} {
		require.NoError(t, os.RemoveAll(filepath.Join(*projectDirectory, name)))
	}
	runReference := runCTestReference
	if testsuite.IsMesonDirectory(*projectDirectory) {
		runReference = runMesonReference
	}
	firstResult, firstSeconds := runTests()
	reference := runReference(t, nodeCount*nodeSlotCount)
	secondResult, secondSeconds := runTests()

	bound := max(reference.longestTestSeconds, reference.totalSeconds/float64(nodeCount*nodeSlotCount))
	t.Logf("%d tests, bound %.2f s; reference %.2f, first run %.2f, second run %.2f", len(reference.verdicts), bound, reference.seconds/bound, firstSeconds/bound, secondSeconds/bound)
	for index, result := range []harness.Result{firstResult, secondResult} {
		tests, differences := harness.DecodeJSON[summary](t, result.Stdout).Result.Tests, []string{}
		expected := slices.Clone(reference.verdicts)
		for _, test := range tests {
			verdict := test.Name + " " + test.Status
			if position := slices.Index(expected, verdict); position >= 0 {
				expected = slices.Delete(expected, position, position+1)
			} else {
				differences = append(differences, verdict)
			}
		}
		assert.True(t, len(differences)+len(expected) == 0, "run %d has the verdicts %q, expected %q", index+1, differences, expected)
	}
}

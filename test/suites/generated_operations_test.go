//go:build linux

package suites_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness/filescripts"
)

// The first test of a directory meets layers without its files, and the later ones meet the files of their predecessors.
func TestGeneratedFileOperationsOfTestsEqualCTest(t *testing.T) {
	var tests []scriptTest
	setupScript := ""
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 1))
		setupScript += fmt.Sprintf("(mkdir -p %d/files; cd %[1]d/files; %s)\n", seed, filescripts.Setup)
		for step := range 6 {
			test := scriptTest{name: fmt.Sprintf("seed%d_step%d", seed, step), script: fmt.Sprintf("cd %d/files; exec >../output%d\n%s", seed, step, filescripts.Generate(random, 12))}
			if step > 0 {
				test.properties = "DEPENDS " + tests[len(tests)-1].name
			}
			tests = append(tests, test)
		}
	}
	log := newComparison(t).requireResultsOfCTest("", setupScript, tests...)
	require.NotContains(t, log, "because it failed on")
	require.Greater(t, strings.Count(log, "it ran on"), len(tests)/2, log)
}

func TestListingAfterAWriteShowsTheFilesOfTheClient(t *testing.T) {
	newComparison(t).requirePassesOnNodes("mkdir d; echo 1 >d/first; echo 2 >second; ln -s second link", map[string]string{
		"moved":   `mkdir d/archive; mv d/f* d/archive; test "$(cat d/archive/first)" = 1`,
		"linked":  `: >d/log; test "$(cat l*)" = 2`,
		"devices": `: >d/log; test "$(stat -c %d . * d/* | sort -u | wc -l)" = 1`,
		// The directories, the old files and the new files of an overlay have separate ranges of inode numbers, which overlap.
		"inodes": `rm d/first; rmdir d; mv second third; for name in $(seq 60); do mkdir d$name; : >f$name; done
			test -z "$(stat -c %i . * | sort | uniq -d)"; "$status" -l .`,
	})
}

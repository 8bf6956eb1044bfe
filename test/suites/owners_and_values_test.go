//go:build linux

package suites_test

import (
	"archive/zip"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestFileOfAnotherUserInTheProjectKeepsItsOwner(t *testing.T) {
	c := newAccountComparison(t)
	directory := c.createCMakeProject("", "touch own other",
		scriptTest{name: "own", script: "test -O own"}, scriptTest{name: "other", script: "test ! -O other"})
	require.NoError(t, os.Chown(directory+"/data/other", 1234, -1))
	expected := c.runCTest(directory)
	require.Equal(t, "passed", expected["other"])
	statuses, log := c.runOnPool(directory)
	require.Equal(t, expected, statuses, log)
	require.Contains(t, log, "2 ran on nodes")
}

func TestMappingOfAnInputShowsALaterWrite(t *testing.T) {
	harness.SkipWithoutPrograms(t, "cc")
	// The program succeeds only if its mapping is stale.
	const setupScript = `echo old >input; echo 'int main(void) { char *text = mmap(0, 1, PROT_READ, MAP_SHARED, open("input", O_RDONLY), 0);
		return write(open("input", O_WRONLY), "n", 1) != 1 || *text != 111; }' | cc -include sys/mman.h -include fcntl.h -include unistd.h -xc -o ../program -`
	c := newComparison(t)
	c.requireResultsOfCTest("", setupScript, scriptTest{name: "mapped", script: "../program"})
	require.Contains(t, c.requireStatus("echo old >input", "cat input; echo new >>input", "passed"), "unit: it ran on node-")
}

// A dump has the parameters of a build, and all values that its threads have received.
func TestValuesOfTheUsersVariablesAreNotStored(t *testing.T) {
	harness.SkipWithoutPrograms(t, "meson", "cc")
	for control, source := range map[string]string{
		"MARKER_own": "#include <stdlib.h>\nint main(void) { return getenv(\"GTEST_LISTED\") && getenv(\"ADDED\"); }\n",
		// The build of the tests fails.
		"unit.c": "#error\n",
	} {
		t.Run(control, func(t *testing.T) {
			t.Parallel()
			c := newComparisonOn(t, harness.StartCluster(t, 3, "--controllers", "1"))
			c.variables = append(c.variables, "GTEST_LISTED=MARKER_listed")
			directory := c.createProject(map[string]string{
				"meson.build": "project('p', 'c')\ntest('unit', executable('unit', 'unit.c'), env: {'OWN': 'MARKER_own'})\n", "unit.c": source,
			}, "meson setup build")
			log := harness.RunCommand(t, c.newTestCommand(directory, "--env", "ADDED=MARKER_added", "--label", "os=linux")).Stderr
			builds := regexp.MustCompile(`\bb-\d+`).FindAllString(log, -1)
			require.NotEmpty(t, builds, log)
			harness.RunCommand(t, c.newCommand(directory, harness.GetBinary(), "dump", builds[len(builds)-1], "-o", "dump", "--config", c.configPath)).RequireSuccess(t)
			content := readArchive(t, directory+"/dump")
			require.Equal(t, []bool{true, false, false},
				[]bool{strings.Contains(content, control), strings.Contains(content, "MARKER_listed"), strings.Contains(content, "MARKER_added")})
		})
	}
}

func readArchive(t *testing.T, name string) (content string) {
	archive, err := zip.OpenReader(name)
	require.NoError(t, err)
	defer archive.Close()
	for _, file := range archive.File {
		part, err := fs.ReadFile(archive, file.Name)
		require.NoError(t, err)
		content += string(part)
	}
	return content
}

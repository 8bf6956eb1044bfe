//go:build linux

package suites_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// The test edits the version that the build directory records, so that it covers both rules with any Meson 1.x.
func TestMesonTestWithoutDependenciesBuildsWhatItsVersionDoes(t *testing.T) {
	harness.SkipWithoutPrograms(t, "meson")
	c := newComparison(t)
	const definitions = "project('p')\ntest('unit', find_program('true'))\ncustom_target('broken', output: 'broken', command: ['false'], build_by_default: true)\n"
	for minorVersion, expectedExitCode := range map[string]int{"6": 1, "7": 0} {
		directory := c.createProject(map[string]string{"meson.build": definitions},
			`meson setup build; sed -Ezi 's/"minor": [0-9]+/"minor": `+minorVersion+`/' build/meson-info/meson-info.json`)
		result := harness.RunCommand(t, c.newTestCommand(directory))
		require.Equal(t, expectedExitCode, result.ExitCode, "Meson 1.%s: %s", minorVersion, result.Stderr)
	}
}

//go:build linux

package upgrade_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// wrongOutputArchive has two build directories in which the release at commit d0559017 takes a wrong output for up to date.
// In "edited" it has lost the second of two edits during consecutive runs. In "killed", where Ninja had built before, it was killed in its first command.
const wrongOutputArchive = "testdata/d0559017-ninja.tar.gz"

// formatArchiveVariable returns a line of a script that sets $archive to wrongOutputArchive.
func formatArchiveVariable() string {
	return `archive="${archive%/*}/` + filepath.Base(wrongOutputArchive) + `"; `
}

func TestWriteWrongOutputFixture(t *testing.T) {
	if *releasedBinary == "" {
		t.Skip("give -released-binary to write the fixture")
	}
	runInProject(t, harness.CreateSearchableDirectory(t), formatArchiveVariable()+`mkdir -p project/edited project/killed; cd project
cat > edited/build.ninja <<'END'
rule copy
  command = : > $out; text=$$(cat $in); sleep 0.05; eval "$$DURING_COMMAND"; sleep 0.05; echo $$text > $out
build copy: copy source
END
cp edited/build.ninja killed; echo first > edited/source; echo expected > killed/source
DURING_COMMAND='echo second > source' "$allstop" ninja -C edited; DURING_COMMAND='echo expected > source' "$allstop" ninja -C edited
ninja -C killed; rm killed/copy; DURING_COMMAND='kill -KILL $PPID $$' "$allstop" ninja -C killed && exit 1
for directory in edited killed; do "$allstop" ninja -C $directory | grep 'no work to do'; done
tar --format=posix -czf "$archive" -C /mnt project`)
}

// Nothing distinguishes those outputs of a script from edits by the user.
func TestMigrationRunsTheScriptsThatNinjaRuns(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "ninja")
	for _, name := range []string{"edited", "killed"} {
		buildWith := func(tool string) string {
			return runInProject(t, harness.CreateSearchableDirectory(t), formatArchiveVariable()+`tar --no-same-owner -xf "$archive"; cd project/`+name+"; "+tool+"; cat copy")
		}
		require.Equal(t, buildWith("ninja"), buildWith(`"$allstop" ninja`), name)
	}
}

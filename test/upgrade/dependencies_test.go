//go:build linux

package upgrade_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

// useDependencyArchive sets $archive to a build directory of the release at commit 0962a31 whose edges depend on directories and links.
const useDependencyArchive = `archive="${archive%/*}/0962a31-ninja-dependencies.tar.gz"; `

func TestWriteDependencyFixture(t *testing.T) {
	if *releasedBinary == "" {
		t.Skip("give -released-binary to write the fixture")
	}
	runInProject(t, harness.CreateSearchableDirectory(t), useDependencyArchive+`mkdir -p project/out project/assets project/plugins project/old; cd project
touch source assets/old plugins/old; echo old > old/text; ln -s old/text file; ln -s old directory
cat > out/build.ninja <<'END'
rule list
  command = ls $in > $out
  restat = 1
rule scan
  command = $program $path > $out && echo "$out: $path" > $out.d
  depfile = $out.d
  deps = gcc
build assets: list ../assets
build plugins: scan ../source
  program = ls
  path = ../plugins
build file: scan ../source
  program = cat
  path = ../file
build directory: scan ../source
  program = cat
  path = ../directory/text
END
"$allstop" ninja -C out
tar --format=posix -czf "$archive" -C /mnt project`)
}

func TestMigrationKeepsDependenciesOnDirectoriesAndLinks(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "ninja")
	directory := harness.CreateSearchableDirectory(t)
	runInProject(t, directory, useDependencyArchive+`tar --no-same-owner -xf "$archive"`)
	relocateHostFiles(t, directory, filepath.Join(directory, "project/out/.allstop/state"))
	// The loop lets the file system's clock advance.
	runInProject(t, directory, `cd project; touch assets/new; "$allstop" ninja -C out; touch start; until touch now && test now -nt start; do :; done
mkdir new; echo new > new/text; touch plugins/new; ln -sfn new/text file; ln -sfn new directory; ninja -C out`)
	for _, output := range []string{"assets", "plugins", "file", "directory"} {
		require.Contains(t, harness.ReadFile(t, filepath.Join(directory, "project/out", output)), "new", output)
	}
}

//go:build linux

package upgrade_test

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/pb"
	"allstop/test/harness"
)

// buildDirectoryArchive has a project with two build directories of the release at commit 0962a31. The build in "out" succeeded.
// So did that in "failed", and then a second one with other flags wrote two outputs and failed.
const buildDirectoryArchive = "testdata/0962a31-ninja.tar.gz"

// runInProject runs script with directory mounted at /mnt, because the state of a build directory has absolute paths.
// The script finds the binary in $allstop and the archive in $archive.
func runInProject(t *testing.T, directory, script string) string {
	t.Helper()
	arguments := []string{"--mount"}
	if os.Geteuid() != 0 {
		arguments = append(arguments, "--map-root-user")
	}
	if output, err := exec.Command("unshare", append(arguments, "true")...).CombinedOutput(); err != nil {
		t.Skipf("this host refuses mount namespaces: %v: %s", err, output)
	}
	archive, err := filepath.Abs(buildDirectoryArchive)
	require.NoError(t, err)
	command := exec.CommandContext(harness.NewContext(t), "unshare", append(arguments, "sh", "-ec", `mount --bind "$0" /mnt; cd /mnt; `+script, directory)...)
	command.Env = slices.Concat(harness.NewCommand(t.Context()).Env, []string{"allstop=" + harness.GetBinary(), "archive=" + archive})
	return harness.RunCommand(t, command).RequireSuccess(t)
}

// relocateHostFiles makes a state of format version 1 independent of the compiler, libraries and PATH of the machine that wrote it.
// Each path of that machine moves to /mnt/host, where it has the recorded kind. A regular file has a placeholder as its content.
func relocateHostFiles(t *testing.T, directory, statePath string) {
	t.Helper()
	info, err := os.Stat(statePath)
	require.NoError(t, err)
	content, err := os.ReadFile(statePath)
	require.NoError(t, err)
	var state pb.NinjaStateV1
	require.NoError(t, proto.Unmarshal(content[:len(content)-crc32.Size], &state))
	for _, file := range state.Files {
		if !strings.HasPrefix(file.Path, "/mnt/") {
			createHostFile(t, filepath.Join(directory, "host", file.Path), file)
			file.Path = "/mnt/host" + file.Path
		}
	}
	content, err = proto.Marshal(&state)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(statePath, binary.LittleEndian.AppendUint32(content, crc32.ChecksumIEEE(content)), 0o644))
	require.NoError(t, os.Chtimes(statePath, info.ModTime(), info.ModTime()))
}

func createHostFile(t *testing.T, path string, file *pb.NinjaFileV1) {
	t.Helper()
	if file.Kind == pb.NinjaFileKind_NINJA_FILE_KIND_UNSPECIFIED {
		return
	}
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	switch file.Kind {
	case pb.NinjaFileKind_NINJA_FILE_KIND_DIRECTORY:
		require.NoError(t, os.MkdirAll(path, 0o755))
	case pb.NinjaFileKind_NINJA_FILE_KIND_LINK:
		require.NoError(t, os.Symlink(string(file.Content), path))
	default:
		placeholder, installationTime := []byte("placeholder"), time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
		require.NoError(t, os.WriteFile(path, placeholder, 0o755))
		require.NoError(t, os.Chtimes(path, installationTime, installationTime))
		file.Content = new(sha256.Sum256(placeholder))[:]
	}
}

func TestWriteBuildDirectoryFixture(t *testing.T) {
	if *releasedBinary == "" {
		t.Skip("give -released-binary to write the fixture")
	}
	runInProject(t, harness.CreateSearchableDirectory(t), `mkdir -p project/out project/failed; cd project
echo 'const char *text = HEADER FLAG;' > main.c; echo '#define HEADER "old"' > text.h
cat > out/build.ninja <<'END'
rule preprocess
  command = cc -E -P -nostdinc -DFLAG=A -include ../text.h -MD -MF $out.d $in -o $out
  depfile = $out.d
  deps = gcc
rule copy
  command = cmp -s $in $out || cp $in $out
  restat = 1
rule check
  command = grep -q A $in && touch $out
build main.i: preprocess ../main.c
build copy: copy main.i
build checked: check copy
END
cp out/build.ninja failed; "$allstop" ninja -C out; "$allstop" ninja -C failed
sed -i s/FLAG=A/FLAG=B/ failed/build.ninja; "$allstop" ninja -C failed && exit 1
tar --format=posix -czf "$archive" -C /mnt project`)
}

func TestReleasedBuildDirectoryKeepsWorking(t *testing.T) {
	t.Parallel()
	const oldResult, newResult = "const char *text = \"old\" A;\n", "const char *text = \"new\" A;\n"
	// The edit of the compiler keeps its size and modification time.
	const editCompiler = "cd /mnt/host/usr/bin; cp -p x86_64-linux-gnu-gcc-12 /mnt/time; printf PLACEHOLDER > x86_64-linux-gnu-gcc-12; touch -r /mnt/time x86_64-linux-gnu-gcc-12"
	for name, scenario := range map[string]struct{ directory, edit, expected string }{
		"editedCompiler": {"out", editCompiler, oldResult},
		"otherCompiler":  {"out", "ln -sfn /usr/bin/clang /mnt/host/etc/alternatives/cc", oldResult},
		"addedCompiler":  {"out", "touch /mnt/host/usr/local/bin/cc", oldResult},
		"removedLibrary": {"out", "rm /mnt/host/usr/lib/x86_64-linux-gnu/libisl.so.23.2.0", oldResult},
		"unchanged":      {"out", "true", oldResult},
		"editedHeader":   {"out", "sed -i s/old/new/ text.h", newResult},
		"removedOutput":  {"out", "rm out/main.i", oldResult},
		"revertedFlags":  {"failed", "sed -i s/FLAG=B/FLAG=A/ failed/build.ninja", oldResult},
		"ninjaRanBefore": {"out", "sed -i s/old/new/ text.h; ninja -C out", newResult},
	} {
		for _, usesPool := range []bool{false, true} {
			t.Run(name+map[bool]string{false: "/local", true: "/pool"}[usesPool], func(t *testing.T) {
				t.Parallel()
				if _, err := exec.LookPath("ninja"); err != nil {
					t.Skip("ninja is not installed; .ci/run installs it")
				}
				directory, build := harness.CreateSearchableDirectory(t), `"$allstop" ninja -C project/`+scenario.directory
				if usesPool {
					build += " --config '" + harness.BorrowCluster(t).ConfigPath + "'"
				}
				runInProject(t, directory, `tar --no-same-owner -xf "$archive"`)
				relocateHostFiles(t, directory, filepath.Join(directory, "project", scenario.directory, ".allstop", "state"))
				runInProject(t, directory, "cd project; "+scenario.edit)
				if output := runInProject(t, directory, build); name == "unchanged" {
					require.Contains(t, output, "no work to do")
					runInProject(t, directory, editCompiler)
					require.Contains(t, runInProject(t, directory, build), "cc -E", "the migrated state must still have the compiler")
				} else if name != "ninjaRanBefore" {
					require.Contains(t, output, "cc -E")
				}
				require.Equal(t, scenario.expected, runInProject(t, directory, "cat project/"+scenario.directory+"/copy"))
				require.Contains(t, runInProject(t, directory, build), "no work to do")
				require.Contains(t, runInProject(t, directory, "ninja -n -C project/"+scenario.directory), "no work to do")
			})
		}
	}
}

func TestReleasedNinjaDumpOpens(t *testing.T) {
	t.Parallel()
	command := harness.NewCommand(harness.NewContext(t), "debug", "--core", "testdata/0962a31-ninja.dump")
	command.Stdin = strings.NewReader("backtrace\ninfo locals\nup\ninfo locals\n")
	harness.RequireInOrder(t, harness.RunCommand(t, command).Stdout,
		"#0  a at build.ninja:3", "#1  all at build.ninja:4", `command = "echo partial; exit 7"`, "exit_code = 7", `outputs = ["all"]`)
}

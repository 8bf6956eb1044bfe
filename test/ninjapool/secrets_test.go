//go:build linux

package ninjapool_test

import (
	"bytes"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

var markerPattern = regexp.MustCompile(`(EXCLUDED|PUBLIC)_MARKER_[a-z]+`)

// listStoredMarkers returns the matches of markerPattern in all files of the members of cluster.
func listStoredMarkers(t *testing.T, cluster *harness.Cluster) map[string]bool {
	markers := map[string]bool{}
	require.NoError(t, filepath.WalkDir(cluster.Directory, func(path string, entry fs.DirEntry, err error) error {
		// Members remove files meanwhile.
		if err == nil && entry.Type().IsRegular() {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte("_MARKER_")) {
				for _, marker := range markerPattern.FindAll(content, -1) {
					markers[string(marker)] = true
				}
			}
		}
		return nil
	}))
	return markers
}

func TestNoExcludedFileReachesAMembersDisk(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gcc", "cmake", "ninja")
	cluster := harness.StartCluster(t, 3, "--slots", "2")
	// A group of siblings below 64 KiB would stay in the memory of the nodes.
	padding := "/* " + strings.Repeat("padding ", 10_000) + "*/\n"
	p := newProject(t, cluster, `rule cc
  command = gcc -I. -I.. -c $in -o $out
include ../licensed/edges.ninja
build ../licensed/version.h: run
  script = touch ../licensed/version.h
build secrets.h: run
  script = cp ../licensed/template secrets.h
build public.o: cc ../public.c
build api.o: cc ../api.c || ../licensed/version.h
build generated.o: cc ../generated.c || secrets.h
build configured.o: cc ../configured.c
build linked.o: cc ../linked.c
`, map[string]string{
		".allstopignore": "licensed/\nout/\nvendor/key.h\n", "licensed/edges.ninja": "# EXCLUDED_MARKER_manifest\nbuild codec.o: cc ../licensed/codec.c\n",
		"public.c": "#include \"vendor/public.h\"\n#include \"chain/public.h\"\n", "../sdk/public.h": "// PUBLIC_MARKER_header\n" + padding,
		"api.c": "#include \"licensed/api.h\"\n", "licensed/api.h": "// EXCLUDED_MARKER_header\n",
		"generated.c": "#include \"secrets.h\"\n", "licensed/template": "// EXCLUDED_MARKER_generated\n",
		"configured.c": "#include \"config.h\"\n", "out/config.h": "// EXCLUDED_MARKER_configured\n",
		"linked.c": "#include \"vendor/key.h\"\n", "../sdk/key.h": "// EXCLUDED_MARKER_linked\n",
		"chain/public.h": padding, "chain/server.h": padding + "-----BEGIN PRIVATE KEY-----\nEXCLUDED_MARKER_key\n",
		"licensed/codec.c": "// EXCLUDED_MARKER_source\n#include <unistd.h>\nint main(void) { for (;;) pause(); }\n",
		"CMakeLists.txt":   "cmake_minimum_required(VERSION 3.20)\nproject(example C)\nenable_testing()\nadd_subdirectory(licensed)\n",
		"licensed/CMakeLists.txt": "# EXCLUDED_MARKER_definition\nadd_executable(codec codec.c)\nadd_test(NAME codec COMMAND codec)\n" +
			"set_tests_properties(codec PROPERTIES TIMEOUT 2)\n",
	})
	require.NoError(t, os.Symlink("../sdk", p.getPath("vendor")))
	p.requireRuns(map[string]string{
		"public.o": "node", "api.o": "client", "generated.o": "client", "configured.o": "client", "linked.o": "client", "codec.o": "client",
		"../licensed/version.h": "client", "secrets.h": "client",
	})

	// The test times out on the client, and the pool keeps its native stack for debuggers.
	harness.RunCommand(t, exec.Command("cmake", "-G", "Ninja", "-S", p.directory, "-B", p.getPath("debug"), "-DCMAKE_BUILD_TYPE=Debug")).RequireSuccess(t)
	harness.RunCommand(t, exec.Command("ninja", "-C", p.getPath("debug"))).RequireSuccess(t)
	result := harness.RunCommand(t, p.newCommand("test", "-C", p.getPath("debug")))
	require.Contains(t, result.Stdout+result.Stderr, "1 failed")
	require.Contains(t, cluster.RunAllstop("inspect", "b-2", "native").RequireSuccess(t), "codec.c:3")

	require.Equal(t, map[string]bool{"PUBLIC_MARKER_header": true}, listStoredMarkers(t, cluster))
}

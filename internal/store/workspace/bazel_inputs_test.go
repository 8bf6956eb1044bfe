package workspace

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness/knownbug"
)

func TestExcludedInputsOfBazelAreFoundThroughLinks(t *testing.T) {
	top := writeFiles(t, t.TempDir(), map[string]string{
		".allstopignore": "cache/\n", "library/.allstopignore": "/key.h\nprivate/\nsdk/key.h\nalias.h\n", "library/key.h": "", "library/public.h": "", "library/private/a.h": "",
		"sdk/key.h": "", "sdk/public.h": "", "cache/install/setup.sh": "", "cache/base/execroot/main/bazel-out/a.o": "", "cache/base/external/new/BUILD": "",
		"cache/base/external/fetched/.allstopignore": "key.h", "cache/base/external/fetched/key.h": "",
	})
	base := top + "/cache/base"
	for link, target := range map[string]string{
		top + "/library/sdk": "../sdk", top + "/library/alias.h": "public.h", base + "/execroot/main/external": "../../external", base + "/execroot/main/bazel-out/link": top + "/library/key.h",
		base + "/external/library": top + "/library", base + "/external/new/a.h": top + "/library/private/a.h", base + "/external/bazel_tools": "../../install", base + "/external/cycle": "cycle",
	} {
		require.NoError(t, os.Symlink(target, link))
	}
	checker := NewBazelInputChecker(base)
	for input, isExcluded := range map[string]bool{
		"external/library/key.h": true, "external/library/private/a.h": true, "external/library/sdk/key.h": true, "external/library/alias.h": true, "external/new/a.h": true,
		"external/fetched/key.h": true, "bazel-out/link": true, "bazel-out/test.runfiles/library/key.h": true, "../main/external/library/key.h": true,
		"external/library/public.h": false, "external/library/sdk/public.h": false, "external/bazel_tools/setup.sh": false, "bazel-out/a.o": false, "external/cycle": false, "absent.params": false,
	} {
		err := checker.CheckInputs("/input/root", []string{filepath.Join("/input/root", input)})
		require.Equal(t, isExcluded, err != nil, "%s: %v", input, err)
	}
}

func TestTargetOfAnExcludedLinkInAnExternalRepositoryIsFound(t *testing.T) {
	base := writeFiles(t, t.TempDir(), map[string]string{"execroot/main/external/library/.allstopignore": "alias\n", "execroot/main/external/library/real": ""})
	require.NoError(t, os.Symlink("real", base+"/execroot/main/external/library/alias"))
	knownbug.ExpectFailure(t, "bazel-external-repository-leaks", true, NewBazelInputChecker(base).CheckInputs("/root", []string{"/root/external/library/real"}) != nil)
}

package userfiles

import (
	"os"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/internal/base/filestamp"
)

func TestWildcardForAnExcludedDirectoryDoesNotExcludeLinkTargets(t *testing.T) {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{".allstopignore": "/local/**\n", "local/a/link.h": "-> ../../a.h", "a.h": ""})
	require.True(t, startServer(t, Config{Roots: []string{directory}}).CanSendFile(directory+"/a.h"))
}

func TestExcludedLinkFromAnUnusedCheckoutDoesNotExcludeTheProject(t *testing.T) {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{"project/a.c": "", "other/.allstopignore": "/upstream\n", "other/upstream": "-> ../project"})
	server := startServer(t, Config{Roots: []string{directory + "/project"}}, JobConfig{Directory: directory + "/project", Arguments: []string{"-I" + directory}})
	require.True(t, server.config.Exclusions.HasRules())
	canSend := server.CanSendFile(directory + "/project/a.c")
	require.False(t, server.CanSendFile(directory+"/other/upstream/a.c"))
	require.True(t, canSend)
}

// removeReadPermission makes directory searchable but not listable for the calling goroutine, even if it runs as root.
func removeReadPermission(t *testing.T, directory string) {
	// The thread ends with the goroutine, so no other test loses its capabilities.
	runtime.LockOSThread()
	var capabilities [2]unix.CapUserData
	require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0]))
	require.NoError(t, os.Chmod(directory, 0o311))
	t.Cleanup(func() { require.NoError(t, os.Chmod(directory, 0o755)) })
	_, err := os.ReadDir(directory)
	require.ErrorIs(t, err, os.ErrPermission)
}

func TestUnlistableDirectoryDoesNotRejectWrites(t *testing.T) {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{"volume/a.h": ""})
	removeReadPermission(t, directory+"/volume")
	server := startServer(t, Config{Roots: []string{directory}})
	require.True(t, server.canWrite(server.findNode(directory), "new", false, readClock()))
}

func TestUnlistableDirectoryDoesNotWithholdAProjectWithoutRules(t *testing.T) {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{"a.h": "", "volume/a.h": ""})
	removeReadPermission(t, directory+"/volume")
	require.True(t, startServer(t, Config{Roots: []string{directory}}).CanSendFile(directory+"/a.h"))
}

func TestUnlistableDirectoryDoesNotHideExcludedLinksBesideIt(t *testing.T) {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{".allstopignore": "link.h\n", "link.h": "-> key.h", "key.h": "", "volume/a.h": ""})
	removeReadPermission(t, directory+"/volume")
	server := startServer(t, Config{Roots: []string{directory}})
	require.False(t, server.CanSendFile(directory+"/volume/a.h"))
	require.NoError(t, os.Remove(directory+"/link.h"))
	require.NoError(t, os.Chmod(directory+"/volume", 0o755))
	server.config.Exclusions.Refresh()
	require.False(t, server.CanSendFile(directory+"/key.h"))
}

func TestExcludedLinkAboveTheBuildDirectoryExcludesItsTarget(t *testing.T) {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{
		"project/a.c": "", "vendor/sdk/.allstopignore": "/private\n", "vendor/sdk/private": "-> ../../scratch", "scratch/build/a.o": "", "scratch/keys/key.h": "",
	})
	config := Config{Roots: []string{directory + "/scratch/build", directory + "/project"}}
	job := JobConfig{Directory: directory + "/project", Arguments: []string{"-I../vendor", "-I../scratch/keys"}}
	server := startServer(t, config, job)
	_, err := server.BeginJob(job).EncodeHints()
	require.NoError(t, err)
	require.True(t, server.CanSendFile(directory+"/project/a.c"))
	require.False(t, server.CanSendFile(directory+"/scratch/keys/key.h"))
}

// startWithExcludedLink returns a server of directory/project, which has a.h and excludes its link to directory/shared.
func startWithExcludedLink(t *testing.T, directory string, tree map[string]string) *Server {
	writeTree(t, directory, map[string]string{"project/.allstopignore": "/shared\n", "project/shared": "-> ../shared", "project/a.h": ""})
	writeTree(t, directory, tree)
	return startServer(t, Config{Roots: []string{directory + "/project"}})
}

func TestCheckoutInAnExcludedTreeDoesNotExcludeTheProject(t *testing.T) {
	directory := t.TempDir()
	server := startWithExcludedLink(t, directory, map[string]string{"shared/other/.allstopignore": "*.h\n", "shared/other/upstream": "-> ../../project"})
	require.True(t, server.CanSendFile(directory+"/project/a.h"))
}

// canSendWithLocalLinks reports whether the file name can be sent if rules apply to a project whose directory local has links to directories.
func canSendWithLocalLinks(t *testing.T, rules, name string) bool {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{
		"project/.allstopignore": rules, "project/main.c": "", "project/addon/config.h": "", "project/local/addon": "-> ../addon",
		"project/local/sdk": "-> ../../project-sdk", "project-sdk/libsdk.a": "", "project-sdk/link.h": "-> ../project/addon/config.h",
	})
	server := startServer(t, Config{Roots: []string{directory + "/project"}})
	_, err := server.BeginJob(JobConfig{Directory: directory + "/project", Arguments: []string{"cc", directory + "/" + name}}).EncodeHints()
	require.NoError(t, err)
	require.True(t, server.CanSendFile(directory+"/project/main.c"))
	return server.CanSendFile(directory + "/" + name)
}

func TestLinkInAnExcludedDirectoryCountsAsElsewhere(t *testing.T) {
	for rules, expected := range map[string]bool{
		"config.h\n!/addon/config.h":       false,
		"config.h":                         false,
		"config.h\n!/local/addon/config.h": false,
		"**/config.h\n!/addon/config.h":    false,
		"**/addon/config.h":                false,
		"other.h":                          true,
	} {
		require.Equal(t, expected, canSendWithLocalLinks(t, rules, "project/addon/config.h"), rules)
		require.Equal(t, expected, canSendWithLocalLinks(t, "local/\n"+rules, "project/addon/config.h"), rules)
	}
}

func TestLinkInAnExcludedDirectoryExcludesALibraryOnlyByAnotherRule(t *testing.T) {
	require.True(t, canSendWithLocalLinks(t, "/local/\n", "project-sdk/libsdk.a"))
	require.False(t, canSendWithLocalLinks(t, "/local/\n*.a\n", "project-sdk/libsdk.a"))
}

func TestUnlistableDirectoryBehindAnExcludedDirectoryDoesNotWithholdTheProject(t *testing.T) {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{
		"project/.allstopignore": "/data/\n", "project/a.h": "", "project/data/shared": "-> ../../shared", "shared/volume/a.csv": "",
	})
	removeReadPermission(t, directory+"/shared/volume")
	require.True(t, startServer(t, Config{Roots: []string{directory + "/project"}}).CanSendFile(directory+"/project/a.h"))
}

func TestScanCostOfAnExcludedDirectoryIsIndependentOfTheRuleCount(t *testing.T) {
	countAllocations := func(ruleCount int) float64 {
		directory, tree := t.TempDir(), map[string]string{".allstopignore": "node_modules/\n", "node_modules/a/index.js": ""}
		for index := range ruleCount {
			tree[".allstopignore"] += "**/cache" + strconv.Itoa(index) + "/*.tmp\n"
		}
		for index := range 200 {
			tree["node_modules/"+strconv.Itoa(index)] = "-> a"
		}
		writeTree(t, directory, tree)
		server := startServer(t, Config{Roots: []string{directory}})
		// Rules with a racy stamp are parsed again.
		for filestamp.ReadStamp(directory + "/.allstopignore").IsRacy() {
			time.Sleep(filestamp.FineResolution)
		}
		return testing.AllocsPerRun(1, func() { server.config.Exclusions.Refresh() })
	}
	require.True(t, countAllocations(300) < 2*countAllocations(1))
}

func TestRulesAndLinksInAnExcludedDirectoryCount(t *testing.T) {
	for _, rule := range []string{"", "/vendor/sdk", "/vendor/", "/vendor/sdk/a/"} {
		directory := t.TempDir()
		writeTree(t, directory, map[string]string{
			"project/.allstopignore": rule, "project/a.h": "", "project/vendor/sdk": "-> ../../sdk", "sdk/.allstopignore": "link.h\n", "sdk/a/link.h": "-> ../../project/a.h",
		})
		server := startServer(t, Config{Roots: []string{directory + "/project"}})
		require.False(t, server.CanSendFile(directory+"/project/a.h"), rule)
		require.False(t, server.CanSendFile(directory+"/project/vendor/sdk/a/link.h"), rule)
	}
}

func TestLargeExcludedTreeDoesNotWithholdTheProject(t *testing.T) {
	sdk := t.TempDir()
	writeTree(t, sdk, map[string]string{".allstopignore": "/data/\n", "data/link0": "-> a", "data/link1": "-> a"})
	for index := range 100_000 {
		require.NoError(t, os.Link(sdk+"/data/link"+strconv.Itoa(index%2), sdk+"/data/"+strconv.Itoa(index)))
	}
	for _, tree := range []map[string]string{
		{},
		{"project/sdk": "-> " + sdk},
		{"project/.allstopignore": "/library\n", "project/library": "-> ../library", "library/.allstopignore": "/data\n", "library/data": "-> " + sdk + "/data"},
	} {
		directory := t.TempDir()
		tree["project/a.h"] = ""
		writeTree(t, directory, tree)
		server := startServer(t, Config{Roots: []string{directory + "/project"}}, JobConfig{Arguments: []string{sdk + "/data"}})
		require.True(t, server.CanSendFile(directory+"/project/a.h"), tree)
	}
}

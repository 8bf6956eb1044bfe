package userfiles

import (
	"os"
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness/knownbug"
)

func TestRuleForALinkInAnExcludedDirectoryAppliesToItsTarget(t *testing.T) {
	type files = map[string]string
	for name, tree := range map[string]files{
		"nested rule":    {"project/vendor/.allstopignore": "/sdk\n", "sdk/.allstopignore": "link.h\n"},
		"root rule":      {"project/.allstopignore": "/vendor/sdk\n", "sdk/.allstopignore": "link.h\n"},
		"parent of link": {"project/.allstopignore": "/vendor/\n", "sdk/.allstopignore": "link.h\n"},
		"one file":       {"project/.allstopignore": "/vendor/sdk\n/vendor/sdk/a/link.h\n", "sdk/.allstopignore": ""},
		"subdirectory":   {"sdk/.allstopignore": "/a/\nlink.h\n"},
		"second link":    {"project/.allstopignore": "/vendor/**\n", "sdk/.allstopignore": "/include/key.h\n", "sdk/include": "-> ../project"},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			writeTree(t, directory, files{
				"project/key.h": "", "project/public.h": "", "project/vendor/sdk": "-> ../../sdk",
				"sdk/a/link.h": "-> ../../project/key.h", "sdk/a/other.h": "-> ../../project/public.h",
			})
			writeTree(t, directory, tree)
			server := NewServer(Config{Roots: []string{directory + "/project"}})
			require.True(t, server.CanSendFile(directory+"/project/public.h"))
			require.False(t, server.CanSendFile(directory+"/project/key.h"))
		})
	}
}

func TestWildcardForAnExcludedDirectoryDoesNotExcludeLinkTargets(t *testing.T) {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{".allstopignore": "/local/**\n", "local/a/link.h": "-> ../../a.h", "a.h": ""})
	require.True(t, NewServer(Config{Roots: []string{directory}}).CanSendFile(directory+"/a.h"))
}

// canSendAfterLimitedScan reports whether project/a.h can be sent after a job with arguments has scanned tree with a limit of 2 entries.
func canSendAfterLimitedScan(t *testing.T, tree map[string]string, arguments ...string) bool {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{"project/a.h": "", "sdk/data/a/b/c/a.h": ""})
	server := NewServer(Config{Roots: []string{directory + "/project"}})
	server.linkScan.scanner.LinkedEntryLimit = 2
	writeTree(t, directory, tree)
	_, err := server.BeginJob(JobConfig{Directory: directory + "/project", Arguments: arguments}).EncodeHints()
	if err != nil {
		require.ErrorContains(t, err, "exceeds the limit of 2")
	}
	return server.CanSendFile(directory + "/project/a.h")
}

func TestExcludedDirectoriesDoNotCountAgainstTheEntryLimit(t *testing.T) {
	require.True(t, canSendAfterLimitedScan(t, map[string]string{"project/.allstopignore": "/local/\n", "project/local/data": "-> ../../sdk/data"}))
	knownbug.ExpectFailure(t, "files-35", []bool{true, true}, []bool{
		canSendAfterLimitedScan(t, map[string]string{"sdk/.allstopignore": "/data/\n"}, "../sdk/data"),
		canSendAfterLimitedScan(t, map[string]string{"sdk/.allstopignore": "/data/\n", "project/sdk": "-> ../sdk"}),
	})
}

func TestRuleBeyondTheEntryLimitOfAnExcludedTreeAppliesToALinkTarget(t *testing.T) {
	require.False(t, canSendAfterLimitedScan(t, map[string]string{
		"project/.allstopignore": "/data\n", "project/data": "-> ../sdk/data", "sdk/data/.allstopignore": "",
		"sdk/data/a/b/c/.allstopignore": "link.h\n", "sdk/data/a/b/c/link.h": "-> ../../../../../project/a.h",
	}))
}

func TestExcludedLinkFromAnUnusedCheckoutDoesNotExcludeTheProject(t *testing.T) {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{"project/a.c": "", "other/.allstopignore": "/upstream\n", "other/upstream": "-> ../project"})
	config := Config{Roots: []string{directory + "/project"}}
	config.ExclusionHistory.FindExternalRules(config.Roots, JobConfig{Directory: directory + "/project", Arguments: []string{"-I" + directory}})
	server := NewServer(config)
	require.True(t, server.HasFoundRules())
	canSend := server.CanSendFile(directory + "/project/a.c")
	require.False(t, server.CanSendFile(directory+"/other/upstream/a.c"))
	knownbug.ExpectFailure(t, "files-37", true, canSend)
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
	server := NewServer(Config{Roots: []string{directory}})
	require.True(t, server.canWrite(server.findNode(directory), "new", false, readClock()))
}

func TestUnlistableDirectoryDoesNotWithholdAProjectWithoutRules(t *testing.T) {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{"a.h": "", "volume/a.h": ""})
	removeReadPermission(t, directory+"/volume")
	knownbug.ExpectFailure(t, "files-34", true, NewServer(Config{Roots: []string{directory}}).CanSendFile(directory+"/a.h"))
}

func TestNestedRuleOfAnUnlistableDirectoryAppliesToALinkTargetOutsideIt(t *testing.T) {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{"key.h": "", "volume/a/.allstopignore": "link.h\n", "volume/a/link.h": "-> ../../key.h"})
	removeReadPermission(t, directory+"/volume")
	require.False(t, NewServer(Config{Roots: []string{directory}}).CanSendFile(directory+"/key.h"))
}

func TestIncompleteLinkScanRecordsExcludedLinks(t *testing.T) {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{".allstopignore": "link.h\n", "link.h": "-> key.h", "key.h": "", "volume/a.h": ""})
	removeReadPermission(t, directory+"/volume")
	server := NewServer(Config{Roots: []string{directory}})
	require.False(t, server.CanSendFile(directory+"/volume/a.h"))
	require.NoError(t, os.Remove(directory+"/link.h"))
	require.NoError(t, os.Chmod(directory+"/volume", 0o755))
	server.refreshAliases(readClock())
	require.True(t, server.CanSendFile(directory+"/volume/a.h"))
	require.False(t, server.CanSendFile(directory+"/key.h"))
}

func TestExcludedLinkAboveTheBuildDirectoryExcludesItsTarget(t *testing.T) {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{
		"project/a.c": "", "vendor/sdk/.allstopignore": "/private\n", "vendor/sdk/private": "-> ../../scratch", "scratch/build/a.o": "", "scratch/keys/key.h": "",
	})
	config := Config{Roots: []string{directory + "/scratch/build", directory + "/project"}}
	job := JobConfig{Directory: directory + "/project", Arguments: []string{"-I../vendor", "-I../scratch/keys"}}
	config.ExclusionHistory.FindExternalRules(config.Roots, job)
	server := NewServer(config)
	_, err := server.BeginJob(job).EncodeHints()
	require.NoError(t, err)
	require.True(t, server.CanSendFile(directory+"/project/a.c"))
	require.False(t, server.CanSendFile(directory+"/scratch/keys/key.h"))
}

func TestExclusionOfADirectoryKeepsOtherRulesForItsLinks(t *testing.T) {
	for _, directoryRule := range []string{"", "/local/", "/local/*", "/local/**", "sdk"} {
		for _, rule := range []string{"/local/sdk/include/key.h", "/local/sdk/a/link.h", "/local/sdk/a/*", "/local/sdk/a/**", "link.h", "**/sdk/*/key.h"} {
			directory := t.TempDir()
			writeTree(t, directory, map[string]string{
				".allstopignore": rule + "\n" + directoryRule, "include/key.h": "", "include/public.h": "", "local/sdk/cycle": "-> ..",
				"local/sdk/include": "-> ../../include", "local/sdk/a/link.h": "-> ../../../include/key.h",
			})
			server := NewServer(Config{Roots: []string{directory}})
			require.True(t, server.CanSendFile(directory+"/include/public.h"), "%s and %s", rule, directoryRule)
			require.False(t, server.CanSendFile(directory+"/include/key.h"), "%s and %s", rule, directoryRule)
		}
	}
}

func TestNestedRuleOfAnExcludedUnlistableDirectoryAppliesToALinkTarget(t *testing.T) {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{
		".allstopignore": "/volume/\n", "key.h": "", "volume/a/.allstopignore": "link.h\n", "volume/a/link.h": "-> ../../key.h",
	})
	removeReadPermission(t, directory+"/volume")
	require.False(t, NewServer(Config{Roots: []string{directory}}).CanSendFile(directory+"/key.h"))
}

// startWithExcludedLink returns a server of directory/project, which has a.h and excludes its link to directory/shared.
func startWithExcludedLink(t *testing.T, directory string, tree map[string]string) *Server {
	writeTree(t, directory, map[string]string{"project/.allstopignore": "/shared\n", "project/shared": "-> ../shared", "project/a.h": ""})
	writeTree(t, directory, tree)
	return NewServer(Config{Roots: []string{directory + "/project"}})
}

func TestExcludedTreeIsSearchedOnce(t *testing.T) {
	directory := t.TempDir()
	server := startWithExcludedLink(t, directory, map[string]string{"shared/.allstopignore": "link.h\n", "shared/link.h": "-> ../project/a.h"})
	server.addNamedPath(directory + "/shared")
	server.refreshAliases(readClock())
	require.NotContains(t, server.linkScan.scanner.ScanRoots().LinkPaths, directory+"/shared/link.h")
	require.False(t, server.CanSendFile(directory+"/project/a.h"))
}

func TestExcludedTreeWithTheBuildDirectoryIsSearchedAgain(t *testing.T) {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{
		"project/.allstopignore": "/shared\n", "project/shared": "-> ../shared", "project/a.h": "", "shared/.allstopignore": "link.h\n", "shared/build/a.o": "",
	})
	server := NewServer(Config{Roots: []string{directory + "/shared/build", directory + "/project"}})
	require.True(t, server.CanSendFile(directory+"/project/a.h"))
	writeTree(t, directory, map[string]string{"shared/link.h": "-> ../project/a.h"})
	server.refreshAliases(readClock())
	require.False(t, server.CanSendFile(directory+"/project/a.h"))
}

func TestCheckoutInAnExcludedTreeDoesNotExcludeTheProject(t *testing.T) {
	directory := t.TempDir()
	server := startWithExcludedLink(t, directory, map[string]string{"shared/other/.allstopignore": "*.h\n", "shared/other/upstream": "-> ../../project"})
	require.True(t, server.CanSendFile(directory+"/project/a.h"))
}

func TestRuleForALinkInAnUnsearchedExcludedTreeAppliesToItsTarget(t *testing.T) {
	for name, rules := range map[string]string{"shared/a/.allstopignore": "link.h\n", "project/.allstopignore": "/shared\n/shared/a/link.h\n"} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			server := startWithExcludedLink(t, directory, map[string]string{name: rules, "shared/a/link.h": "-> ../../project/a.h"})
			knownbug.ExpectFailure(t, "files-32", false, server.CanSendFile(directory+"/project/a.h"))
		})
	}
}

func TestCheckoutInAnExcludedTreeWithRulesDoesNotExcludeTheProject(t *testing.T) {
	directory := t.TempDir()
	server := startWithExcludedLink(t, directory, map[string]string{
		"shared/.allstopignore": "*.csv\n", "shared/other/.allstopignore": "*.h\n", "shared/other/upstream": "-> ../../project",
	})
	knownbug.ExpectFailure(t, "files-40", true, server.CanSendFile(directory+"/project/a.h"))
}

func TestListedLinkOfAnExcludedTreeAboveTheEntryLimitExcludesItsTarget(t *testing.T) {
	for _, rules := range []string{"/link.h\n", "/other.h\n"} {
		require.False(t, canSendAfterLimitedScan(t, map[string]string{
			"project/vendor/.allstopignore": "/sdk\n", "project/vendor/sdk": "-> ../../sdk", "sdk/.allstopignore": rules, "sdk/link.h": "-> ../project/a.h",
		}), rules)
	}
}

// canSendWithLocalLinks reports whether the file name can be sent if rules apply to a project whose directory local has links to directories.
func canSendWithLocalLinks(t *testing.T, rules, name string) bool {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{
		"project/.allstopignore": rules, "project/main.c": "", "project/addon/config.h": "", "project/local/addon": "-> ../addon",
		"project/local/sdk": "-> ../../project-sdk", "project-sdk/libsdk.a": "", "project-sdk/link.h": "-> ../project/addon/config.h",
	})
	server := NewServer(Config{Roots: []string{directory + "/project"}})
	_, err := server.BeginJob(JobConfig{Directory: directory + "/project", Arguments: []string{"cc", directory + "/" + name}}).EncodeHints()
	require.NoError(t, err)
	require.True(t, server.CanSendFile(directory+"/project/main.c"))
	return server.CanSendFile(directory + "/" + name)
}

func TestLinkInAnExcludedDirectoryDoesNotOverrideANegation(t *testing.T) {
	for rules, expected := range map[string]bool{
		"config.h\n!/addon/config.h":                        true,
		"config.h":                                          false,
		"config.h\n!/local/addon/config.h":                  false,
		"config.h\n!/addon/config.h\n/local/addon/config.h": false,
		"**/config.h\n!/addon/config.h":                     true,
		"**/local/addon/config.h":                           false,
		"**/addon/config.h":                                 false,
		"addon\n!/addon":                                    false,
	} {
		require.Equal(t, expected, canSendWithLocalLinks(t, "local/\n"+rules, "project/addon/config.h"), rules)
	}
}

func TestExclusionOfADirectoryKeepsRulesBelowItsExternalLinks(t *testing.T) {
	for _, directoryRule := range []string{"", "/local/"} {
		for rule, name := range map[string]string{"libsdk.a": "project-sdk/libsdk.a", "/local/sdk/link.h": "project/addon/config.h"} {
			require.False(t, canSendWithLocalLinks(t, rule+"\n"+directoryRule, name), "%s and %s", rule, directoryRule)
		}
	}
}

func TestLinkInAnExcludedDirectoryDoesNotExcludeAnExternalLibrary(t *testing.T) {
	require.True(t, canSendWithLocalLinks(t, "/local/\n", "project-sdk/libsdk.a"))
	knownbug.ExpectFailure(t, "files-49", true, canSendWithLocalLinks(t, "/local/\n*.a\n", "project-sdk/libsdk.a"))
}

func TestUnlistableDirectoryBehindAnExcludedDirectoryDoesNotWithholdTheProject(t *testing.T) {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{
		"project/.allstopignore": "/data/\n", "project/a.h": "", "project/data/shared": "-> ../../shared", "shared/volume/a.csv": "",
	})
	removeReadPermission(t, directory+"/shared/volume")
	knownbug.ExpectFailure(t, "files-52", true, NewServer(Config{Roots: []string{directory + "/project"}}).CanSendFile(directory+"/project/a.h"))
}

func TestLinkInAnExcludedDirectoryAddsNoAliasForInheritedRules(t *testing.T) {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{
		".allstopignore": "node_modules/\n*.log\n/output/\n**/cache/*.tmp\n", "node_modules/a/index.js": "", "node_modules/b/a": "-> ../a",
	})
	server := NewServer(Config{Roots: []string{directory}})
	require.False(t, server.CanSendFile(directory+"/node_modules/a/index.js"))
	require.Zero(t, server.linkScan.getAliasVersion())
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
		server := NewServer(Config{Roots: []string{directory}})
		return testing.AllocsPerRun(1, func() { server.refreshAliases(readClock()) })
	}
	knownbug.ExpectFailure(t, "files-50", true, countAllocations(300) < 2*countAllocations(1))
}

func TestExcludedTreeAboveTheEntryLimitKeepsTheLinksOfOtherTrees(t *testing.T) {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{"project/key.h": ""})
	server := NewServer(Config{Roots: []string{directory + "/project"}})
	// sdk has 4 directories and links, and data has 7.
	server.linkScan.scanner.LinkedEntryLimit = 5
	writeTree(t, directory, map[string]string{
		"project/.allstopignore": "/local/\n/local/sdk/link.h\n", "project/local/sdk": "-> ../../sdk", "sdk/link.h": "-> ../project/key.h",
		"sdk/samples/.allstopignore": "/data\n", "sdk/samples/data": "-> ../../data", "data/.allstopignore": "*.tmp\n", "data/a/b/c/d/e/f/a.csv": "",
	})
	server.refreshAliases(readClock())
	require.False(t, server.CanSendFile(directory+"/project/key.h"))
	require.ErrorContains(t, server.linkScan.scanner.ScanRoots().Err, `/data" exceeds the limit of 5`)
}

func TestExcludedLinkInAnExcludedTreeDoesNotCountAgainstTheEntryLimit(t *testing.T) {
	tree := map[string]string{"project/library": "-> ../library", "library/.allstopignore": "/data\n", "library/data": "-> ../sdk/data"}
	require.True(t, canSendAfterLimitedScan(t, tree))
	tree["project/.allstopignore"] = "/library\n"
	knownbug.ExpectFailure(t, "files-54", true, canSendAfterLimitedScan(t, tree))
}

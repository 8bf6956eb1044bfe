package userfiles

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRulesOutsideTheProjectApplyToLinkTargets(t *testing.T) {
	type files = map[string]string
	for name, tree := range map[string]files{
		"linked directory": {"project/module": "-> ../a", "a/.allstopignore": "link.h\n", "a/link.h": "-> ../project/key.h"},
		"subdirectory":     {"project/module": "-> ../a", "a/b/.allstopignore": "link.h\n", "a/b/link.h": "-> ../../project/key.h"},
		"ancestor":         {"project/module": "-> ../a/b", "a/.allstopignore": "link.h\n", "a/b/link.h": "-> ../../project/key.h"},
		"second link and cycle": {
			"project/module": "-> ../a", "a/next": "-> ../b", "b/previous": "-> ../a", "b/loop": "-> loop",
			"a/.allstopignore": "link.h\n", "b/c/link.h": "-> ../../project/key.h",
		},
		"intermediate file link":      {"project/a.h": "-> ../a/link.h", "a/.allstopignore": "link.h\n", "a/link.h": "-> ../project/key.h"},
		"intermediate directory link": {"project/module": "-> ../a/link", "a/.allstopignore": "link/key.h\n", "a/link": "-> ../project"},
		"rule through five links": {
			"project/.allstopignore": "z/next/next/next/link.h\n", "project/z": "-> d", "project/d/next": "-> ../c", "project/c/next": "-> ../b",
			"project/b/next": "-> ../a", "project/a/link.h": "-> ../key.h",
		},
		"directory that the command names": {"sdk/.allstopignore": "link.h\n", "sdk/b/link.h": "-> ../../project/key.h"},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			writeTree(t, directory, files{"project/key.h": "", "project/public.h": ""})
			server := startServer(t, Config{Roots: []string{directory + "/project"}})
			require.True(t, server.CanSendFile(directory+"/project/key.h"))
			writeTree(t, directory, tree)
			_, err := server.BeginJob(JobConfig{Directory: directory + "/project", Arguments: []string{"-I../sdk"}}).EncodeHints()
			require.NoError(t, err)
			require.True(t, server.CanSendFile(directory+"/project/public.h"))
			require.False(t, server.CanSendFile(directory+"/project/key.h"))
		})
	}
}

func TestRulesThatALookupFindsApplyToLinkTargets(t *testing.T) {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{
		"project/a.c": "", "sdk/a/.allstopignore": "link.h\n", "sdk/a/b/link.h": "-> ../key.h", "sdk/a/key.h": "", "sdk/a/public.h": "",
	})
	server := startServer(t, Config{Roots: []string{directory + "/project"}})
	job := server.BeginJob(JobConfig{Directory: directory + "/project", Arguments: []string{"-I../sdk"}})
	for range 2 {
		_, err := job.EncodeHints()
		require.NoError(t, err)
		require.False(t, server.CanSendFile(directory+"/sdk/a/key.h"))
	}
	require.True(t, server.CanSendFile(directory+"/sdk/a/public.h"))
}

func TestRemovedRuleAppliesToALaterLink(t *testing.T) {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{".allstopignore": "link.h\n", "key.h": ""})
	server := startServer(t, Config{Roots: []string{directory}})
	require.NoError(t, os.Remove(directory+"/.allstopignore"))
	writeTree(t, directory, map[string]string{"link.h": "-> key.h"})
	server.config.Exclusions.Refresh()
	require.False(t, server.CanSendFile(directory+"/key.h"))
}

func TestRuleOfALinkedRepositoryExcludesTheTargetOfItsLink(t *testing.T) {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{
		"project/a.c": "", "project/library": "-> ../library", "library/.allstopignore": "app\n", "library/app": "-> ../project",
	})
	require.False(t, startServer(t, Config{Roots: []string{directory + "/project"}}).CanSendFile(directory+"/project/a.c"))
}

// startWithUnsearchedDirectory returns a server whose start has not covered directory/sdk, and a function that begins a job which names it.
func startWithUnsearchedDirectory(t *testing.T, directory string) (server *Server, beginJob func()) {
	writeTree(t, directory, map[string]string{"project/key.h": "", "sdk/a/.allstopignore": "*.h\n", "sdk/a/link.h": "-> ../../project/key.h", "sdk/a/key.h": ""})
	server = startServer(t, Config{Roots: []string{directory + "/project"}})
	return server, func() {
		_, err := server.BeginJob(JobConfig{Directory: directory + "/project", Arguments: []string{"-I../sdk"}}).EncodeHints()
		require.NoError(t, err)
	}
}

func TestNestedRuleOfAnUnsearchedDirectoryAppliesToALinkTargetOutsideIt(t *testing.T) {
	directory := t.TempDir()
	server, beginJob := startWithUnsearchedDirectory(t, directory)
	beginJob()
	require.False(t, server.CanSendFile(directory+"/project/key.h"))
}

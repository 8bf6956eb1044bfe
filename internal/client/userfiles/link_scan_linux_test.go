package userfiles

import (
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
			"b/c/.allstopignore": "link.h\n", "b/c/link.h": "-> ../../project/key.h",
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
			server := NewServer(Config{Roots: []string{directory + "/project"}})
			require.True(t, server.CanSendFile(directory+"/project/key.h"))
			writeTree(t, directory, tree)
			_, err := server.BeginJob(JobConfig{Directory: directory + "/project", Arguments: []string{"-I../sdk"}}).EncodeHints()
			require.NoError(t, err)
			require.True(t, server.CanSendFile(directory+"/project/public.h"))
			require.False(t, server.CanSendFile(directory+"/project/key.h"))
		})
	}
}

func TestIncompleteLinkScanWithholdsAllFiles(t *testing.T) {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{
		"project/a/b/c/a.h": "", "project/module": "-> ../sdk", "sdk/a/a.h": "",
		"project/.allstopignore": "/data\n", "project/data": "-> ../data", "data/a/b/c/a.h": "",
	})
	server := NewServer(Config{Roots: []string{directory + "/project"}})
	server.linkScan.scanner.LinkedEntryLimit = 2
	job := server.BeginJob(JobConfig{Directory: directory + "/project"})
	_, err := job.EncodeHints()
	require.NoError(t, err)
	require.True(t, server.CanSendFile(directory+"/project/a/b/c/a.h"))

	writeTree(t, directory, map[string]string{"sdk/b/a.h": ""})
	_, err = job.EncodeHints()
	require.ErrorContains(t, err, `project/module" exceeds the limit of 2 directories and links`)
	require.False(t, server.CanSendFile(directory+"/project/a/b/c/a.h"))
}

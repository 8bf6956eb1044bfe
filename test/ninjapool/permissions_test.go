//go:build linux

package ninjapool_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness"
)

func TestNodeGrantsOnlyTheUsersPermissions(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("files of two accounts need root")
	}
	cluster := harness.StartCluster(t, 3, "--slots", "2")
	scripts := map[string]string{
		"execute": "../foreign/program", "write": "echo new > ../file", "append": ": >> ../file", "ask": "test -w ../file", "create": "touch ../foreign/new && rm ../foreign/new",
		"remove": "rm -f ../foreign/program", "chmod": "chmod 777 ../file", "read": "cat ../file",
	}
	manifest, files := "", map[string]string{"file": "old", "foreign/program": "#!/bin/sh\n"}
	for name, script := range scripts {
		manifest += "build " + name + ": run\n  script = ../" + name + ".tool\n"
		files[name+".tool"] = "if (" + script + ") >/dev/null 2>&1; then echo allowed; else echo refused; fi > " + name + "\n"
	}
	p := newProject(t, cluster, manifest, files)
	configPath := p.getPath("../client.json")
	require.NoError(t, os.WriteFile(configPath, []byte(harness.ReadFile(t, cluster.ConfigPath)), 0o600))
	for _, path := range []string{filepath.Dir(p.directory), p.directory, p.getPath("out"), configPath} {
		require.NoError(t, os.Chown(path, harness.UnprivilegedID, harness.UnprivilegedID))
	}
	require.NoError(t, os.Chmod(p.getPath("foreign/program"), 0o754))
	command := p.newNinjaCommand()
	command.Env = append(command.Env, "ALLSTOP_CONFIG="+configPath, "PATH=/usr/bin:/bin")
	result := harness.RunCommand(t, harness.WrapCommand(t, command, harness.GetAccountChange()))
	result.RequireSuccess(t)
	require.Contains(t, result.Stderr, "read: it ran on node")
	for name := range scripts {
		require.Equal(t, name == "read", p.readFile("out/"+name) == "allowed\n", name)
	}
	require.Equal(t, "old", p.readFile("file"))
}

func TestOutputsFollowADefaultACL(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gcc")
	p := newProject(t, harness.StartCluster(t, 3, "--slots", "2"),
		"build a.o: run\n  script = gcc -c ../a.c -o a.o\nbuild b: run\n  script = ../b.tool\n", map[string]string{"a.c": "int n;\n", "b.tool": "touch b\n"})
	// The version, and then the entries u::rwx, g::rwx and o::---.
	const acl = "\x02\x00\x00\x00" + "\x01\x00\x07\x00\xff\xff\xff\xff" + "\x04\x00\x07\x00\xff\xff\xff\xff" + "\x20\x00\x00\x00\xff\xff\xff\xff"
	if err := unix.Setxattr(p.getPath("out"), "system.posix_acl_default", []byte(acl), 0); err != nil {
		t.Skip("the file system has no ACLs:", err)
	}
	p.runNinja().RequireSuccess(t)
	require.Equal(t, "660\n660\n", harness.RunCommand(t, exec.Command("stat", "-c%a", p.getPath("out/a.o"), p.getPath("out/b"))).RequireSuccess(t))
}

func TestNewDirectoryKeepsItsModeDespiteTheUmask(t *testing.T) {
	t.Parallel()
	p := newProject(t, harness.StartCluster(t, 3, "--slots", "2"), "build a: run\n  script = ../a.tool\n", map[string]string{"a.tool": "mkdir -m 777 spool; touch a\n"})
	result := harness.RunCommand(t, harness.WrapCommand(t, p.newNinjaCommand(), []string{"sh", "-c", `umask 027; exec "$@"`, "sh"}))
	result.RequireSuccess(t)
	require.Contains(t, result.Stderr, "a: it ran on node")
	info, err := os.Stat(p.getPath("out/spool"))
	require.NoError(t, err)
	require.EqualValues(t, 0o777, info.Mode().Perm())
}

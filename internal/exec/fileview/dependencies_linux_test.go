package fileview

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/filetree"
	"allstop/internal/exec/command"
)

const setupScript = `mkdir a b; echo 1 >b/h; echo 2 >other; ln -s b link; printf '#!/bin/sh\n' >inner; printf '#!./inner\n' >outer; chmod +x inner outer`

// dependencyCases holds scripts, each with a change that it must notice and one that it must not.
var dependencyCases = []struct{ script, relevantChange, irrelevantChange, expectedDifference string }{
	{"cat b/h", "echo 3 >b/h", "echo 3 >other; touch b/h b/new", `/b/h" changed`},
	{"cat a/h || cat b/h", "touch a/h", "touch a/g", `/a/h" was added`},
	{"cat c/d/h || true", "mkdir c", "mkdir d", `/c" was added`},
	{"test -e b/h", "rm b/h", "echo 3 >other", `/b/h" was removed`},
	{"test b/h -nt other || true", "echo 3 >b/h; touch -d tomorrow b/h", "touch a/h", `/b/h" changed`},
	{"test -x b/h || true", "chmod +x b/h", "chmod +x other", `/b/h" changed`},
	{"echo b/*", "touch b/new", "echo longer >b/h", `the entries of`},
	{"cat link/h", "ln -sfn a link", "ln -s a second", `/link" changed`},
	{"cd a; cat ../b/h", "echo 3 >b/h", "touch a/h", `/b/h" changed`},
	{`ln -s "$PWD/b" /tmp/own; cat /tmp/own/h`, "echo 3 >b/h", "touch a/h", `/b/h" changed`},
	{"mkdir -p own/d; test -e own/d/x || rm -r own; mkdir own; ln -s ../b own/d; cat own/d/h; rm -r own", "echo 3 >b/h", "touch a/h", `/b/h" changed`},
	{"exec 3<b; cat /dev/fd/3/h", "echo 3 >b/h", "touch a/h", `/b/h" changed`},
	{"find b -size +1", "seq 1000 >b/h", "touch a/h", `/b/h" changed`},
	{"./outer", "echo true >>inner", "touch inner", `/inner" changed`},
	{`PATH="$PWD/a:$PATH"; cat other`, "cp inner a/cat", "cp inner a/ls", `/a/cat" was added`},
}

func TestDependenciesInTheTree(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.Config{})
	applyScript := func(tree *filetree.Tree, script string) *filetree.Tree {
		r := f.startScript(tree, script)
		r.waitForSuccess()
		changes, err := r.ListChanges(f.storeFile)
		require.NoError(t, err)
		tree, err = tree.ApplyChanges(changes)
		require.NoError(t, err)
		return tree
	}
	tree := applyScript(f.newTree(nil), setupScript)
	for _, c := range dependencyCases {
		dependencies := f.recordDependencies(tree, c.script)
		require.Empty(t, f.findDifference(applyScript(tree, c.irrelevantChange), dependencies), c.script)
		require.Contains(t, f.findDifference(applyScript(tree, c.relevantChange), dependencies), c.expectedDifference, c.script)
	}
}

func runOnHost(t *testing.T, script string) {
	output, err := exec.Command("sh", "-ec", script).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestDependenciesOnTheNode(t *testing.T) {
	t.Parallel()
	f := newFixture(t, command.Config{})
	for _, c := range dependencyCases {
		prefix := "cd " + t.TempDir() + "; "
		runOnHost(t, prefix+setupScript)
		dependencies := f.recordDependencies(nil, prefix+c.script)
		runOnHost(t, prefix+c.irrelevantChange)
		require.Empty(t, f.findDifference(nil, dependencies), c.script)
		runOnHost(t, prefix+c.relevantChange)
		require.Contains(t, f.findDifference(nil, dependencies), c.expectedDifference, c.script)
	}
}

func TestAccessesIncludeTheDynamicLinker(t *testing.T) {
	f := newFixture(t, command.Config{})
	r := f.startScript(f.newTree(files{"d/read": "", "d/unread": ""}), "cat d/read; echo d/*; test ! -e absent; echo >written")
	r.waitForSuccess()
	accesses := r.ListAccesses()
	require.Contains(t, accesses.Found, sourceRoot+"/d/read")
	require.NotContains(t, accesses.Found, sourceRoot+"/d/unread")
	require.Regexp(t, `/ld-[^ ]*\.so`, accesses.Found)
	require.Equal(t, []string{sourceRoot + "/d"}, accesses.Listed)
	require.Contains(t, accesses.Missing, sourceRoot+"/absent")
	require.NotContains(t, accesses.Missing, sourceRoot+"/written")
}

func TestSideEffectsPreventCaching(t *testing.T) {
	f := newFixture(t, command.Config{})
	for script, expectedReason := range map[string]string{
		"echo 2 >other":   "it wrote to",
		"mkdir new":       `/new" was added while it ran`,
		"rm other":        `/other" was removed while it ran`,
		"true </dev/ptmx": "pseudo-terminal",
		"perl -e 'socket(my $socket, 2, 1, 0) or die'": "network socket",
	} {
		prefix := "cd " + t.TempDir() + "; "
		runOnHost(t, prefix+setupScript)
		r := f.startScript(nil, prefix+script)
		r.waitForSuccess()
		_, uncacheableReason := r.ListDependencies()
		require.Contains(t, uncacheableReason, expectedReason, script)
	}
}

func TestAccessesRevealNothingThatTheAccountCannotSee(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root runs commands as another account")
	}
	f, directory := newFixture(t, command.Config{User: "nobody"}), t.TempDir()
	runOnHost(t, "cd "+directory+"; chmod 755 . ..; mkdir -m 700 closed; touch closed/secret; echo '#!/secret' >script; chmod 700 script")
	r := f.startScript(nil, "cd "+directory+"; test -e closed/secret || ./script || true")
	r.waitForSuccess()
	require.NotContains(t, r.ListAccesses().String(), "secret")
	dependencies, _ := r.ListDependencies()
	runOnHost(t, "chown nobody "+directory+"/closed")
	require.Contains(t, f.findDifference(nil, dependencies), `/closed" changed`)
}

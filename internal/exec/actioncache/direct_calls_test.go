//go:build unix

package actioncache

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShellStaysForAnythingButOneCallOfACompiler(t *testing.T) {
	t.Parallel()
	for _, script := range []string{"", "make a", "cc a && cc b", "cc a; cc b", "cc a &", "! cc a", "A=1 cc a", "cc a > b", "cc $A", "cc *.c", "cc ~/a", "cc `a`"} {
		argv := []string{"/bin/sh", "-c", script}
		require.Equal(t, argv, RemoveShell(argv))
	}
}

func TestCompilerGetsTheSameWordsWithoutItsShell(t *testing.T) {
	t.Parallel()
	pieces := []string{" ", " ", " ", "\t", "-DA=", "é", `\"`, `\\`, `\ `, `\'`, `\$`, "\\\n", `\n`, `""`, `''`, `'a "b\'`, `"a 'b"`, `"\"\\\a\$"`, "#", "=", "!", "}", "%", "\r", `\(`, `\*`, `"\""`, `\#`, "]", `"*"`}
	random, script, expected := rand.New(rand.NewPCG(3, 4)), `cc() { printf '<%s>' cc "$@"; echo; }`+"\n", ""
	for range 2000 {
		call := "cc "
		for range random.IntN(8) {
			call += pieces[random.IntN(len(pieces))]
		}
		if words := RemoveShell([]string{"/bin/sh", "-c", call + " z"}); words[0] == "cc" {
			script, expected = script+call+" z\n", expected+"<"+strings.Join(words, "><")+">\n"
		}
	}
	require.Greater(t, strings.Count(expected, "\n"), 500)
	path := filepath.Join(t.TempDir(), "script")
	require.NoError(t, os.WriteFile(path, []byte(script), 0o600))
	output, err := exec.Command("/bin/sh", path).Output()
	require.NoError(t, err)
	require.Equal(t, strings.Split(string(output), "\n"), strings.Split(expected, "\n"))
}

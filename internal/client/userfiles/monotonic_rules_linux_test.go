package userfiles

import (
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAddingARuleNeverReleasesAFile(t *testing.T) {
	t.Parallel()
	rules := strings.Fields(`/local/ /local/** /local/sdk /local/sdk/link.h /local/deep/ /local/deep/link.h link.h *.h /vendor /vendor/ /vendor/inner/link.h
		/vendor/inner/ /local/sdk/inner/ inner /keys/ !/keys/a.h !/local/deep/link.h`)
	targets := strings.Fields("project/keys/a.h project/keys/b.h project/keys/c.h project/keys/d.h project/keys/e.h sdk/own.h other/f.h")
	directory := t.TempDir()
	tree := map[string]string{
		"project/local/deep/link.h": "-> ../../keys/a.h", "project/local/sdk": "-> ../../sdk", "project/vendor": "-> ../library",
		"sdk/link.h": "-> ../project/keys/b.h", "sdk/inner/link.h": "-> ../../other/f.h", "library/inner/link.h": "-> ../../project/keys/c.h",
		"project/local/nested/.allstopignore": "alias\n", "project/local/nested/alias": "-> ../../keys/d.h",
		"library/inner/.allstopignore": "alias\n", "library/inner/alias": "-> ../../project/keys/e.h",
	}
	for _, target := range targets {
		tree[target] = ""
	}
	writeTree(t, directory, tree)
	for seed := range uint64(40) {
		var text string
		var withheld []string
		for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(len(rules))[:5] {
			text += rules[index] + "\n"
			require.NoError(t, os.WriteFile(directory+"/project/.allstopignore", []byte(text), 0o644))
			server, previous := startServer(t, Config{Roots: []string{directory + "/project"}}), withheld
			server.policy.revealPath(directory)
			withheld = slices.DeleteFunc(slices.Clone(targets), func(target string) bool { return server.CanSendFile(directory + "/" + target) })
			if !strings.HasPrefix(rules[index], "!") {
				require.Subset(t, withheld, previous, text)
			}
			require.Subset(t, withheld, []string{"project/keys/d.h", "project/keys/e.h"}, text)
			server.config.Exclusions.Close()
		}
	}
}

func TestPathOfTheOwnProcessNamesNoDirectory(t *testing.T) {
	var named []string
	newPolicy(func(name string) { named = append(named, name) }).revealNamedPaths(JobConfig{Directory: "/", Arguments: []string{`-DPROGRAM="/proc/self/exe"`}})
	require.Empty(t, named)
}

package workspace

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRebasedRulesExcludeTheSameEntries(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	chooseWord := func(words ...string) string { return words[random.IntN(len(words))] }
	generatePath := func(names ...string) string {
		components := make([]string, 1+random.IntN(4))
		for index := range components {
			components[index] = chooseWord(names...)
		}
		return strings.Join(components, "/")
	}
	for range 20_000 {
		lines := make([]string, 3)
		for index := range lines {
			lines[index] = chooseWord("", "/", "!") + generatePath("a", "b", "*", "**", "**", "a*", "a**", "?") + chooseWord("", "/")
		}
		original := Exclusions{rules: parseIgnoreFile(ignoreFile{prefix: "/root/", isAllstop: true}, strings.Join(lines, "\n"))}
		firstLink, secondLink, entry, isDirectory := generatePath("a", "b"), chooseWord("a", "b", "ab"), generatePath("a", "b"), random.IntN(2) == 0
		rebased, _ := original.RebaseRules("/root/"+firstLink, "")
		rebased, _ = rebased.RebaseRules("/"+secondLink, "/target")
		entryPath := "/root/" + firstLink + "/" + secondLink + "/" + entry
		require.Equal(t, original.ExcludesPath(entryPath, isDirectory), rebased.ExcludesPath("/target/"+entry, isDirectory), "%q, %s", lines, entryPath)
	}
}

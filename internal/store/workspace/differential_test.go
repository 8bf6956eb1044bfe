package workspace

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	patternPieces = strings.Fields(`a a b b c A 1 é . - ! # ] ^ : { } , * * * * ** ** *** ? ? / / / /**/ **/ /** \ \\ \* \/ \! \# \a [ [ab] [!a] [^b] [a-c] [c-a] []a] [!]] [a-] [-a]
		[a-c-1] [\]] [a\-c] [+-\]] [é] [/] [!/] [.-9] [[:digit:]] [[:alpha:]] [![:lower:]] [[:upper:][:punct:]] [[:alnum:]-.] [[:space:]] [[:blank:]] [[:cntrl:]]
		[[:graph:]] [[:print:]] [[:xdigit:]] [[:word:]] [[:digit] [[:] [[::]] [:digit:] {a,b}`)
	namePieces = append(strings.Fields(`a a a a b b b c A 1 é . - ! # ] [ ^ : * ? \ {a,b}`), " ", "\t", "\v", "\r")
	// versionDependentPattern finds "**" after literal text, which gitignore(5) describes in another way
	// than Git 2.39 implements it. Other versions may follow either.
	versionDependentPattern = regexp.MustCompile(`^[^*?[\\]*[^*?[\\/]\*\*`)
)

func joinRandomPieces(random *rand.Rand, pieces []string, maxCount int) (text string) {
	for range 1 + random.IntN(maxCount) {
		text += pieces[random.IntN(len(pieces))]
	}
	return text
}

func generateIgnoreFile(random *rand.Rand) string {
	content := joinRandomPieces(random, []string{"", "", "\ufeff"}, 1)
	for range 1 + random.IntN(8) {
		if text := joinRandomPieces(random, patternPieces, 4); !versionDependentPattern.MatchString(strings.TrimPrefix(text, "!")) {
			content += joinRandomPieces(random, []string{"", "", "", "", "!", "!", "/"}, 1) + text +
				joinRandomPieces(random, []string{"", "", "", "", "", "", "", "", "/", " ", `\ `, "\t", "\r"}, 2) + "\n"
		}
	}
	// A file with CR and no LF is read as one whose lines end in CR, which Git does not do.
	if random.IntN(2) == 0 && !strings.Contains(content, "\r") {
		return strings.TrimSuffix(content, "\n")
	}
	return content
}

// writeRandomTree writes files and ignore files below directory.
func writeRandomTree(t *testing.T, random *rand.Rand, directory string, depth int) {
	require.NoError(t, os.MkdirAll(directory, 0o755))
	if depth == 0 || random.IntN(4) == 0 {
		require.NoError(t, os.WriteFile(filepath.Join(directory, gitIgnoreName), []byte(generateIgnoreFile(random)), 0o644))
	}
	for range 12 - 3*depth {
		entryPath := directory + "/" + joinRandomPieces(random, namePieces, 2)
		if _, err := os.Lstat(entryPath); err == nil {
			continue
		}
		if depth < 2 && random.IntN(4) == 0 {
			writeRandomTree(t, random, entryPath, depth+1)
		} else {
			require.NoError(t, os.WriteFile(entryPath, nil, 0o644))
		}
	}
}

// TestRandomIgnoreFilesAgreeWithGit scans trees that are in no checkout, and then asks Git about them.
func TestRandomIgnoreFilesAgreeWithGit(t *testing.T) {
	const treeCount = 300
	isolateGit(t)
	directory := t.TempDir()
	random := rand.New(rand.NewPCG(1, 2))
	for index := range treeCount {
		writeRandomTree(t, random, filepath.Join(directory, fmt.Sprint(index)), 0)
	}
	outside, actual := scanPaths(t, directory)
	require.Greater(t, len(outside.ListOmissions()), treeCount, "the patterns match too little to test anything")

	requireGit(t, directory, "init")
	expected := strings.Split(strings.TrimSuffix(requireGit(t, directory, "ls-files", "-z", "--others", "--exclude-standard"), "\x00"), "\x00")
	slices.Sort(expected)
	require.Equal(t, expected, actual)
	_, actual = scanPaths(t, directory)
	require.Equal(t, expected, actual, "in the checkout")
}

func TestManyAsterisksMatchQuickly(t *testing.T) {
	compiled := compilePattern(strings.Repeat("*a", 100) + "*b*")
	require.False(t, compiled.matchText(strings.Repeat("a", 250)))
	require.True(t, compiled.matchText(strings.Repeat("a", 250)+"b"))
}

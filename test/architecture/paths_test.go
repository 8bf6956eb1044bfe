package architecture_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReadingPathsNameExistingFunctions(t *testing.T) {
	page, err := os.ReadFile(filepath.Join(internalDirectory, "README.md"))
	require.NoError(t, err)
	rows := regexp.MustCompile("(?m)\\| `(\\S+\\.go)` \\|(.*)").FindAllStringSubmatch(string(page), -1)
	require.NotEmpty(t, rows)
	for _, row := range rows {
		source, err := os.ReadFile(filepath.Join(internalDirectory, row[1]))
		require.NoError(t, err)
		for _, name := range regexp.MustCompile("`(\\w+)`").FindAllStringSubmatch(row[2], -1) {
			declaration := regexp.MustCompile(`(?m)^func (\(.*?\) )?` + name[1] + `\(`)
			assert.True(t, declaration.Match(source), "internal/README.md names %s, which %s does not declare", name[1], row[1])
		}
	}
}

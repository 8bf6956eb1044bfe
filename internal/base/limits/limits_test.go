package limits

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// rowPattern captures the number, unit and constant of a row of docs/limits.md.
var rowPattern = regexp.MustCompile("(?m)^\\|[^|]+\\| ([\\d,]+) ?([KMG]iB)? \\|.* `(\\w+)` \\|$")

func TestDocumentGivesEveryLimit(t *testing.T) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, "limits.go", nil, 0)
	require.NoError(t, err)
	checked, err := new(types.Config).Check("limits", files, []*ast.File{file}, nil)
	require.NoError(t, err)
	var expected []string
	for _, name := range checked.Scope().Names() {
		expected = append(expected, name+" = "+checked.Scope().Lookup(name).(*types.Const).Val().ExactString())
	}

	document, err := os.ReadFile("../../../docs/limits.md")
	require.NoError(t, err)
	var documented []string
	for _, row := range rowPattern.FindAllStringSubmatch(string(document), -1) {
		number, err := strconv.ParseInt(strings.ReplaceAll(row[1], ",", ""), 10, 64)
		require.NoError(t, err)
		shift := map[string]int{"KiB": 10, "MiB": 20, "GiB": 30}[row[2]]
		documented = append(documented, row[3]+" = "+strconv.FormatInt(number<<shift, 10))
	}
	require.ElementsMatch(t, expected, documented)
}

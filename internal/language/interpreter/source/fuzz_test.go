package source

import (
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.starlark.net/syntax"
)

func FuzzCleanPathStaysInside(f *testing.F) {
	for _, seed := range []string{"a/./b", "a/../../b", "/a", "..", "é \x00"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if cleaned, err := CleanPath(text); err == nil {
			require.Equal(t, "/root/"+cleaned, path.Join("/root", text))
		}
	})
}

func FuzzEscapedTemplateIsLiteral(f *testing.F) {
	f.Add(`a {b["}"]} {{c}} {`)
	f.Fuzz(func(t *testing.T, text string) {
		_, _ = convertTemplate(text) // It must not panic.
		text = strings.ToValidUTF8(text[:min(len(text), 1000)], "")
		tuple, err := convertTemplate(strings.NewReplacer("{", "{{", "}", "}}").Replace(text))
		require.NoError(t, err)
		expression, err := ParseExpression(tuple)
		require.NoError(t, err)
		require.Equal(t, text, expression.(*syntax.ParenExpr).X.(*syntax.TupleExpr).List[0].(*syntax.Literal).Value)
	})
}

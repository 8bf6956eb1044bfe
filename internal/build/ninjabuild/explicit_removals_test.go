package ninjabuild

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovalPatternsHaveOnlyLiteralPaths(t *testing.T) {
	for command, expected := range map[string][]string{
		"rm -f stage/* && touch stamp":                  {"/out/stage/*"},
		`cd "/a b" && /usr/bin/cmake -E rm -rf work/`:   {"/a b/work"},
		"(cd ../queue; mv input done); unlink '*.lock'": {"/queue/input", `/out/\*.lock`},
		"rm -r $TMPDIR/* $(cat list)/x; cd $X && rm *":  nil,
		"echo rm stage":    nil,
		"rm 'unterminated": nil,
	} {
		require.Equal(t, expected, listRemovalPatterns("/out", command), command)
	}
}

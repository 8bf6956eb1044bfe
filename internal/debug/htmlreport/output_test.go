package htmlreport

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLongOutputLineKeepsBothEnds(t *testing.T) {
	text := newOutputTail("stderr", "main.c:1: error: "+strings.Repeat("x", 2*sourceWidth)+" 100%\n").Text
	require.Regexp(t, `^main.c:1: error: x+…x+ 100%$`, text)
}

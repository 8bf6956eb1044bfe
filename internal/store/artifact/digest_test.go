package artifact

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJSONLogShowsDigestInHexadecimal(t *testing.T) {
	var output strings.Builder
	slog.New(slog.NewJSONHandler(&output, nil)).Warn("message", "digest", digest{0xab})
	require.Contains(t, output.String(), `"digest":"ab`+strings.Repeat("0", 62)+`"`)
}

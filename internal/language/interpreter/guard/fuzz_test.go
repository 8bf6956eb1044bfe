package guard

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzScanJSONAgreesWithDecoder(f *testing.F) {
	f.Add(`{"a": [1, {"b\\": "[[\"{"}], "c": []}`)
	f.Add(`]]"\`)
	f.Fuzz(func(t *testing.T, text string) {
		shape, err := NewMeter(idleObserver{}).scanJSON(text)
		if err != nil || !json.Valid([]byte(text)) {
			return
		}
		decoder := json.NewDecoder(strings.NewReader(text))
		decoder.UseNumber()
		var depth, maxDepth int
		for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
			switch token {
			case json.Delim('['), json.Delim('{'):
				depth++
			case json.Delim(']'), json.Delim('}'):
				depth--
			}
			maxDepth = max(maxDepth, depth)
		}
		require.Equal(t, maxDepth, shape.depth)
	})
}

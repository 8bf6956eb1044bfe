package shard

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// FormatLabels returns labels as a Starlark dict. Equal labels give equal text, so it also serves as a key.
func FormatLabels(labels map[string]string) string {
	if len(labels) == 0 {
		return "{}"
	}
	var entries []string
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		entries = append(entries, fmt.Sprintf("%q: %q", key, labels[key]))
	}
	return "{" + strings.Join(entries, ", ") + "}"
}

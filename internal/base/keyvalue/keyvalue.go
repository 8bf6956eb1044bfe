// Package keyvalue handles lists of KEY=VALUE entries, such as environments and labels.
package keyvalue

import (
	"maps"
	"slices"
	"strings"
)

// FormatEntries returns an entry for each element of values, sorted by key.
func FormatEntries(values map[string]string) (entries []string) {
	for _, key := range slices.Sorted(maps.Keys(values)) {
		entries = append(entries, key+"="+values[key])
	}
	return entries
}

// HasKey reports whether one of entries has key.
func HasKey(entries []string, key string) bool {
	return slices.ContainsFunc(entries, func(entry string) bool { return getKey(entry) == key })
}

// RemoveKeys returns a copy of entries without those that have one of keys.
func RemoveKeys(entries []string, keys ...string) []string {
	return slices.DeleteFunc(slices.Clone(entries), func(entry string) bool { return slices.Contains(keys, getKey(entry)) })
}

// SetEntries returns a copy of entries that ends with overrides, and has no other entry with one of their keys.
// An environment must not repeat a key, because getenv returns its first value and a shell its last.
func SetEntries(entries []string, overrides ...string) []string {
	keys := make([]string, len(overrides))
	for index, override := range overrides {
		keys[index] = getKey(override)
	}
	return append(RemoveKeys(entries, keys...), overrides...)
}

func getKey(entry string) string {
	key, _, _ := strings.Cut(entry, "=")
	return key
}

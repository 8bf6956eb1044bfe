package shard

import (
	"fmt"
	"maps"

	"allstop/internal/base/pb"
)

// These keys of a selector state what a node must at least have. No label can have them, because its key ends at the first "=".
const (
	minSlotsKey  = "slots>="
	minMemoryKey = "memory_mib>="
)

// RequireResources returns selector, restricted to the nodes that are large enough for command.
func RequireResources(selector map[string]string, command *pb.CommandRequest) map[string]string {
	restricted := map[string]string{}
	maps.Copy(restricted, selector)
	restricted[minSlotsKey] = fmt.Sprint(command.Cpus)
	if command.MemoryMib > 0 {
		restricted[minMemoryKey] = fmt.Sprint(command.MemoryMib)
	}
	return restricted
}

// RemoveResources returns the labels of selector.
func RemoveResources(selector map[string]string) map[string]string {
	labels := maps.Clone(selector)
	delete(labels, minSlotsKey)
	delete(labels, minMemoryKey)
	return labels
}

// MergeSelectors returns the selector of the nodes that match both first and second, whose labels must not conflict.
func MergeSelectors(first, second map[string]string) map[string]string {
	merged := map[string]string{}
	maps.Copy(merged, first)
	for key, text := range second {
		var amount uint32
		if _, err := fmt.Sscan(merged[key], &amount); err != nil || !isAtLeast(amount, text) {
			merged[key] = text
		}
	}
	return merged
}

// MatchNode reports whether node has every label of selector, and the resources that RequireResources has added.
func MatchNode(node *pb.NodeRecord, selector map[string]string) bool {
	for key, expected := range selector {
		actual, isMet := node.Labels[key]
		switch key {
		case minSlotsKey:
			isMet = isAtLeast(node.Slots, expected)
		case minMemoryKey:
			isMet = isAtLeast(node.MemoryMib, expected)
		default:
			isMet = isMet && actual == expected
		}
		if !isMet {
			return false
		}
	}
	return true
}

func isAtLeast(amount uint32, minimumText string) bool {
	var minimum uint32
	_, err := fmt.Sscan(minimumText, &minimum)
	return err == nil && amount >= minimum
}

//go:build !linux

package harness

import "testing"

func holdAddress(testing.TB, string) {}

// Package memory_test checks the memory that builds use on a node.
package memory_test

import (
	"testing"

	"allstop/test/harness"
)

func TestMain(m *testing.M) { harness.RunLongTests(m) }

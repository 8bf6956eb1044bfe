// Package memory_test checks the results of build programs, also of those that exhaust a resource.
package memory_test

import (
	"testing"

	"allstop/test/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }

// Package recovery_test checks recovery from failures, and restarts.
package recovery_test

import (
	"testing"

	"allstop/test/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }

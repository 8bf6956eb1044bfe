// Package programs_test checks the results of build programs, also of those that exhaust a resource.
package programs_test

import (
	"testing"

	"allstop/test/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }

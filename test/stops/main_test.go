// Package stops_test checks stops and their snapshots.
package stops_test

import (
	"testing"

	"allstop/test/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }

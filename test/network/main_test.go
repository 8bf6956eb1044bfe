//go:build linux

// Package network_test checks that partial network failures cost only time, on pools whose real packets are dropped or delayed.
package network_test

import (
	"testing"

	"allstop/test/harness"
)

func TestMain(m *testing.M) { harness.RunLongTests(m) }

package mesh

import (
	"testing"

	"allstop/test/harness/parallel"
)

func TestMain(m *testing.M) {
	parallel.RaiseLimit(10)
	m.Run()
}

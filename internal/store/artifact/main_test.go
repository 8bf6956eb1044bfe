package artifact

import (
	"testing"

	"allstop/test/harness/parallel"
)

func TestMain(m *testing.M) {
	parallel.RaiseLimit(8)
	m.Run()
}

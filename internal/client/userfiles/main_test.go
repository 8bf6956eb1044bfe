package userfiles

import (
	"testing"

	"allstop/internal/client/exclusion/statetest"
)

func TestMain(m *testing.M) { statetest.RunTests(m) }

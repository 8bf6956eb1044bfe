package executor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestCrashIsRepeatedByAProgramWithItsNameOrContent(t *testing.T) {
	for cause, isRepeated := range map[string]bool{
		"first 4\nab 4": true, "second 4\nab 4": true, "first 4\ncd 4": true, "second 4\ncd 4": false, "first 6\nab 6": false, "second 4": false,
	} {
		var crashes ShownCrashes
		crashes.AddCrashes(&pb.NativeCrash{Cause: "first 4\nab 4", Count: 1})
		crashes.beginRun()
		crashes.AddCrashes(&pb.NativeCrash{Cause: cause, Count: crashes.CountCrash(cause)})
		require.Equal(t, isRepeated, crashes.replaceResult(&pb.CommandResult{}) == nil, cause)
	}
}

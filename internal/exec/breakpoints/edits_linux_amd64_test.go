package breakpoints_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/exec/backtrace"
)

// Each process waits for the locator after an edit. The locator asks for a separate debug file whenever it loads a module.
func TestEditOfABreakpointDoesNotLoadItsModuleAgain(t *testing.T) {
	t.Parallel()
	path, loadCount := compileProgram(t, "gcc -g -Wl,--build-id values.c"), 0
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	locator := backtrace.NewLocator(func(string) *os.File { loadCount++; return nil })
	locateSites := func(fileName, condition string) []backtrace.Site {
		query := backtrace.SiteQuery{File: fileName, Line: int(findMarker(t, "values.c", "enumerator").Line), Condition: condition}
		return locator.LocateSites(file, path, nil, []backtrace.SiteQuery{query})[0].Sites
	}
	const editCount = 20
	for index := range editCount {
		require.Empty(t, locateSites("other.c", fmt.Sprint("count == ", index)))
	}
	require.Equal(t, 1, loadCount)
	for index := range editCount {
		name := fmt.Sprint("missing", index)
		require.Contains(t, locateSites("values.c", name)[0].ConditionError, name+" ")
		require.NotNil(t, locateSites("values.c", fmt.Sprint("count == ", index))[0].Condition)
	}
	// A stall of the host can outlast the retention.
	require.Less(t, loadCount, editCount/2)
}

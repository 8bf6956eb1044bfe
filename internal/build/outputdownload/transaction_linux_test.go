package outputdownload

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInterruptedInstallationLosesNoContent(t *testing.T) {
	for stepCount := range 5 {
		f := newInstallationFixture(t, "printf A >a; printf B >b; printf C >c")
		// The run has exchanged a and b, and moved c.
		run := f.verifyRun("a b c", "a=B", "b=A", "c", "d=C")
		staged, err := NewGroup().StageChanges(t.Context(), nil, f.area, run.verification.Changes)
		require.NoError(t, err)
		plan := newInstallationPlan(f.table, run.verification, nil, run.runTime)
		for index := range staged {
			require.NoError(t, plan.addChange(&staged[index]))
		}
		x := &transaction{backups: preservedFiles{area: f.area}}
		for _, step := range plan.listSteps()[:stepCount] {
			require.NoError(t, step(x))
		}
		// The next client removes the downloads.
		require.NoError(t, f.area.CreateDirectory())
		contents := filterFiles(listFiles(t, f.root))
		require.Contains(t, contents, "C", stepCount)
		require.Subset(t, append(contents, filterFiles(listFiles(t, f.stateRoot))...), []string{"A", "B"}, stepCount)
	}
}

package interpreter

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

// Dumps and failure cuts store step counts. The expected counts are those of release d0559017.
func TestOperationsOfAnEarlierReleaseKeepTheirStepCounts(t *testing.T) {
	for expression, expectedCount := range map[string]int{
		`set(text.codepoints())`:                            87728,
		`set([1]).difference(keys)`:                         138911,
		`set().issubset([0] * 4200000)`:                     5260454,
		`dict([(1, 2)] * 60000, a = 1)`:                     256037,
		`dict(**{str(index): 0 for index in range(60000)})`: 1391926,
		`[{}.update(a = 1) for _ in keys]`:                  1156138,
		`",".join(keys)`:                                    79634,
		`"%s" % keys`:                                       51751,
		`"{!r}".format(text)`:                               18322,
		`json.encode(keys)`:                                 51749,
		`(text * 40).upper()`:                               103640,
		`(text * 40).split("b")`:                            453641,
	} {
		t.Run(expression, func(t *testing.T) {
			f := newFixture(t, "def main():\n    text, keys = 'ab' * 35000, ['key'] * 60000\n    "+expression)
			stored := &pb.Program{MainFile: f.compiled.MainFile, Modules: f.compiled.Modules, Functions: f.compiled.Functions}
			var err error
			f.program, err = LoadProgram(t.Context(), stored, fakeWorkspace{})
			require.NoError(t, err)
			f.resetThread(f.program.GetMainEntry())
			f.runToResult()
			require.Equal(t, expectedCount, int(f.thread.meter.GetStepCount()), expression)
		})
	}
}

// The expected counts are those of b6c9d710, whose programs have Program.has_index_hooks.
func TestSetMethodsWithIndexHooksKeepTheirStepCounts(t *testing.T) {
	for expression, expectedCount := range map[string]int{
		`set([1]).difference(keys)`:            138911,
		`set([1]).intersection(keys)`:          138911,
		`set([1]).issuperset(keys)`:            138911,
		`set([1]).issubset(text.codepoints())`: 175650,
	} {
		t.Run(expression, func(t *testing.T) {
			f := newFixture(t, "def main():\n    text, keys = 'ab' * 35000, ['key'] * 60000\n    "+expression)
			f.runToResult()
			require.Equal(t, expectedCount, int(f.thread.meter.GetStepCount()))
		})
	}
}

// With higher charges, the top-level code of a stored program could exceed limits.TopLevelSteps.
func TestTopLevelCodeOfAnEarlierReleaseKeepsItsCharges(t *testing.T) {
	const expression = "set(('ab' * 35000).codepoints())"
	f := newFixture(t, "KEYS = "+expression+"\ndef main():\n    "+expression)
	stored := &pb.Program{MainFile: f.compiled.MainFile, Modules: f.compiled.Modules, Functions: f.compiled.Functions}
	var err error
	f.program, err = LoadProgram(t.Context(), stored, fakeWorkspace{})
	require.NoError(t, err)
	f.resetThread(f.program.GetMainEntry())
	f.runToResult()
	require.InEpsilon(t, f.thread.meter.GetStepCount(), f.program.loaderMeter.GetStepCount(), 0.01)
}

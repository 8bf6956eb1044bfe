package hitcondition

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConditionSelectsPasses(t *testing.T) {
	for text, expected := range map[string][]uint64{
		"2": {2}, " == 2 ": {2}, "!=2": {1, 3, 4}, "<2": {1}, "<= 2": {1, 2}, "> 2": {3, 4}, ">=2": {2, 3, 4}, "% 2": {2, 4},
	} {
		condition, err := ParseCondition(text)
		require.NoError(t, err)
		var passes []uint64
		for pass := uint64(1); pass <= 4; pass++ {
			if condition.CountSatisfied(pass) > condition.CountSatisfied(pass-1) {
				passes = append(passes, pass)
			}
		}
		require.Equal(t, expected, passes, text)
	}
}

func TestParseRefusesInvalidConditions(t *testing.T) {
	for _, text := range []string{"", "% 0", "-1", "=> 2", "2 > 1", "x"} {
		_, err := ParseCondition(text)
		require.ErrorContains(t, err, "is invalid", text)
	}
}

func FuzzParse(f *testing.F) {
	f.Add("% 2", uint64(4))
	f.Add(" >=18446744073709551615", uint64(0))
	f.Fuzz(func(t *testing.T, text string, passCount uint64) {
		condition, err := ParseCondition(text)
		if err != nil {
			return
		}
		canonical, err := ParseCondition(fmt.Sprint(condition.operator, " ", condition.operand))
		require.NoError(t, err)
		require.Equal(t, condition.CountSatisfied(passCount), canonical.CountSatisfied(passCount))
	})
}

package hitcondition

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCountSatisfiedEqualsTheSumOfAllPasses(t *testing.T) {
	for operand := range uint64(5) {
		expectedCounts := map[string]uint64{}
		for pass := uint64(1); pass < 10; pass++ {
			hits := map[string]bool{
				"": pass == operand, "==": pass == operand, "!=": pass != operand,
				"<": pass < operand, "<=": pass <= operand, ">": pass > operand, ">=": pass >= operand,
			}
			if operand > 0 {
				hits["%"] = pass%operand == 0
			}
			for operator, isHit := range hits {
				if isHit {
					expectedCounts[operator]++
				}
				condition, err := ParseCondition(fmt.Sprint(operator, operand))
				require.NoError(t, err)
				require.Zero(t, condition.CountSatisfied(0))
				require.Equal(t, expectedCounts[operator], condition.CountSatisfied(pass), "%s%d after %d passes", operator, operand, pass)
			}
		}
	}
}

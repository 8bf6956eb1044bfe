// Package hitcondition parses and evaluates the hit conditions of breakpoints.
package hitcondition

import (
	"fmt"
	"strconv"
	"strings"
)

// Condition selects passes of a breakpoint by their number, which counts from 1 over all threads.
type Condition struct {
	operator string
	operand  uint64
}

// ParseCondition accepts a count, optionally after one of ==, !=, <, <=, >, >= and %. A bare count means ==.
func ParseCondition(text string) (Condition, error) {
	trimmed := strings.TrimSpace(text)
	digits := strings.TrimLeft(trimmed, "=!<>%")
	operator := trimmed[:len(trimmed)-len(digits)]
	operand, err := strconv.ParseUint(strings.TrimSpace(digits), 10, 64)
	if err == nil {
		switch operator {
		case "", "=", "==", "!=", "<", "<=", ">", ">=":
			return Condition{operator, operand}, nil
		case "%":
			if operand > 0 {
				return Condition{operator, operand}, nil
			}
		}
	}
	return Condition{}, fmt.Errorf("hit condition %q is invalid: expected a count, optionally after ==, !=, <, <=, > or >=, or a positive count after %%", text)
}

// CountSatisfied returns the number of passes from 1 to passCount that hit.
func (c Condition) CountSatisfied(passCount uint64) uint64 {
	below, atMost := min(passCount, max(c.operand, 1)-1), min(passCount, c.operand)
	switch c.operator {
	case "!=":
		return passCount - (atMost - below)
	case "<":
		return below
	case "<=":
		return atMost
	case ">":
		return passCount - atMost
	case ">=":
		return passCount - below
	case "%":
		return passCount / c.operand
	default:
		return atMost - below
	}
}

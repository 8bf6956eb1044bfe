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

// IsSatisfied reports whether the pass with number passCount hits.
func (c Condition) IsSatisfied(passCount uint64) bool {
	switch c.operator {
	case "!=":
		return passCount != c.operand
	case "<":
		return passCount < c.operand
	case "<=":
		return passCount <= c.operand
	case ">":
		return passCount > c.operand
	case ">=":
		return passCount >= c.operand
	case "%":
		return passCount%c.operand == 0
	default:
		return passCount == c.operand
	}
}

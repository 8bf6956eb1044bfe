package client

import (
	"cmp"
	"fmt"
	"os"

	"allstop/internal/base/priority"
)

// PriorityVariable is the environment variable that has the priority of each new build.
const PriorityVariable = "ALLSTOP_PRIORITY"

// ReadDefaultPriority parses PriorityVariable. Its error is a *ProgramError.
func ReadDefaultPriority() (isLow bool, err error) {
	if isLow, err = priority.ParsePriority(cmp.Or(os.Getenv(PriorityVariable), priority.FormatPriority(false))); err != nil {
		return false, &ProgramError{Err: fmt.Errorf("%s: %w", PriorityVariable, err)}
	}
	return isLow, nil
}

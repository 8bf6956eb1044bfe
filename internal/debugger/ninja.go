package debugger

import (
	"context"
	"errors"

	"allstop/internal/client"
)

// submitNinjaBuild is submitProgram for a Ninja manifest.
func (s *Session) submitNinjaBuild(context.Context, client.Submission, func(Event), func(text string)) (func(Event), error) {
	return nil, &client.ProgramError{Err: errors.New("debugging a Ninja manifest needs the pool executor")}
}

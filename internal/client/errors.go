package client

import (
	"errors"
	"io"
	"regexp"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ProgramError reports a defect in a build program or its workspace, found before submission.
type ProgramError struct{ Err error }

func (e *ProgramError) Error() string { return e.Err.Error() }
func (e *ProgramError) Unwrap() error { return e.Err }

var statusPrefixPattern = regexp.MustCompile(`rpc error: code = \w+ desc = `)

// callError removes gRPC's prefix from a message. status.Code still finds the wrapped status.
type callError struct{ err error }

func (e *callError) Error() string { return statusPrefixPattern.ReplaceAllString(e.err.Error(), "") }
func (e *callError) Unwrap() error { return e.err }

// WrapCallError gives the error of a gRPC call the form of those that a Client returns.
func WrapCallError(err error) error { return &callError{err} }

// classifyStreamEnd converts the error that ended a WatchBuild stream before the end of the build.
// A clean end is success only if the caller does not follow the build.
func classifyStreamEnd(err error, follow bool) error {
	switch {
	case !errors.Is(err, io.EOF):
		return err
	case follow:
		return status.Error(codes.Unavailable, "the coordinator closed the stream before the build ended")
	default:
		return nil
	}
}

//go:build !linux || !(amd64 || arm64)

package intercept

import (
	"fmt"
	"os"
	"runtime"
)

var errUnsupported = fmt.Errorf("%w: system calls cannot be intercepted on %s/%s", ErrUnavailable, runtime.GOOS, runtime.GOARCH)

// InstallFilter fails on this system.
func InstallFilter() (*os.File, error) { return nil, errUnsupported }

// InstallStatusFilter fails on this system.
func InstallStatusFilter() (*os.File, error) { return nil, errUnsupported }

// InstallTestFilter fails on this system.
func InstallTestFilter() (*os.File, error) { return nil, errUnsupported }

// InstallTraceFilter fails on this system.
func InstallTraceFilter() (*os.File, error) { return nil, errUnsupported }

// InstallWriteFilter fails on this system.
func InstallWriteFilter() (*os.File, error) { return nil, errUnsupported }

// Server gets no call on this system.
type Server struct{}

// ReadLongLink fails on this system.
func ReadLongLink(int, string) (string, error) { return "", errUnsupported }

// OpenLongPath fails on this system.
func OpenLongPath(int, string) (*os.File, error) { return nil, errUnsupported }

// NewServer returns a Server.
func NewServer(Config) *Server { return &Server{} }

// ServeListener fails on this system.
func (*Server) ServeListener(*os.File) error { return errUnsupported }

// ServeListenerUntil fails on this system.
func (*Server) ServeListenerUntil(_, _ *os.File) error { return errUnsupported }

// ContinueCalls fails on this system.
func ContinueCalls(*os.File) error { return errUnsupported }

// PrepareStoppedCall fails on this system.
func (*Server) PrepareStoppedCall(int) func() error { return func() error { return errUnsupported } }

// CompleteStoppedCall does nothing on this system.
func (*Server) CompleteStoppedCall(int) {}

// UndoInterruption does nothing on this system.
func (*Server) UndoInterruption(int, func() bool) {}

// HasPendingReply returns false.
func (*Server) HasPendingReply(int) bool { return false }

// Close does nothing on this system.
func (*Server) Close() {}

//go:build !linux

package exclusion

import (
	"errors"
	"net"
)

// Only a client on Linux sends files to commands, so these exist only for the client to compile.

type notifier struct{}

func newNotifier() notifier                            { return notifier{} }
func (notifier) Close() error                          { return nil }
func (notifier) addWatch(string) (int, error)          { return 0, errors.ErrUnsupported }
func (notifier) addDirectoryWatch(string) (int, error) { return 0, errors.ErrUnsupported }
func (notifier) waitForEvents() bool                   { return false }
func (notifier) readEvents(func(event)) bool           { return false }
func isMountPoint(string) bool                         { return false }

func hasOwnUserID(*net.UnixConn) bool { return false }

func readBirthNs(string) int64 { return 0 }

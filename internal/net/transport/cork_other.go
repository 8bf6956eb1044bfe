//go:build !linux

package transport

func (*connection) corkSocket() (uncork func()) { return func() {} }

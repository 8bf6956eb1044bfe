//go:build !linux

package dap

import "io"

func newPollingReader(input io.Reader) io.Reader { return input }

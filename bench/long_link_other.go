//go:build !linux

package main

import "errors"

func createLinkEnd(bool) (*linkEnd, error) { return nil, errors.New("network namespaces need Linux") }

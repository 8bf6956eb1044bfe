//go:build !linux

package userfiles

import "allstop/internal/base/pb"

// Nodes run only programs for Linux, so no job gets to use these functions.

func readFileClock() int64 { return 0 }
func readUmask() uint32    { return 0 }

func isExecutableByUser(string) bool     { return false }
func isWriteProtected(string, bool) bool { return true }
func findWriteRestriction(string) string { return "" }
func readOwnerID(string) string          { return "" }

func readStatus(string) *pb.FileStatus { return nil }

//go:build !linux

package remotesuite

func readStackLimit() uint64 { return 0 }

func findLimitProblem() string { return "" }

//go:build !linux

package health

import "time"

func readProcessCPUTime() time.Duration { return 0 }

func readCoreTimes() coreTimes { return coreTimes{} }

func readRunDelays() map[string]time.Duration { return nil }

func measureDisk(string) (space, inodes resourceLevel, err error) { return space, inodes, nil }

func measureMemory() []resourceLevel { return nil }

// LimitSlotCount returns slotCount: only Linux runs commands.
func LimitSlotCount(slotCount int) int { return slotCount }

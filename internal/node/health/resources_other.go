//go:build !linux

package health

func measureDisk(string) (space, inodes resourceLevel, err error) { return space, inodes, nil }

func measureMemory() []resourceLevel { return nil }

// LimitSlotCount returns slotCount: only Linux runs commands.
func LimitSlotCount(slotCount int) int { return slotCount }

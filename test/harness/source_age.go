package harness

import "time"

// AgeSourcesForNinja waits until the files written so far count as older than a following build by plain Ninja. Its version 1.11 logs
// no start times, so their estimate is early by the time from a command's last write until its exit. A status change time cannot be set back.
func AgeSourcesForNinja() { time.Sleep(5 * time.Second) }

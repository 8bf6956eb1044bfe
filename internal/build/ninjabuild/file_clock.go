package ninjabuild

import (
	"os"
	"path"
	"time"
)

// maxTickWait is the longest tick of the kernel's clock.
const maxTickWait = 10 * time.Millisecond

// fileClock reads the time of the file system from Ninja's lock file, which exists while a plan runs.
type fileClock struct{ file *os.File }

func (b *build) getLockName() string { return path.Join(b.graph.LogDirectory, ".ninja_lock") }

func (b *build) openFileClock() (clock *fileClock, err error) {
	clock = &fileClock{}
	if name := b.getLockName(); !b.IsDryRun {
		if err = b.files.createParent(name); err == nil {
			clock.file, err = os.OpenFile(b.files.resolvePath(name), os.O_WRONLY|os.O_CREATE, 0o666)
		}
	}
	return clock, err
}

func (c *fileClock) readTime() time.Time {
	timeNs, err := touchFile(c.file)
	if err != nil {
		// A network file system loses the file when a nested Ninja removes it.
		return time.Now()
	}
	return time.Unix(0, timeNs)
}

// waitForTick returns once a write gets a later time than any before the call, unless the file system is too coarse for that.
func (c *fileClock) waitForTick() {
	for start, deadline := c.readTime(), time.Now().Add(maxTickWait); !c.readTime().After(start) && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
}

func (c *fileClock) Close() {
	if c.file != nil {
		_ = c.file.Close()
		_ = os.Remove(c.file.Name())
	}
}

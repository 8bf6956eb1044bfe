package health

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/singleflight"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
)

const (
	probeFileName = "disk_probe"
	// maxProbeCheckCount is the number of checks after which a pending write counts as hung. Unlike a time, it excludes a pause of the agent.
	maxProbeCheckCount = 10
)

// requiredDirectories are those in the data directory that the agent creates only at its start, and without which work fails.
var requiredDirectories = []string{"artifacts/objects", "artifacts/pins", "artifacts/temporary", "commands", "logs", "views"}

// diskProbe writes to the data directory, because statfs reports neither a hung disk nor every failed one.
type diskProbe struct {
	writes singleflight.Group
	// failure is nil while the last write has succeeded.
	failure atomic.Pointer[string]
	// isBlocked is set while the pending write counts as hung.
	isBlocked atomic.Bool
}

func (p *diskProbe) getFailure() string {
	if failure := p.failure.Load(); failure != nil {
		return *failure
	}
	return ""
}

func writeProbeFile(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString("\n")
	return errors.Join(err, file.Close())
}

// probeDirectory checks the layout of the data directory, and writes to it.
func probeDirectory(directory string) error {
	_, _, _ = measureDisk(directory) // CheckDisk reports the result, but cannot report that the call blocks.
	for _, name := range requiredDirectories {
		if _, err := os.Stat(filepath.Join(directory, name)); errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("its subdirectory %s has been removed; restart the agent", name)
		} else if err != nil {
			return err
		}
	}
	return writeProbeFile(filepath.Join(directory, probeFileName))
}

// ProbeDisk returns once a write has ended or counts as hung, or ctx has ended. A failure of that write impairs the node.
func (m *Monitor) ProbeDisk(ctx context.Context) {
	setFailure := func(cause any) {
		failure := fmt.Sprintf("cannot write to the data directory %s: %v", m.directory, cause)
		m.publishDiskImpairment(func() { m.probe.failure.Store(&failure) })
	}
	result := m.probe.writes.DoChan("", func() (any, error) { return nil, probeDirectory(m.directory) })
	for range maxProbeCheckCount {
		checkContext, cancel := context.WithTimeout(ctx, resourceCheckInterval)
		select {
		case write := <-result:
			m.probe.isBlocked.Store(false)
			// CheckDisk measures the free space itself, and a lack of descriptors is no fault of the disk.
			if cancel(); write.Err == nil || errors.Is(write.Err, syscall.ENOSPC) {
				m.probe.failure.Store(nil)
			} else if ClassifyShortage(write.Err) == pb.ImpairmentKind_IMPAIRMENT_KIND_RESOURCES {
				m.ReportShortage(write.Err)
			} else {
				setFailure(write.Err)
			}
			return
		case <-checkContext.Done():
			if cancel(); ctx.Err() != nil {
				return
			}
		}
	}
	setFailure("a write does not return")
	m.probe.isBlocked.Store(true)
}

// monitorWrites probes the disk until ctx ends.
func (m *Monitor) monitorWrites(ctx context.Context) {
	for wakeup.SleepFor(ctx, resourceCheckInterval) {
		m.ProbeDisk(ctx)
	}
}

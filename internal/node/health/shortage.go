package health

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"allstop/internal/base/pb"
)

// ShortageDuration is how long ReportShortage impairs the node: enough for heartbeats to tell all coordinators.
const ShortageDuration = 5 * time.Second

// shortageErrors lists the errors with which the kernel reports that the node lacks a resource.
var shortageErrors = []struct {
	errno syscall.Errno
	kind  pb.ImpairmentKind
}{
	{syscall.ENOSPC, pb.ImpairmentKind_IMPAIRMENT_KIND_DISK},
	{syscall.EDQUOT, pb.ImpairmentKind_IMPAIRMENT_KIND_DISK},
	{syscall.EMFILE, pb.ImpairmentKind_IMPAIRMENT_KIND_RESOURCES},
	{syscall.ENFILE, pb.ImpairmentKind_IMPAIRMENT_KIND_RESOURCES},
	{syscall.ETOOMANYREFS, pb.ImpairmentKind_IMPAIRMENT_KIND_RESOURCES},
	{syscall.EAGAIN, pb.ImpairmentKind_IMPAIRMENT_KIND_RESOURCES},
	{syscall.ENOMEM, pb.ImpairmentKind_IMPAIRMENT_KIND_RESOURCES},
}

func findShortage(err error) (pb.ImpairmentKind, syscall.Errno) {
	for _, shortage := range shortageErrors {
		if errors.Is(err, shortage.errno) {
			return shortage.kind, shortage.errno
		}
	}
	return pb.ImpairmentKind_IMPAIRMENT_KIND_UNSPECIFIED, 0
}

// ClassifyShortage returns IMPAIRMENT_KIND_UNSPECIFIED unless err says that the node lacks a resource.
func ClassifyShortage(err error) pb.ImpairmentKind {
	kind, _ := findShortage(err)
	return kind
}

// reportedShortage is the last ReportShortage of one kind.
type reportedShortage struct {
	mutex   sync.Mutex
	reason  string
	endTime time.Time
}

func (s *reportedShortage) setReason(reason string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reason, s.endTime = reason, time.Now().Add(ShortageDuration)
}

// getReason returns "" once the report has expired.
func (s *reportedShortage) getReason() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Now().After(s.endTime) {
		return ""
	}
	return s.reason
}

// ReportShortage impairs the node for ShortageDuration if err is a shortage. An operation
// that has failed has released what it had, so no measurement would notice.
func (m *Monitor) ReportShortage(err error) {
	if kind, errno := findShortage(err); kind == pb.ImpairmentKind_IMPAIRMENT_KIND_DISK {
		m.disk.refusal.setReason("its disk has too little space for an artifact")
	} else if kind == pb.ImpairmentKind_IMPAIRMENT_KIND_RESOURCES {
		m.resourceShortage.setReason(fmt.Sprint("it cannot run commands: ", errno))
		m.checkResources()
	}
}

func (m *Monitor) checkResources() {
	m.setImpairment(pb.ImpairmentKind_IMPAIRMENT_KIND_RESOURCES, m.resourceShortage.getReason())
}

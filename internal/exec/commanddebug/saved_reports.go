package commanddebug

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

// savedReports holds the stacks and sources of commands that retention has evicted, oldest first. The failure cut of their build may come later.
type savedReports struct {
	mutex   sync.Mutex
	reports []savedReport
}

type savedReport struct {
	key        threadKey
	report     *pb.NativeCommand
	size       int
	expiryTime time.Time
}

// saveReport keeps the report of subject until expiryTime, if it has processes. It must precede the release of the subject's files.
func (s *Service) saveReport(subject *Subject, expiryTime time.Time) {
	reports := s.inspectSubjects(context.Background(), []*Subject{subject}, pb.NativeDetail_NATIVE_DETAIL_SOURCES)
	r := &s.savedReports
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(reports) == 0 || len(reports[0].Processes) == 0 || s.FindSubject(subject.Build, subject.Thread) != subject {
		return
	}
	r.addReportLocked(subject.Build, reports[0], expiryTime)
}

// KeepReport serves report for a thread of build whose command has ended with another node, until the thread's next command or DropReport.
func (s *Service) KeepReport(build ids.Build, report *pb.NativeCommand) {
	s.DropReport(build, report.Thread)
	r := &s.savedReports
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.addReportLocked(build, report, time.Now().Add(RetentionDuration))
}

// DropReport removes the saved report of a thread, if it has one.
func (s *Service) DropReport(build ids.Build, thread uint32) {
	s.savedReports.removeReports(func(saved savedReport) bool { return saved.key == threadKey{build, thread} })
}

func (r *savedReports) addReportLocked(build ids.Build, report *pb.NativeCommand, expiryTime time.Time) {
	r.reports = append(r.reports, savedReport{threadKey{build, report.Thread}, report, proto.Size(report), expiryTime})
	totalSize := 0
	for index, saved := range slices.Backward(r.reports) {
		if totalSize += saved.size; totalSize > limits.RetainedStackSize {
			r.reports = slices.Delete(r.reports, 0, index+1)
			return
		}
	}
}

// listReports returns reports that the caller must not modify.
func (r *savedReports) listReports(build ids.Build) (reports []*pb.NativeCommand) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, saved := range r.reports {
		if saved.key.build == build {
			reports = append(reports, saved.report)
		}
	}
	return reports
}

func (r *savedReports) removeReports(isSelected func(savedReport) bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reports = slices.DeleteFunc(r.reports, isSelected)
}

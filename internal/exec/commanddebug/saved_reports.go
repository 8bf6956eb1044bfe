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
	r.reports = append(r.reports, savedReport{subject.getKey(), reports[0], proto.Size(reports[0]), expiryTime})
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

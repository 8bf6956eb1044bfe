package commanddebug

import (
	"cmp"
	"context"
	"crypto/sha256"
	"maps"
	"slices"
	"strings"
	"time"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

// sourceTimeout bounds the wait of one request for a client that is cut off, since stacks are useful without their sources.
const sourceTimeout = 2 * time.Second

// addSources adds to report the files of its frames that the command has not read itself. A failure cut thereby shows them as
// they were at the failure, also on another machine.
func (s *Subject) addSources(ctx context.Context, report *pb.NativeCommand) {
	if s.ReadSource == nil || report == nil || report.Sources == nil {
		return
	}
	report.SourcePaths = map[string]string{}
	sizeLimit, isTried := limits.NativeSourceSize, map[string]bool{"": true}
	for name, content := range report.Sources {
		sizeLimit, isTried[name] = sizeLimit-len(content), true
	}
	for _, process := range report.Processes {
		for _, thread := range process.Threads {
			for _, frame := range thread.Frames {
				if isTried[frame.File] || ctx.Err() != nil {
					continue
				}
				isTried[frame.File] = true
				if clientPath, content := s.ReadSource(ctx, frame, sizeLimit); content != nil {
					report.Sources[frame.File], report.SourcePaths[frame.File] = content, strings.ToValidUTF8(clientPath, "\uFFFD")
					sizeLimit -= len(content)
				}
			}
		}
	}
}

// removeChangedSources removes the sources of report that may have changed since their compilation.
func (s *Subject) removeChangedSources(ctx context.Context, report *pb.NativeCommand) {
	if s.MatchesModule == nil {
		return
	}
	isChecked := map[[2]string]bool{}
	for _, process := range report.GetProcesses() {
		for _, thread := range process.Threads {
			for _, frame := range thread.Frames {
				content, key := report.Sources[frame.File], [2]string{frame.File, frame.Module}
				if content == nil || isChecked[key] {
					continue
				}
				isChecked[key] = true
				digest := sha256.Sum256(content)
				if !s.MatchesModule(ctx, &pb.SourceCandidate{
					Path: cmp.Or(report.SourcePaths[frame.File], frame.File), Digest: digest[:], Module: frame.Module, ModuleModifiedNs: frame.ModuleModifiedNs,
				}) {
					delete(report.Sources, frame.File)
				}
			}
		}
	}
}

// traceSources replaces the sources of report with those from which its programs were compiled.
func (s *Subject) traceSources(ctx context.Context, report *pb.NativeCommand) {
	if s.TraceSource == nil || report == nil || report.Sources == nil {
		return
	}
	modulesByFile := map[string][]string{}
	for _, process := range report.Processes {
		for _, thread := range process.Threads {
			for _, frame := range thread.Frames {
				if frame.File != "" && !slices.Contains(modulesByFile[frame.File], frame.Module) {
					modulesByFile[frame.File] = append(modulesByFile[frame.File], frame.Module)
				}
			}
		}
	}
	traced, sizeLimit := map[string][]byte{}, limits.NativeSourceSize
	for _, file := range slices.Sorted(maps.Keys(modulesByFile)) {
		if content := s.TraceSource(ctx, file, modulesByFile[file], report.Sources[file], sizeLimit); content != nil && len(content) <= sizeLimit {
			traced[file], sizeLimit = content, sizeLimit-len(content)
		}
	}
	report.Sources, report.HasTracedSources = traced, true
}

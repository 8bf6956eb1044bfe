package ninjabuild

import (
	"io/fs"
	"path"
	"slices"
	"strings"

	"allstop/internal/ninja"
	"allstop/internal/pb"
)

// An edge is out of date if someone has altered one of its watched outputs. Running it again destroys that change,
// which Ninja would keep, so only files that the edge has created in the build directory are watched.

// selectWatchedOutputs returns jobRun.isWatched.
func (s *scan) selectWatchedOutputs(edge *ninja.Edge) []bool {
	isWatched := make([]bool, len(edge.Outputs))
	wasWatched := map[string]bool{}
	for _, output := range s.state.runs[edge.GetName()].GetOutputs() {
		for name := getOutputPath(edge, output); !wasWatched[name]; name = path.Dir(name) {
			wasWatched[name] = true
		}
	}
	for index, output := range edge.Outputs {
		isWatched[index] = s.files.containsPath(output.Path) && (wasWatched[output.Path] || !s.getNode(output).status.exists())
	}
	return isWatched
}

func getOutputPath(edge *ninja.Edge, output *pb.NinjaOutput) string {
	if len(output.Path) == 0 {
		return edge.GetName()
	}
	return convertToString(output.Path)
}

// appendWatchedFiles appends an output that is a regular file, or the regular files below one that is a directory.
func (d *directory) appendWatchedFiles(outputs []*pb.NinjaOutput, name string, status fileStatus) []*pb.NinjaOutput {
	if status.kind == kindRegular {
		return append(outputs, &pb.NinjaOutput{Path: []byte(name), Size: status.size, TimeNs: status.time, ContentHash: d.hashContent(name, status)})
	}
	if status.kind == kindDirectory {
		d.walkFiles(name, func(name string, _ fs.DirEntry) {
			if status := d.statLink(name); status.kind == kindRegular {
				outputs = append(outputs, &pb.NinjaOutput{Path: []byte(name), Size: status.size, TimeNs: status.time})
			}
		})
	}
	return outputs
}

// acceptAlterations brings the outputs of run up to date with those changes that isAccepted approves, and returns the first other
// altered output, or "". getStatus returns the present status of an output.
func (s *scan) acceptAlterations(edge *ninja.Edge, run *pb.NinjaRun, getStatus func(*ninja.Node) fileStatus, isAccepted func(name string, status fileStatus) bool) (altered string) {
	isChanged := false
	for _, output := range run.Outputs {
		node := edge.Outputs[0]
		if len(output.Path) > 0 {
			node = s.graph.AddNode(convertToString(output.Path))
		}
		status := getStatus(node)
		if status.size == output.Size && status.time == output.TimeNs {
			continue
		}
		if hash := s.files.hashContent(node.Path, status); hash != 0 && hash == output.ContentHash || isAccepted(node.Path, status) {
			output.Size, output.TimeNs, output.ContentHash, isChanged = status.size, status.time, hash, true
		} else if altered == "" {
			altered = node.Path
		}
	}
	if isChanged {
		s.acceptedRuns = append(s.acceptedRuns, run)
	}
	return altered
}

// findAlteredOutput returns a reason, or "".
func (s *scan) findAlteredOutput(edge *ninja.Edge, run *pb.NinjaRun) string {
	getStatus := func(node *ninja.Node) fileStatus {
		state, _ := s.examineNode(node) // A file that cannot be examined counts as removed.
		return state.status
	}
	// Ninja has built here since Allstop, and one of its edges may have made the change.
	precedesNinja := func(_ string, status fileStatus) bool {
		return !s.hasBegun && s.state.file.status.time < status.changeTime && status.changeTime <= s.logs.buildFile.status.time
	}
	if altered := s.acceptAlterations(edge, run, getStatus, precedesNinja); altered != "" {
		return "output " + altered + " was altered"
	}
	return ""
}

func (s *scan) saveAcceptedOutputs() error {
	runs := slices.DeleteFunc(s.acceptedRuns, func(run *pb.NinjaRun) bool { return s.state.runs[string(run.Name)] != run })
	s.acceptedRuns = nil
	return s.state.appendRuns(runs...)
}

// acceptAlterationsByJobs accepts what later edges have done to earlier outputs, as strip does, or both would run in every build.
// Local commands are not observed, so it assumes that a job has changed a file if it ran at that time, and names or needs the file.
func (r *scheduler) acceptAlterationsByJobs() error {
	if r.files.isStateReadOnly {
		return nil
	}
	jobs := slices.DeleteFunc(slices.Clone(r.tasks), func(t *task) bool { return t.run == nil || t.run.endTime.IsZero() })
	statuses := make([]fileStatus, len(r.graph.Nodes))
	forEachChunk(len(statuses), func(start, end int) {
		for index, node := range r.graph.Nodes[start:end] {
			if node.Producer != nil {
				statuses[start+index] = r.files.statFile(node.Path)
			}
		}
	})
	getStatus := func(node *ninja.Node) fileStatus {
		if node.Producer != nil {
			return statuses[node.Index]
		}
		return r.files.statFile(node.Path)
	}
	neededEdges := map[*task]map[*ninja.Edge]bool{}
	for _, edge := range r.graph.Edges {
		run := r.state.findRun(edge.GetName(), r.logs.build)
		if run == nil {
			continue
		}
		r.acceptAlterations(edge, run, getStatus, func(name string, status fileStatus) bool {
			// A removal changes the directory.
			for directory := name; !status.exists(); status = r.files.statFile(directory) {
				if directory = path.Dir(directory); directory == path.Dir(directory) {
					return false
				}
			}
			var candidates []*task
			for _, t := range jobs {
				if t.Edge != edge && t.run.job.StartTime.UnixNano() <= status.changeTime && status.changeTime <= t.run.endTime.UnixNano() {
					candidates = append(candidates, t)
				}
			}
			return slices.ContainsFunc(candidates, func(t *task) bool { return strings.Contains(t.run.job.Command, path.Base(name)) }) ||
				slices.ContainsFunc(candidates, func(t *task) bool {
					if neededEdges[t] == nil {
						neededEdges[t] = map[*ninja.Edge]bool{}
						r.addNeededEdges(t.Edge, neededEdges[t])
					}
					return neededEdges[t][edge]
				})
		})
	}
	return r.saveAcceptedOutputs()
}

func (s *scan) addNeededEdges(edge *ninja.Edge, isNeeded map[*ninja.Edge]bool) {
	for _, inputs := range s.listInputs(edge) {
		for _, input := range inputs {
			if producer := input.Producer; producer != nil && !isNeeded[producer] {
				isNeeded[producer] = true
				s.addNeededEdges(producer, isNeeded)
			}
		}
	}
}

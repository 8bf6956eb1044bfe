package ninjabuild

import (
	"io/fs"
	"path"
	"slices"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/language/ninja"
)

// An edge is out of date if someone has modified one of its watched outputs. Running it again destroys that change,
// which Ninja would keep, so only files that the edge has created in the build directory are watched.

const wasAltered = " was altered"

// selectWatchedOutputs reports for each output of edge whether a later alteration makes the edge out of date.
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

func newWatchedFile(name []byte, status fileStatus, contentHash uint64) *pb.NinjaOutput {
	return &pb.NinjaOutput{Path: name, Size: status.size, TimeNs: status.time, ChangeTimeNs: status.changeTime, ContentHash: contentHash}
}

// appendWatchedFiles appends an output that is a regular file, or the regular files below one that is a directory.
func (d *directory) appendWatchedFiles(outputs []*pb.NinjaOutput, name string, status fileStatus) []*pb.NinjaOutput {
	if status.kind == kindRegular {
		return append(outputs, newWatchedFile([]byte(name), status, d.hashContent(name, status)))
	}
	if status.kind == kindDirectory {
		d.walkFiles(name, func(name string, _ fs.DirEntry) {
			if status := d.statLink(name); status.kind == kindRegular {
				outputs = append(outputs, newWatchedFile([]byte(name), status, 0))
			}
		})
	}
	return outputs
}

// appendCreatedInputs appends the discovered inputs that the command of run has written, as Cargo does for a build script.
// An input is the command's own if its directory did not exist when this run, or the first that wrote it, began.
func (d *directory) appendCreatedInputs(outputs []*pb.NinjaOutput, run *jobRun) []*pb.NinjaOutput {
	isNewDirectory := map[string]bool{}
	for _, name := range run.discovered {
		if !d.containsPath(name) {
			continue
		}
		directory := path.Dir(name)
		if _, isKnown := isNewDirectory[directory]; !isKnown {
			isNewDirectory[directory] = readBirthTime(d.descriptor, directory) > run.job.StartTime.UnixNano()
		}
		if wasCreated := slices.Contains(run.createdInputs, name); wasCreated || isNewDirectory[directory] {
			if status := d.statLink(name); status.kind == kindRegular && (wasCreated || status.time > run.getInputTime()) {
				outputs, run.createdInputTime = d.appendWatchedFiles(outputs, name, status), max(run.createdInputTime, status.time)
			}
		}
	}
	return outputs
}

// listCreatedInputs returns the discovered inputs of edge that are among the watched files of its last run.
func (s *scan) listCreatedInputs(edge *ninja.Edge) (paths []string) {
	for _, output := range s.state.runs[edge.GetName()].GetOutputs() {
		if node := s.graph.FindNode(convertToString(output.Path)); node != nil && node.Producer == nil && slices.Contains(s.edges[edge.Index].discovered, node) {
			paths = append(paths, node.Path)
		}
	}
	return paths
}

// acceptOutputChanges brings the outputs of run up to date with those changes that isAccepted approves, and returns the first other
// modified output, or "". getStatus returns the present status of an output.
func (s *scan) acceptOutputChanges(edge *ninja.Edge, run *pb.NinjaRun, getStatus func(*ninja.Node) fileStatus, isAccepted func(name string, status fileStatus) bool) (modified string) {
	isChanged := false
	for index, output := range run.Outputs {
		node := edge.Outputs[0]
		if len(output.Path) > 0 {
			node = s.graph.AddNode(convertToString(output.Path))
		}
		status := getStatus(node)
		// The change time alone proves nothing, because a copy of the directory or a new hard link also sets it.
		if status.size == output.Size && status.time == output.TimeNs && (status.changeTime == output.ChangeTimeNs || output.ContentHash == 0) {
			continue
		}
		if hash := s.files.hashContent(node.Path, status); hash != 0 && hash == output.ContentHash || isAccepted(node.Path, status) {
			run.Outputs[index], isChanged = newWatchedFile(output.Path, status, hash), true
		} else if modified == "" {
			modified = node.Path
		}
	}
	if isChanged {
		s.acceptedRuns = append(s.acceptedRuns, run)
	}
	return modified
}

// findModifiedOutput returns a reason, or "".
func (s *scan) findModifiedOutput(edge *ninja.Edge, run *pb.NinjaRun) string {
	getStatus := func(node *ninja.Node) fileStatus {
		state, _ := s.examineNode(node) // A file that cannot be examined counts as removed.
		return state.status
	}
	// Ninja has built here since Allstop, and one of its edges may have made the change.
	precedesNinja := func(_ string, status fileStatus) bool {
		return !s.hasBegun && s.state.file.status.time < status.changeTime && status.changeTime <= s.logs.buildFile.status.time
	}
	if modified := s.acceptOutputChanges(edge, run, getStatus, precedesNinja); modified != "" {
		return "output " + modified + wasAltered
	}
	return ""
}

func (s *scan) saveAcceptedOutputs() error {
	runs := slices.DeleteFunc(s.acceptedRuns, func(run *pb.NinjaRun) bool { return s.state.runs[string(run.Name)] != run })
	s.acceptedRuns = nil
	return s.state.appendRuns(runs...)
}

// attribution decides whether a job of a plan has changed a file. Local commands are not observed, so it goes by time.
type attribution struct {
	*scan
	jobs []*task
	// neededEdges caches, for a job, the edges that it needs directly or not.
	neededEdges map[*task]map[*ninja.Edge]bool
}

// acceptChangesByJobs accepts what later edges have done to the files of earlier ones, as strip does, or both would run in every build.
func (s *scan) acceptChangesByJobs() error {
	if s.files.isStateReadOnly {
		return nil
	}
	a := attribution{scan: s, neededEdges: map[*task]map[*ninja.Edge]bool{}}
	for _, t := range s.tasks {
		if t.run != nil && !t.run.endTime.IsZero() {
			a.jobs = append(a.jobs, t)
			s.acceptRecurringChange(t)
		}
	}
	statuses := s.files.statNodes(s.graph.Nodes)
	s.finalStatuses = statuses
	getStatus := func(node *ninja.Node) fileStatus {
		if node.Index < len(statuses) {
			return statuses[node.Index]
		}
		return s.files.statFile(node.Path)
	}
	for _, edge := range s.graph.Edges {
		run := s.edges[edge.Index].history.run
		if s.edges[edge.Index].task != nil {
			run = s.state.findRun(edge, s.logs.build)
		}
		if run != nil {
			s.acceptOutputChanges(edge, run, getStatus, func(name string, status fileStatus) bool { return a.isChangedByJob(edge, name, status) })
		}
	}
	return s.saveAcceptedOutputs()
}

// isChangedByJob reports whether, when the output name of producer got its status, a job was running that names it or needs it.
// A job that has it as a direct input without naming it counts only if the producer has just run because of an alteration.
// That run makes the job run again, and a job that is the cause then repeats its change.
func (a *attribution) isChangedByJob(producer *ninja.Edge, name string, status fileStatus) bool {
	// A removal changes the directory.
	for directory := name; !status.exists() && directory != path.Dir(directory); {
		directory = path.Dir(directory)
		status = a.files.statFile(directory)
	}
	var candidates []*task
	for _, t := range a.jobs {
		if t.Edge != producer && t.run.job.StartTime.UnixNano() <= status.changeTime && status.changeTime <= t.run.endTime.UnixNano() {
			if candidates = append(candidates, t); containsWord(t.run.job.Command, path.Base(name)) {
				return true
			}
		}
	}
	producerTask := a.edges[producer.Index].task
	isRepaired := producerTask != nil && producerTask.run != nil && strings.HasSuffix(producerTask.run.job.Reason, wasAltered)
	return slices.ContainsFunc(candidates, func(t *task) bool {
		if slices.ContainsFunc(slices.Concat(t.Inputs, t.ImplicitInputs), func(input *ninja.Node) bool { return input.Path == name }) {
			return isRepaired
		}
		if a.neededEdges[t] == nil {
			a.neededEdges[t] = map[*ninja.Edge]bool{}
			a.addNeededEdges(t.Edge, a.neededEdges[t])
		}
		return a.neededEdges[t][producer]
	})
}

// containsWord reports whether word occurs in command between characters that are not part of file names.
func containsWord(command, word string) bool {
	isBoundary := func(index int) bool {
		return index < 0 || index >= len(command) || strings.IndexByte(" \t\n/'\"=<>;&|(),:", command[index]) >= 0
	}
	for start := 0; ; start++ {
		offset := strings.Index(command[start:], word)
		if offset < 0 {
			return false
		}
		if start += offset; isBoundary(start-1) && isBoundary(start+len(word)) {
			return true
		}
	}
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

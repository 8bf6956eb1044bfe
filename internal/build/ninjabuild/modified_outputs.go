package ninjabuild

import (
	"io/fs"
	"path"
	"slices"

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
		hash := s.files.hashContent(node.Path, status)
		if hasSameContent := hash != 0 && hash == output.ContentHash; hasSameContent || isAccepted(node.Path, status) {
			run.HasOriginalOutputs = run.HasOriginalOutputs && hasSameContent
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
	isAccepted := func(name string, status fileStatus) bool {
		isChanged := s.isChangedByNinja(edge, name, status)
		if isChanged {
			// The repetition of an earlier build would not make this change.
			run.RepeatedEdges = nil
		}
		return isChanged
	}
	if modified := s.acceptOutputChanges(edge, run, getStatus, isAccepted); modified != "" {
		return "output " + modified + wasAltered
	}
	return s.planRepetition(edge, run)
}

func (s *scan) saveAcceptedOutputs() error {
	runs := slices.DeleteFunc(s.acceptedRuns, func(run *pb.NinjaRun) bool { return s.state.runs[string(run.Name)] != run })
	s.acceptedRuns = nil
	return s.state.appendRuns(runs...)
}

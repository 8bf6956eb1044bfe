package ninjabuild

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"

	"allstop/internal/base/pb"
	"allstop/internal/language/ninja"
)

func getOutputPath(run *pb.NinjaRun, output *pb.NinjaOutput) string {
	return cmp.Or(convertToString(output.Path), convertToString(run.Name))
}

func newOutput(name []byte, status fileStatus, contentHash uint64) *pb.NinjaOutput {
	return &pb.NinjaOutput{Path: name, Size: status.size, TimeNs: status.time, ChangeTimeNs: status.changeTime, ContentHash: contentHash}
}

// listOutputs returns the regular files among and below the declared outputs of job, and those among its changes in the build directory.
// What a program writes elsewhere without declaring it, such as a cache in the home directory, is shared with other builds.
func (d *directory) listOutputs(job *Job, changes []*pb.FileFact) (outputs []*pb.NinjaOutput) {
	isListed := map[string]bool{ninja.ResolvePath(d.path, job.Depfile): true, ninja.ResolvePath(d.path, job.ResponseFile): true}
	addFile := func(name string, _ fs.DirEntry) {
		if status := d.statLink(name); status.kind == kindRegular && !isListed[ninja.ResolvePath(d.path, name)] {
			isListed[ninja.ResolvePath(d.path, name)], outputs = true, append(outputs, newOutput([]byte(name), status, d.hashContent(name, status)))
		}
	}
	for _, name := range job.Outputs {
		if addFile(name, nil); d.statLink(name).kind == kindDirectory {
			d.walkFiles(name, addFile)
		}
	}
	for _, change := range changes {
		if d.containsPath(change.Path) {
			addFile(change.Path[len(d.path)+1:], nil)
		}
	}
	return outputs
}

// readOutput returns output itself if the file name, which has status, has the same times, and otherwise its present state.
func (d *directory) readOutput(output *pb.NinjaOutput, name string, status fileStatus) (present *pb.NinjaOutput, isAltered bool) {
	// The change time alone proves nothing, because a copy of the directory or a new hard link also sets it.
	if status.size == output.Size && status.time == output.TimeNs && (status.changeTime == output.ChangeTimeNs || output.ContentHash == 0) {
		return output, false
	}
	present = newOutput(output.Path, status, d.hashContent(name, status))
	return present, present.ContentHash == 0 || present.ContentHash != output.ContentHash
}

// findAlteredOutput returns a reason, or "".
func (c *comparison) findAlteredOutput() string {
	for index, output := range c.run.Outputs {
		var status fileStatus
		name := getOutputPath(c.run, output)
		if node := c.graph.FindNode(name); node != nil {
			state, _ := c.examineNode(node) // A file that cannot be examined counts as removed.
			status = state.status
		} else {
			status = c.files.statFile(name)
			c.sources.addStatus(name, status, true)
		}
		present, isAltered := c.files.readOutput(output, name, status)
		// Any job may write it: two edges that write one file would otherwise take turns for ever.
		if isAltered && !c.isCovered(ninja.ResolvePath(c.files.path, name), func(*task) bool { return true }) {
			return "output " + name + " was altered"
		}
		c.run.Outputs[index], c.hasAdoptedOutput = present, c.hasAdoptedOutput || present != output
	}
	return ""
}

// preserveAlteredOutputs precedes a run of edge. It copies instead of moving them, because a command may read its own output.
func (s *scan) preserveAlteredOutputs(edge *ninja.Edge) error {
	run := s.state.runs[edge.GetName()]
	for _, output := range run.GetOutputs() {
		name := getOutputPath(run, output)
		status := s.files.statFile(name)
		if _, isAltered := s.files.readOutput(output, name, status); !isAltered || status.kind != kindRegular || status.size == 0 || s.findRecordedReason(edge) == "" {
			continue
		}
		preservedName := path.Join(stateDirectory, "preserved", fmt.Sprint(s.startTime.Format("20060102-150405-"), s.startTime.Nanosecond()), ninja.ResolvePath(s.files.path, name))
		if err := s.files.createCopy(name, preservedName, fs.FileMode(status.permissions)); err != nil {
			return fmt.Errorf("preserve the altered output %s: %w", name, err)
		}
		s.printer.printWarning(fmt.Sprintf("%s was altered, and is built again; a copy is in %s", name, preservedName))
	}
	return nil
}

func (d *directory) createCopy(sourceName, copyName string, permissions fs.FileMode) error {
	if err := os.MkdirAll(d.resolvePath(path.Dir(copyName)), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(d.resolvePath(copyName), os.O_WRONLY|os.O_CREATE|os.O_EXCL, permissions)
	if errors.Is(err, fs.ErrExist) {
		// Another edge of this invocation has the same output.
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(d.copyContent(file, sourceName), file.Sync(), file.Close())
}

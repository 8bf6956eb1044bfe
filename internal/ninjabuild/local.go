package ninjabuild

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"allstop/internal/ninja"
	"allstop/internal/pb"
)

// localKillDelay is how long a local command may take to exit after an interruption.
const localKillDelay = 5 * time.Second

var gitCommandPattern = regexp.MustCompile("(^|bin/|[\\s(`'\";&|])git\\s")

// isLocalEdge reports whether edge needs the user's terminal or files that are not uploaded.
func (d *Driver) isLocalEdge(edge *ninja.Edge) bool {
	if edge.UsesConsole() || edge.HasVariable("generator") || d.state.LocalEdges[edge.GetName()] != "" {
		return true
	}
	command := edge.GetVariable("command")
	return strings.Contains(command, "git ") && gitCommandPattern.MatchString(command)
}

func (d *Driver) describeEdge(edge *ninja.Edge) string {
	if description := edge.GetVariable("description"); description != "" && !d.options.IsVerbose {
		return description
	}
	return edge.GetVariable("command")
}

// resolveVariable returns the absolute path in a variable such as rspfile, or "".
func (d *Driver) resolveVariable(edge *ninja.Edge, name string) string {
	if value := edge.GetPathVariable(name); value != "" {
		return d.state.resolveOutput(value)
	}
	return ""
}

// getModificationTime returns Unix nanoseconds, or 0 for a missing file.
func (d *Driver) getModificationTime(nodePath string) int64 {
	info, err := os.Stat(ninja.ResolvePath(d.state.directory, nodePath))
	if err != nil {
		return 0
	}
	return max(info.ModTime().UnixNano(), 1)
}

func (d *Driver) listOutputTimes(edge *ninja.Edge) (times []int64) {
	for _, output := range edge.Outputs {
		times = append(times, d.getModificationTime(output.Path))
	}
	return times
}

// listInputFiles returns the paths of the explicit and implicit inputs, with each phony one replaced by its own.
func listInputFiles(edge *ninja.Edge) (paths []string) {
	isVisited := map[*ninja.Node]bool{}
	for queue := slices.Concat(edge.Inputs, edge.ImplicitInputs); len(queue) > 0; queue = queue[1:] {
		if node := queue[0]; !isVisited[node] {
			isVisited[node], paths = true, append(paths, node.Path)
			if node.Producer != nil && node.Producer.IsPhony() {
				queue = append(append(queue, node.Producer.Inputs...), node.Producer.ImplicitInputs...)
			}
		}
	}
	return paths
}

// readDepfile returns the absolute paths in the depfile at the absolute path file, which may be "".
func (s *state) readDepfile(file string) ([]string, error) {
	if file == "" {
		return nil, nil
	}
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	paths, err := ninja.ParseDepfile(file, string(text))
	for index, prerequisite := range paths {
		paths[index] = ninja.ResolvePath(s.directory, prerequisite)
	}
	return paths, err
}

// findGeneratorReason compares modification times, as Ninja does: a generator also runs outside builds, and users touch its inputs to make it run.
func (d *Driver) findGeneratorReason(edge *ninja.Edge, record *pb.NinjaRecord) string {
	prerequisites, err := d.state.readDepfile(d.resolveVariable(edge, "depfile"))
	if err != nil && !edge.HasVariable("deps") {
		return err.Error()
	}
	if edge.HasVariable("deps") {
		for index := range decodeIndexes(record.GetDependencies()) {
			prerequisites = append(prerequisites, d.state.Files[index].Path)
		}
	}
	outputTime := max(slices.Min(d.listOutputTimes(edge)), record.GetInputTimeNs())
	for index, input := range append(prerequisites, listInputFiles(edge)...) {
		d.state.appendDependency(nil, ninja.ResolvePath(d.state.directory, input), time.Time{})
		if inputTime := d.getModificationTime(input); inputTime > outputTime || inputTime == 0 && index < len(prerequisites) {
			return input + " changed"
		}
	}
	return ""
}

// runLocalEdge returns an error only if the build cannot go on.
func (d *Driver) runLocalEdge(ctx context.Context, s *step) error {
	if d.options.Explains {
		d.options.Announce(fmt.Sprintf("explain: %s: %s", s.GetName(), s.reason))
	}
	d.options.Announce("[local] " + d.describeEdge(s.Edge))
	if err := d.createOutputDirectories([]*step{s}); err != nil {
		return err
	}
	responseFile := d.resolveVariable(s.Edge, "rspfile")
	if responseFile != "" {
		if err := os.WriteFile(responseFile, []byte(s.GetVariable("rspfile_content")), 0o666); err != nil {
			return err
		}
	}
	startTime, previousTimes := time.Now(), d.listOutputTimes(s.Edge)
	var dependencies []int
	record := &pb.NinjaRecord{}
	for _, input := range listInputFiles(s.Edge) {
		record.InputTimeNs = max(record.InputTimeNs, d.getModificationTime(input))
		dependencies = d.state.appendDependency(dependencies, ninja.ResolvePath(d.state.directory, input), startTime)
	}
	previous := d.state.Records[s.GetName()]
	if delete(d.state.Records, s.GetName()); d.state.LocalEdges[s.GetName()] != "" {
		d.state.Records[s.GetName()] = &pb.NinjaRecord{Dependencies: previous.GetDependencies()}
		dependencies = slices.AppendSeq(dependencies, decodeIndexes(previous.GetDependencies()))
	}
	d.state.isModified = true
	if err := d.runShell(ctx, s.Edge); err != nil {
		d.outcomes[s.GetName()] = outcomeFailed
		d.options.Announce(fmt.Sprintf("FAILED: %s: %v\n%s", s.GetName(), err, s.GetVariable("command")))
		return ctx.Err()
	}
	record.DurationMs = uint32(time.Since(startTime).Milliseconds())
	var outputs []*pb.NinjaFile
	for _, output := range s.Outputs {
		outputs = append(outputs, d.getFile(output))
	}
	d.state.examineFiles(outputs, true)
	if d.outcomes[s.GetName()] = outcomeChanged; s.HasVariable("restat") && slices.Equal(previousTimes, d.listOutputTimes(s.Edge)) {
		d.outcomes[s.GetName()] = outcomeUnchanged
	}
	return cmp.Or(os.RemoveAll(responseFile), d.state.addRecord(d.summarizeEdge(s.Edge), record, dependencies, startTime))
}

func (d *Driver) runShell(ctx context.Context, edge *ninja.Edge) error {
	command := exec.CommandContext(ctx, "/bin/sh", "-c", edge.GetVariable("command"))
	command.Dir, command.Stdout, command.Stderr = d.state.directory, d.options.Stdout, d.options.Stderr
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(os.Interrupt) }, localKillDelay
	if edge.UsesConsole() {
		command.Stdin = d.options.Stdin
	}
	return command.Run()
}

// createOutputDirectories makes them all before any command runs, so that what a command sees does not depend on timing.
func (d *Driver) createOutputDirectories(steps []*step) error {
	isCreated := map[string]bool{".": true}
	for _, s := range steps {
		if !s.hasCommand() {
			continue
		}
		for _, file := range append(d.listAbsolutePaths(s.Outputs), d.resolveVariable(s.Edge, "depfile"), d.resolveVariable(s.Edge, "rspfile")) {
			if directory := path.Dir(file); !isCreated[directory] {
				isCreated[directory] = true
				if err := os.MkdirAll(directory, 0o777); err != nil {
					return s.NewError("%w", err)
				}
			}
		}
	}
	return nil
}

// addRecord completes the record of a successful run of edge, whose files are in place.
func (s *state) addRecord(edge *pb.NinjaEdge, record *pb.NinjaRecord, dependencies []int, startTime time.Time) error {
	prerequisites, err := s.readDepfile(edge.Depfile)
	if err == nil && edge.RemovesDepfile {
		err = os.Remove(edge.Depfile)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, prerequisite := range prerequisites {
		dependencies = s.appendDependency(dependencies, prerequisite, startTime)
	}
	record.NeedsExport = true
	record.CommandHash, record.Generation, record.Dependencies = edge.CommandHash, s.Generation, encodeIndexes(dependencies)
	s.Records[edge.Outputs[0]] = record
	return nil
}

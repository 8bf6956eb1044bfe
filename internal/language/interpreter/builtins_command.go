package interpreter

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"go.starlark.net/starlark"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/base/safetext"
	"allstop/internal/language/interpreter/source"
	"allstop/internal/language/interpreter/value"
)

// command is a call of run_command.
type command struct {
	request *pb.CommandRequest
	// outputNames holds the outputs as the program spelled them, which are the keys of the result.
	outputNames []string
	check       bool
}

// commandArguments holds the arguments that run_command and run_in_tree share.
type commandArguments struct {
	argv, timeout, memory starlark.Value
	env                   *starlark.Dict
	cpuCount              int
	check, cache          bool
}

func runCommand(t *Thread, c call) (starlark.Value, error) {
	var outputs, cwd starlark.Value
	var inputs *starlark.Dict
	shared := commandArguments{cpuCount: 1, check: true}
	err := c.unpackArguments("argv", &shared.argv, "inputs??", &inputs, "outputs??", &outputs, "env??", &shared.env, "cpus?", &shared.cpuCount,
		"timeout_ms??", &shared.timeout, "check?", &shared.check, "memory_mib??", &shared.memory, "cwd??", &cwd, "cache?", &shared.cache)
	if err != nil {
		return nil, err
	}
	command, err := newCommand(c, shared)
	if err != nil {
		return nil, err
	}
	if err := command.declareFiles(inputs, outputs, cwd); err != nil {
		return nil, err
	}
	return command.performRequest(t)
}

func (c *command) performRequest(t *Thread) (starlark.Value, error) {
	if err := checkRequestSize(c.request.SizeVT()); err != nil {
		return nil, err
	}
	outcome, err := t.callHost(&pb.Request{Kind: &pb.Request_Command{Command: c.request}})
	if err != nil {
		return nil, err
	}
	result, err := c.convertResult(outcome.GetCommand())
	if err != nil {
		return nil, err
	}
	_ = value.VisitElements(result, func(field starlark.Value) error { t.meter.TrackText(field); return nil })
	return result, t.meter.ChargeBytes(outcome.SizeVT())
}

func newCommand(c call, arguments commandArguments) (_ *command, err error) {
	if arguments.cpuCount < 1 || arguments.cpuCount > math.MaxInt32 {
		return nil, fmt.Errorf("cpus is %d; expected 1 to %d", arguments.cpuCount, math.MaxInt32)
	}
	// The arguments become a message in the event log, so they are bounded before any is converted.
	if err := checkRequestSize(measureTexts(c)); err != nil {
		return nil, err
	}
	request := &pb.CommandRequest{Cpus: uint32(arguments.cpuCount), Cache: arguments.cache, ReportsStderr: arguments.check}
	if request.MemoryMib, err = convertMemoryLimit(arguments.memory); err != nil {
		return nil, err
	}
	if request.Argv, err = convertElements("argv", arguments.argv, convertString); err != nil {
		return nil, err
	}
	if len(request.Argv) == 0 || request.Argv[0] == "" {
		return nil, errors.New("argv names no program")
	}
	if request.Env, err = convertEnvironment(arguments.env); err != nil {
		return nil, err
	}
	request.TimeoutNs, err = convertTimeout(arguments.timeout)
	return &command{request: request, check: arguments.check}, err
}

// declareFiles converts the arguments of run_command that name paths. Each may be nil.
func (c *command) declareFiles(inputs *starlark.Dict, outputs, cwd starlark.Value) (err error) {
	request := c.request
	if request.Inputs, err = convertInputs(inputs); err != nil {
		return err
	}
	outputPaths, err := convertElements("outputs", outputs, convertPath)
	if err != nil {
		return err
	}
	request.Outputs = slices.Compact(slices.Sorted(slices.Values(outputPaths)))
	c.outputNames, _ = convertElements("outputs", outputs, convertString) // convertPath has checked them.
	if text, _ := cwd.(starlark.String); cwd != nil && (text == "" || path.Clean(string(text)) != ".") {
		if request.Cwd, err = convertPath("cwd", cwd); err != nil {
			return err
		}
	}
	return checkOutputParents(request)
}

// convertMemoryLimit returns 0 if limit is absent.
func convertMemoryLimit(limit starlark.Value) (uint32, error) {
	if limit == nil {
		return 0, nil
	}
	if _, isInt := limit.(starlark.Int); !isInt {
		return 0, newTypeError("memory_mib", limit, "an int or None")
	}
	size, err := starlark.AsInt32(limit)
	if err != nil || size < 1 {
		return 0, fmt.Errorf("memory_mib is %.30s; expected 1 to %d", limit.String(), math.MaxInt32)
	}
	return uint32(size), nil
}

// checkOutputParents refuses an output below another output, or below an input that is not a directory.
func checkOutputParents(request *pb.CommandRequest) error {
	for _, output := range request.Outputs {
		for directory := path.Dir(output); directory != "."; directory = path.Dir(directory) {
			_, isOutput := slices.BinarySearch(request.Outputs, directory)
			index, isInput := slices.BinarySearchFunc(request.Inputs, directory,
				func(input *pb.CommandFile, target string) int { return strings.Compare(input.Path, target) })
			if isOutput {
				return fmt.Errorf("outputs: %q is an output, and also the directory of %q", directory, output)
			}
			if isInput && request.Inputs[index].Artifact.GetKind() != pb.ArtifactKind_ARTIFACT_KIND_DIRECTORY {
				return fmt.Errorf("outputs: %q is a file, and also the directory of %q", directory, output)
			}
		}
	}
	return nil
}

func checkRequestSize(size int) error {
	if size > limits.ValueSize {
		return fmt.Errorf("the arguments have at least %d bytes, which exceeds the limit of %d", size, limits.ValueSize)
	}
	return nil
}

func convertInput(parameter string, v starlark.Value) (*pb.ArtifactRef, error) {
	artifact, isArtifact := v.(value.Artifact)
	if !isArtifact {
		return nil, newTypeError(parameter, v, "an Artifact, such as the result of get_source or write_artifact")
	}
	return artifact.Ref, nil
}

func convertInputs(dict *starlark.Dict) ([]*pb.CommandFile, error) {
	entries, err := convertEntries("inputs", dict, convertInput)
	if err != nil {
		return nil, err
	}
	refs := make(map[string]*pb.ArtifactRef, len(entries))
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		inputPath, err := source.CleanPath(name)
		if err != nil {
			return nil, fmt.Errorf("inputs: %w", err)
		}
		if refs[inputPath] != nil {
			return nil, fmt.Errorf("inputs: two keys name the path %q", inputPath)
		}
		refs[inputPath] = entries[name]
	}
	files := make([]*pb.CommandFile, 0, len(refs))
	for _, inputPath := range slices.Sorted(maps.Keys(refs)) {
		for directory := path.Dir(inputPath); directory != "."; directory = path.Dir(directory) {
			if refs[directory] != nil {
				return nil, fmt.Errorf("inputs: %q is an input, and also the directory of %q", directory, inputPath)
			}
		}
		files = append(files, &pb.CommandFile{Path: inputPath, Artifact: refs[inputPath]})
	}
	return files, nil
}

func convertEnvironment(dict *starlark.Dict) ([]string, error) {
	entries, err := convertEntries("env", dict, convertString)
	if err != nil {
		return nil, err
	}
	var variables []string
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		if name == "" || strings.Contains(name, "=") {
			return nil, fmt.Errorf("env has the key %.200q; expected a name without an equals sign", name)
		}
		variables = append(variables, name+"="+entries[name])
	}
	slices.Sort(variables)
	return variables, nil
}

func (c *command) convertResult(result *pb.CommandResult) (starlark.Value, error) {
	refs := make(map[string]*pb.ArtifactRef, len(result.GetOutputs()))
	for _, output := range result.GetOutputs() {
		refs[output.GetPath()] = output.GetArtifact()
	}
	outputs := new(starlark.Dict)
	var missingNames []string
	for _, name := range c.outputNames {
		if ref := refs[path.Clean(name)]; ref == nil {
			missingNames = append(missingNames, name)
		} else if err := outputs.SetKey(starlark.String(name), value.Artifact{Ref: ref}); err != nil {
			return nil, err
		}
	}
	switch {
	case !c.check:
	case result.GetOutOfMemory():
		return nil, c.newError(result, fmt.Sprintf("ran out of memory; its limit, which memory_mib sets, was %d MiB", result.GetMemoryLimitMib()))
	case result.GetTimedOut():
		return nil, c.newError(result, fmt.Sprintf("timed out after %v", time.Duration(c.request.TimeoutNs)))
	case result.GetExitCode() != 0:
		return nil, c.newError(result, fmt.Sprintf("failed with exit code %d", result.GetExitCode()))
	case missingNames != nil:
		return nil, c.newError(result, fmt.Sprintf("left a declared output missing: %s", strings.Join(missingNames, ", ")))
	}
	fields := starlark.StringDict{
		"exit_code":     starlark.MakeInt(int(result.GetExitCode())),
		"stdout":        starlark.String(result.GetStdout()),
		"stderr":        starlark.String(result.GetStderr()),
		"timed_out":     starlark.Bool(result.GetTimedOut()),
		"out_of_memory": starlark.Bool(result.GetOutOfMemory()),
		"cached":        starlark.Bool(result.GetCached()),
		"reason":        starlark.String(result.GetRunReason()),
	}
	switch {
	case len(c.request.View.GetHints()) > 0:
		fields["report"], fields["duration_ms"] = starlark.Bytes(result.GetReport()), starlark.MakeUint(uint(result.GetDurationMs()))
	case c.request.View != nil:
		fields["changes"], fields["accesses"] = convertViewResult(result)
		tools := make(starlark.Tuple, len(result.GetTools()))
		for index, path := range result.GetTools() {
			tools[index] = starlark.String(path)
		}
		fields["tools"], fields["updates"] = tools, convertUpdates(result.GetUpdates())
	default:
		fields["outputs"] = outputs
	}
	return newRecord(fields), nil
}

// newError shows the command line as a shell would read it, and the beginning and end of the output.
func (c *command) newError(result *pb.CommandResult, problem string) error {
	const commandLineSize, outputSize = 4 << 10, 16 << 10
	lines := []string{
		fmt.Sprintf("the command on node %s %s", result.GetNode(), problem),
		"command: " + ShortenText(safetext.QuoteWords(c.request.Argv), commandLineSize),
	}
	appendOutput := func(name string, output []byte) {
		if text := strings.TrimRight(string(output), "\n"); text != "" {
			lines = append(lines, name+":", ShortenText(text, outputSize))
		}
	}
	appendOutput("stdout", result.GetStdout())
	appendOutput("stderr", result.GetStderr())
	return errors.New(strings.Join(lines, "\n"))
}

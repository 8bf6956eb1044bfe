package interpreter

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"go.starlark.net/starlark"

	"allstop/internal/interpreter/source"
	"allstop/internal/interpreter/value"
	"allstop/internal/limits"
	"allstop/internal/pb"
)

// command is a call of run_command.
type command struct {
	request *pb.CommandRequest
	// outputNames holds the outputs as the program spelled them, which are the keys of the result.
	outputNames []string
	check       bool
}

func runCommand(t *Thread, c call) (starlark.Value, error) {
	command, err := newCommand(c)
	if err != nil {
		return nil, err
	}
	outcome, err := t.callHost(&pb.Request{Kind: &pb.Request_Command{Command: command.request}})
	if err != nil {
		return nil, err
	}
	result, err := command.convertResult(outcome.GetCommand())
	if err != nil {
		return nil, err
	}
	return result, t.meter.ChargeBytes(outcome.SizeVT())
}

func newCommand(c call) (*command, error) {
	var argv, outputs, timeout, memory starlark.Value
	var inputs, env *starlark.Dict
	cpuCount, check := 1, true
	err := c.unpackArguments("argv", &argv, "inputs??", &inputs, "outputs??", &outputs, "env??", &env,
		"cpus?", &cpuCount, "timeout_ms??", &timeout, "check?", &check, "memory_mib??", &memory)
	if err != nil {
		return nil, err
	}
	if cpuCount < 1 || cpuCount > math.MaxInt32 {
		return nil, fmt.Errorf("cpus is %d; expected 1 to %d", cpuCount, math.MaxInt32)
	}
	// The arguments become a message in the event log, so they are bounded before any is converted.
	if err := checkRequestSize(measureTexts(c)); err != nil {
		return nil, err
	}
	request := &pb.CommandRequest{Cpus: uint32(cpuCount)}
	if request.MemoryMib, err = convertMemoryLimit(memory); err != nil {
		return nil, err
	}
	if request.Argv, err = convertElements("argv", argv, convertString); err != nil {
		return nil, err
	}
	if len(request.Argv) == 0 || request.Argv[0] == "" {
		return nil, errors.New("argv names no program")
	}
	if request.Inputs, err = convertInputs(inputs); err != nil {
		return nil, err
	}
	outputPaths, err := convertElements("outputs", outputs, convertPath)
	if err != nil {
		return nil, err
	}
	request.Outputs = slices.Compact(slices.Sorted(slices.Values(outputPaths)))
	if err := checkOutputParents(request); err != nil {
		return nil, err
	}
	outputNames, _ := convertElements("outputs", outputs, convertString) // convertPath has checked them.
	if request.Env, err = convertEnvironment(env); err != nil {
		return nil, err
	}
	if request.TimeoutNs, err = convertTimeout(timeout); err != nil {
		return nil, err
	}
	return &command{request: request, outputNames: outputNames, check: check}, checkRequestSize(request.SizeVT())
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

// checkOutputParents refuses an output below an input or below another output, which are files.
func checkOutputParents(request *pb.CommandRequest) error {
	for _, output := range request.Outputs {
		for directory := path.Dir(output); directory != "."; directory = path.Dir(directory) {
			_, isOutput := slices.BinarySearch(request.Outputs, directory)
			_, isInput := slices.BinarySearchFunc(request.Inputs, directory,
				func(input *pb.CommandFile, target string) int { return strings.Compare(input.Path, target) })
			if isInput || isOutput {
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
				return nil, fmt.Errorf("inputs: %q is a file, and also the directory of %q", directory, inputPath)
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
	return newRecord(starlark.StringDict{
		"exit_code":     starlark.MakeInt(int(result.GetExitCode())),
		"stdout":        starlark.String(result.GetStdout()),
		"stderr":        starlark.String(result.GetStderr()),
		"outputs":       outputs,
		"timed_out":     starlark.Bool(result.GetTimedOut()),
		"out_of_memory": starlark.Bool(result.GetOutOfMemory()),
	}), nil
}

var plainWordPattern = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// newError shows the command line as a shell would read it, and the beginning and end of the output.
func (c *command) newError(result *pb.CommandResult, problem string) error {
	const commandLineSize, outputSize = 4 << 10, 16 << 10
	words := slices.Clone(c.request.Argv)
	for index, word := range words {
		if !plainWordPattern.MatchString(word) {
			words[index] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
	}
	lines := []string{
		fmt.Sprintf("the command on node %s %s", result.GetNode(), problem),
		"command: " + shortenText(strings.Join(words, " "), commandLineSize),
	}
	appendOutput := func(name string, output []byte) {
		if text := strings.TrimRight(string(output), "\n"); text != "" {
			lines = append(lines, name+":", shortenText(text, outputSize))
		}
	}
	appendOutput("stdout", result.GetStdout())
	appendOutput("stderr", result.GetStderr())
	return errors.New(strings.Join(lines, "\n"))
}

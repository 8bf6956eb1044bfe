package remotemake

import (
	"cmp"
	"context"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"allstop/internal/base/filetree"
	"allstop/internal/base/keyvalue"
	"allstop/internal/build/commandclassifier"
	"allstop/internal/build/poolsession"
	"allstop/internal/build/remotecompile"
	"allstop/internal/build/sourcecheck"
	"allstop/internal/client/userfiles"
	"allstop/internal/exec/command"
	"allstop/internal/language/interpreter/value"
	"allstop/internal/language/ninja"

	"go.starlark.net/starlark"
)

var (
	plainWordPattern = regexp.MustCompile(`^[\w./+,:=@%-]+$`)
	// descriptorPattern matches an argument that may name a descriptor of the calling process, which a node lacks.
	descriptorPattern = regexp.MustCompile(`(^|[,=@]|^-o|^-MF)(-$|/dev/(std|fd/|tty)|/proc/)|^-(f)?lto=jobserver`)
)

func quoteWord(word string) string {
	if plainWordPattern.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

// compilation is one call of a compiler that compiles or links.
type compilation struct {
	*poolsession.Task
	build   *build
	request compilerCall
	// output is the name of the thread.
	output    string
	command   commandclassifier.Command
	variables map[string]string
}

// findFlagValue returns the value of the last flag called name, or "".
func findFlagValue(arguments []string, name string) (value string) {
	for index, argument := range arguments {
		if argument == name && index+1 < len(arguments) {
			value = arguments[index+1]
		} else if joined, isJoined := strings.CutPrefix(argument, name); isJoined {
			value = joined
		}
	}
	return value
}

// findOutput returns the file that a compiler writes for arguments, or "" if it names none. It only gives a thread its name, and keeps
// queries such as --version off the pool. The result of a run has all files that it has written.
func findOutput(arguments []string) string {
	if output := findFlagValue(arguments, "-o"); output != "" || !slices.Contains(arguments, "-c") {
		return output
	}
	for _, argument := range slices.Backward(arguments) {
		if extension := path.Ext(argument); !strings.HasPrefix(argument, "-") && slices.Contains(strings.Fields(".c .cc .cp .cpp .cxx .c++ .C .m .mm .s .S .f .f90 .F .F90"), extension) {
			return strings.TrimSuffix(path.Base(argument), extension) + ".o"
		}
	}
	return ""
}

// newCompilation returns why the request must run on this machine instead, if that is known before a run.
func (b *build) newCompilation(request compilerCall, outputPath string) (c *compilation, localReason string) {
	switch {
	case b.rules.getLocalReason() != "":
		b.announceLocalReason()
		return nil, b.rules.getLocalReason()
	case request.HasOtherUmask:
		return nil, "its umask differs from Make's"
	case !slices.ContainsFunc(b.roots, func(root string) bool { return filetree.IsWithin(outputPath, root) }):
		return nil, "its output is outside the project"
	case slices.ContainsFunc(request.Argv, descriptorPattern.MatchString):
		return nil, "it uses one of its descriptors"
	}
	classifier, err := b.classifiers.getClassifier(request.Directory, request.Env)
	if err != nil {
		return nil, err.Error()
	}
	words := make([]string, len(request.Argv))
	for index, word := range request.Argv {
		words[index] = quoteWord(word)
	}
	c = &compilation{build: b, request: request, output: b.formatOutput(outputPath), variables: classifier.GetVariables()}
	text := strings.Join(words, " ")
	if len(guardStandardInput(text)) >= remotecompile.MaxCommandSize || !poolsession.IsText(append(keyvalue.FormatEntries(c.variables), text, request.Directory)) {
		return nil, "its command is too long, or not UTF-8"
	}
	c.command = classifier.ClassifyCommand(commandclassifier.Request{Command: text, HasPrecompiledInput: slices.ContainsFunc(request.Argv, commandclassifier.IsPrecompiledFile)})
	// These include the words of response files and of -Wl.
	if slices.ContainsFunc(c.command.Arguments, descriptorPattern.MatchString) {
		return nil, "it uses one of its descriptors"
	}
	return c, c.command.LocalReason
}

// formatOutput returns outputPath relative to Make's directory.
func (b *build) formatOutput(outputPath string) string {
	relativePath, _ := filepath.Rel(b.Directory, outputPath) // Both paths are absolute.
	return relativePath
}

// runOnPool installs the outputs of a successful run, or else returns why the compiler must run on this machine. CloseTask must follow.
func (c *compilation) runOnPool(ctx context.Context) (response command.ProgramOutput, localReason string, err error) {
	c.Task = c.build.NewTask(c.output, func() (starlark.Tuple, int) { return listVariables(c.output, c.request.Argv, c.request.Directory) })
	run := c.newNodeRun(c.command.Text)
	localReason, err = run.RepeatAttempt(ctx, func() (err error) {
		response, err = c.runAndInstall(ctx, run)
		return err
	})
	if err == nil {
		if localReason == "" && len(response.Stderr) > 0 && c.request.ShowsColors && c.command.IsCompilation {
			response.Stderr = c.readColoredWarnings(ctx, response.Stderr)
		}
		c.FinishThread("")
	}
	return response, localReason, err
}

// newNodeRun takes the command for a node.
func (c *compilation) newNodeRun(text string) *poolsession.NodeRun {
	argv := []string{"/bin/sh", "-c", guardStandardInput(text)}
	return &poolsession.NodeRun{
		Task: c.Task, FileConfig: c.describeFiles(), ReadFileClock: c.Staging.ReadFileClock, CPUCount: 1,
		Fields: starlark.StringDict{"argv": value.NewStringList(argv), "env": poolsession.NewStringDict(c.variables), "cache": starlark.Bool(c.command.UncachedReason == "")},
	}
}

func (c *compilation) describeFiles() userfiles.JobConfig {
	config := remotecompile.DescribeCommand(c.command, c.request.Directory, keyvalue.FormatEntries(c.variables))
	config.IsAction, config.HasClientDescriptors = true, true
	if slices.Contains(c.request.Argv, "-MD") || slices.Contains(c.request.Argv, "-MMD") {
		config.Depfile = findFlagValue(c.request.Argv, "-MF")
	}
	// A node fetches these in advance, and any other file at its first use.
	for _, argument := range c.request.Argv[1:] {
		if inputPath := ninja.ResolvePath(c.request.Directory, argument); !strings.HasPrefix(argument, "-") && !slices.Contains(c.command.ReplacedPaths, inputPath) {
			if info, err := os.Stat(inputPath); err == nil && info.Mode().IsRegular() {
				config.Inputs = append(config.Inputs, argument)
			}
		}
	}
	for _, replaced := range c.command.ReplacedPaths {
		if config.Depfile == "" || replaced != ninja.ResolvePath(c.request.Directory, config.Depfile) {
			config.ReplacedOutputs = append(config.ReplacedOutputs, replaced)
		}
	}
	return config
}

// runAndInstall is one attempt.
func (c *compilation) runAndInstall(ctx context.Context, run *poolsession.NodeRun) (response command.ProgramOutput, err error) {
	// Make has waited for all inputs.
	proceed := func(context.Context) error { return nil }
	call, verification, err := run.RunAndVerify(ctx, proceed)
	if err != nil {
		return response, err
	}
	if call.GetInteger("exit_code") == inputReadExitCode {
		return response, poolsession.NewFallbackError("it reads its standard input")
	}
	if err := remotecompile.CheckResult(run, call, verification); err != nil {
		return response, err
	}
	if c.build.exclusions.HasRules() {
		return response, poolsession.NewFallbackError(exclusionReason)
	}
	if _, err := run.AcceptChanges(verification, false); err != nil {
		return response, err
	}
	isOutput := map[string]bool{}
	for _, replaced := range c.command.ReplacedPaths {
		isOutput[replaced] = true
	}
	if err := run.InstallAcceptedChanges(ctx, isOutput, proceed); err != nil {
		return response, err
	}
	c.recordSources(verification)
	isCached := call.GetField("cached") == starlark.True
	if c.Capacity.RecordRun(isCached); isCached {
		c.build.cachedCount.Add(1)
		c.ExplainRun(ctx, "cache hit")
	} else {
		c.build.remoteCount.Add(1)
		c.ExplainRun(ctx, "it ran on %s, because %s", call.Node, cmp.Or(c.command.UncachedReason, call.GetText("reason")))
	}
	stdoutSize := min(verification.StdoutSize, len(run.LastOutput))
	return command.ProgramOutput{Stdout: run.LastOutput[:stdoutSize], Stderr: run.LastOutput[stdoutSize:]}, nil
}

// recordSources lets a debugger show the sources of what the run has written.
func (c *compilation) recordSources(verification *userfiles.Verification) {
	var outputs, inputs []string
	for _, change := range verification.Changes {
		outputs = append(outputs, change.Path)
	}
	for _, used := range verification.UsedPaths {
		if slices.ContainsFunc(c.build.roots, func(root string) bool { return filetree.IsWithin(used, root) }) && !slices.Contains(outputs, used) {
			inputs = append(inputs, used)
		}
	}
	_ = sourcecheck.RecordCompilation(outputs, inputs, verification.HasChanged) // The build does not need the record.
}

// listVariables returns the arguments of run_recipe in threads.star.
func listVariables(output string, argv []string, directory string) (starlark.Tuple, int) {
	list, size := poolsession.NewShownList(argv)
	return starlark.Tuple{starlark.MakeInt(-1), starlark.String(poolsession.FormatName(output)), list, starlark.String(poolsession.FormatName(directory))}, size
}

package cli

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"

	"allstop/internal/build/ninjabuild"
	"allstop/internal/language/ninja"
)

// endFlagsAfterTool inserts "--" after -t TOOL, because the remaining arguments belong to the tool.
func endFlagsAfterTool(arguments []string) []string {
	for index, argument := range arguments {
		shorthands, isFlag := strings.CutPrefix(argument, "-")
		if tool, isTool := strings.CutPrefix(strings.TrimLeft(shorthands, "nv"), "t"); argument == "--" {
			break
		} else if isFlag && isTool {
			if tool == "" {
				index++
			}
			if index < len(arguments) {
				return slices.Concat(arguments[:index+1], []string{"--"}, arguments[index+1:])
			}
		}
	}
	return arguments
}

// applyNinjaModes applies -d and -w.
func (app *application) applyNinjaModes(flags *ninjaFlags) error {
	options := &flags.options
	printList := func(text string) error {
		fmt.Fprint(app.Stdout, text)
		return &exitError{code: exitBuildFailed}
	}
	for _, mode := range flags.debugModes {
		switch mode {
		case "explain":
			options.Explains = true
		case "keepdepfile":
			options.KeepsDepfiles = true
		case "keeprsp":
			options.KeepsResponseFiles = true
		case "stats", "nostatcache":
		case "list":
			return printList("debugging modes:\n  explain      say why each edge runs\n  keepdepfile  keep depfiles\n  keeprsp      keep response files\n" +
				"  stats, nostatcache  accepted, without effect\n")
		default:
			return newUsageError("unknown debug setting '%s'", mode)
		}
	}
	for _, flag := range flags.warningFlags {
		switch flag {
		case "phonycycle=err", "phonycycle=warn":
			options.RejectsPhonyCycles = flag == "phonycycle=err"
		case "dupbuild=err", "dupbuild=warn", "depfilemulti=err", "depfilemulti=warn":
		case "list":
			return printList("warning flags:\n  phonycycle={err,warn}  a phony edge has its output as an input\n")
		default:
			return newUsageError("unknown warning flag '%s'", flag)
		}
	}
	return nil
}

func (app *application) printNinjaVersion() error {
	if command, err := ninjabuild.NewInstalledCommand("--version"); err == nil && ninjabuild.IsCalledAsInstalled() {
		return app.runInstalledNinja(command)
	}
	_, err := fmt.Fprintln(app.Stdout, ninja.Version)
	return err
}

func (app *application) runNinjaTool(flags *ninjaFlags) error {
	options := flags.options
	if flags.tool == "restat" || flags.tool == "recompact" {
		return withExitCode(exitUsage, ninjabuild.RewriteLogs(options, flags.tool == "restat"))
	}
	arguments := []string{"-f", options.File}
	for flag, isSet := range map[string]bool{"-C" + options.Directory: options.Directory != "", "-n": options.IsDryRun, "-v": options.IsVerbose, "--quiet": options.IsQuiet} {
		if isSet {
			arguments = append(arguments, flag)
		}
	}
	command, err := ninjabuild.NewInstalledCommand(slices.Concat(arguments, []string{"-t", flags.tool}, options.Targets)...)
	if err != nil {
		return newUsageError("-t %s needs an installed Ninja, but %w", flags.tool, err)
	}
	return app.runInstalledNinja(command)
}

func (app *application) runInstalledNinja(command *exec.Cmd) error {
	command.Stdin, command.Stdout, command.Stderr = app.Stdin, app.Stdout, app.Stderr
	return convertExitStatus(command.Run())
}

// convertExitStatus passes on the exit code of a program that has reported its own error.
func convertExitStatus(err error) error {
	if exit, found := errors.AsType[*exec.ExitError](err); found {
		return &exitError{code: max(exit.ExitCode(), exitBuildFailed)}
	}
	return err
}

// reportDropInError is reportError with Ninja's conventions: every error that has not been printed has the exit code 1.
func (app *application) reportDropInError(err error) int {
	if err == nil || err.Error() == "" {
		return classifyError(err)
	}
	severity := "error"
	if _, isFatal := errors.AsType[*ninjabuild.FatalError](err); isFatal {
		severity = "fatal"
	}
	fmt.Fprintf(app.Stderr, "ninja: %s: %v\n", severity, err)
	return exitBuildFailed
}

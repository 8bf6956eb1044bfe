package cli

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/build/ninjabuild"
	"allstop/internal/client"
	"allstop/internal/debug/watchdog"
)

// backgroundCopyFlag marks the process that carries on after --detach.
const backgroundCopyFlag = "background-copy"

// startBackgroundCopy repeats the command in a session of its own, and returns once that has started a build on the pool or has ended.
func (app *application) startBackgroundCopy(ctx context.Context) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	// A pipe would break when this process ends.
	diagnostics, err := os.CreateTemp("", "allstop-ninja-")
	if err != nil {
		return err
	}
	defer diagnostics.Close()
	_ = os.Remove(diagnostics.Name())
	flagCount := slices.Index(append(slices.Clone(app.arguments), "--"), "--")
	command := exec.Command(executable, slices.Insert(slices.Clone(app.arguments), flagCount, "--"+backgroundCopyFlag)...)
	command.Args[0], command.Stderr, command.SysProcAttr = "allstop", diagnostics, watchdog.NewDetachedAttributes()
	reports, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = command.Process.Signal(ninjabuild.GetInterruptSignal(ctx)) })()
	var summary ninjaSummary
	hasSummary := json.NewDecoder(reports).Decode(&summary) == nil
	if hasEnded := summary.Result != nil || summary.Error != nil; hasEnded || !hasSummary || ctx.Err() != nil {
		err = convertExitStatus(command.Wait())
	}
	_, _ = io.Copy(app.Stderr, io.NewSectionReader(diagnostics, 0, 1<<62))
	if hasSummary && ctx.Err() == nil {
		return errors.Join(err, writeJSON(app.Stdout, summary))
	}
	return err
}

// reportSubmission lets the process that has started a background copy return. It does nothing in any other process.
func (app *application) reportSubmission(flags *ninjaFlags, status *pb.BuildStatus) error {
	if !flags.isBackgroundCopy {
		return nil
	}
	build := client.NewBuildSummary(status)
	err := writeJSON(app.Stdout, ninjaSummary{Build: &build.Build, State: build.State})
	app.Stdout = io.Discard
	return err
}

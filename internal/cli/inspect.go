package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/internal/debug/debugger"
	"allstop/internal/debug/htmlreport"
)

func (app *application) newInspectCommand() *cobra.Command {
	var htmlPath, corePath string
	var reportNames []string
	var reportHelp strings.Builder
	for _, report := range debugger.Reports {
		reportNames = append(reportNames, report.Name)
		fmt.Fprintf(&reportHelp, "  %-20s%s\n", report.Name+" "+report.Arguments, report.Summary)
	}
	command := &cobra.Command{
		Use:   "inspect (BUILD | --core FILE) [REPORT [ARGUMENT]...]",
		Short: "Show the threads, stacks and messages of a stopped or failed build",
		Long: "Show the summary and the merged stacks of a stopped or failed build or of a dump, or one REPORT:\n\n" + reportHelp.String() + "\n" + debugger.FilterHelp + `

processes and native also take a FILTER, and --json. Without a REPORT, --json prints the whole snapshot.
Two inspections of one revision are identical.`,
		Example: `  allstop inspect b-12 waits
  allstop inspect b-12 stacks label=os=linux activity=command
  allstop inspect b-12 --html stop.html
  allstop inspect --core nightly.dump --html failure.html`,
		Args: func(command *cobra.Command, arguments []string) error {
			if corePath != "" {
				return nil
			}
			return cobra.MinimumNArgs(1)(command, arguments)
		},
	}
	inspectStop := func(ctx context.Context, arguments []string, getStop func() (*debugger.Stop, error)) error {
		if len(arguments) > 0 && (app.json && !debugger.IsNativeReport(arguments[0]) || htmlPath != "") {
			return newUsageError("--json and --html show the whole snapshot, so they exclude the report %q", arguments[0])
		}
		stop, err := getStop()
		if err != nil {
			return err
		}
		if len(arguments) > 0 && app.json {
			commands, err := stop.SelectCommands(ctx, arguments[0], strings.Join(arguments[1:], " "))
			if err != nil {
				return classifyReportError(err)
			}
			return writeJSON(app.Stdout, map[string]any{"commands": append([]*pb.NativeCommand{}, commands...)})
		}
		if len(arguments) > 0 {
			return app.printStop(ctx, stop, strings.Join(arguments, " "))
		}
		if htmlPath == "" {
			return app.printStop(ctx, stop, "summary", "stacks")
		}
		return stop.InspectNewestRevision(ctx, func(stop *debugger.Stop) error {
			page, err := htmlreport.RenderPage(ctx, stop, nil)
			if err != nil {
				return err
			}
			if err := app.writePage(htmlPath, page); err != nil {
				return err
			}
			return app.printStop(ctx, stop, "summary")
		})
	}
	app.setBuildRun(command, func(ctx context.Context, pool *client.Client, build ids.Build, arguments []string) error {
		return inspectStop(ctx, arguments, func() (*debugger.Stop, error) { return openStop(ctx, pool, build) })
	})
	inspectBuild := command.RunE
	inspectDump := app.wrapRun(func(ctx context.Context, arguments []string) error {
		stop, closeFile, err := debugger.OpenDumpStop(corePath)
		if err != nil {
			return withExitCode(exitUsage, err)
		}
		defer closeFile()
		return inspectStop(ctx, arguments, func() (*debugger.Stop, error) { return stop, nil })
	})
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if corePath != "" {
			return inspectDump(command, arguments)
		}
		return inspectBuild(command, arguments)
	}
	command.ValidArgsFunction = func(command *cobra.Command, arguments []string, prefix string) ([]cobra.Completion, cobra.ShellCompDirective) {
		if corePath == "" && len(arguments) == 1 || corePath != "" && len(arguments) == 0 {
			return reportNames, cobra.ShellCompDirectiveNoFileComp
		}
		return app.completeBuildID(command, arguments, prefix)
	}
	command.Flags().StringVar(&htmlPath, "html", "", "write a self-contained page with charts of the stop to `FILE`")
	command.Flags().StringVar(&corePath, "core", "", "inspect the dump `FILE`, without a pool")
	app.addJSONFlag(command)
	return command
}

// openStop returns the stop of a stopped build, or the cut of a failed one.
func openStop(ctx context.Context, pool *client.Client, build ids.Build) (*debugger.Stop, error) {
	stop, err := debugger.OpenStop(ctx, pool, build)
	if status.Code(err) == codes.FailedPrecondition {
		return nil, explainMissingStop(ctx, pool, build, err)
	}
	return stop, err
}

// explainMissingStop adds the commands that help to err, which reports that build is not stopped.
func explainMissingStop(ctx context.Context, pool *client.Client, build ids.Build, err error) error {
	if buildStatus, statusErr := pool.GetBuild(ctx, build); statusErr == nil && buildStatus.End != nil {
		return fmt.Errorf("%w\n`allstop wait %s` prints its outcome; `allstop debug FILE` runs it again and stops where a thread fails", err, client.FormatBuildID(build))
	}
	return fmt.Errorf("%w\n`allstop pause %s` stops a running build", err, client.FormatBuildID(build))
}

func (app *application) writePage(path string, page []byte) error {
	if err := writeOutputFile(path, page); err != nil {
		return newUsageError("write the report: %w", err)
	}
	return writeText(app.Stderr, "Wrote the report to "+path+".")
}

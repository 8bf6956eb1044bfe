package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"allstop/internal/base/safetext"
	"allstop/internal/client/exclusion"
	"allstop/internal/store/workspace"
)

// workspaceListing is the output of `allstop workspace --json`.
type workspaceListing struct {
	Files   []string          `json:"files"`
	Omitted []omissionListing `json:"omitted"`
}

type omissionListing struct {
	Path   string `json:"path"`
	Reason string `json:"reason"`
}

func (app *application) newWorkspaceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "workspace [DIR]",
		Short: "List the files that a build would upload, and those that it would not",
		Long: `List the files of the workspace DIR (default the current directory) as "+ PATH" if a build would
upload them, and otherwise as "- PATH (REASON)". This needs no cluster.

With --json, the output is {"files": [PATH], "omitted": [{"path", "reason"}]}.`,
		Args: cobra.MaximumNArgs(1),
		RunE: app.wrapRun(func(_ context.Context, arguments []string) error {
			return withExitCode(exitUsage, app.listWorkspace(append(arguments, ".")[0]))
		}),
	}
	app.addJSONFlag(command)
	return command
}

func (app *application) listWorkspace(directory string) error {
	snapshot, err := workspace.ScanDirectory(directory, exclusion.ListWithheldFiles)
	if err != nil {
		return err
	}
	for _, warning := range snapshot.ListWarnings() {
		app.printNotice(warning)
	}
	listing := workspaceListing{Files: snapshot.ListPaths(), Omitted: []omissionListing{}}
	var text strings.Builder
	for _, path := range listing.Files {
		fmt.Fprintf(&text, "+ %s\n", safetext.EscapeLine(path))
	}
	for _, omission := range snapshot.ListOmissions() {
		listing.Omitted = append(listing.Omitted, omissionListing{omission.Path, omission.Reason.String()})
		fmt.Fprintf(&text, "- %s (%s)\n", safetext.EscapeLine(omission.Path), omission.Reason)
	}
	if app.json {
		return writeJSON(app.Stdout, listing)
	}
	_, err = fmt.Fprint(app.Stdout, text.String())
	return err
}

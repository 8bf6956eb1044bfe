package cli

import (
	"context"

	"github.com/spf13/cobra"

	"allstop/internal/control/consensus"
	"allstop/internal/node"
)

func (app *application) newRestoreCommand() *cobra.Command {
	return app.newDeclarationCommand(consensus.DeclareRestore, &cobra.Command{
		Use:   "restore",
		Short: "Declare that the pool continues from a backup",
		Long: `Declare that the pool continues from the backup in DIR, and that all later changes are lost. Run it once, while all
controllers are stopped. After their start, queued builds fail, and nodes delete the artifacts of later builds.`,
	})
}

func (app *application) newAdoptCommand() *cobra.Command {
	return app.newDeclarationCommand(node.AdoptDirectory, &cobra.Command{
		Use:   "adopt",
		Short: "Declare that a node's data directory is this pool's",
		Long: `Declare that DIR belongs to the pool that its stopped node joins next. The node then serves its artifacts, and
deletes those of builds that the controllers have lost. A directory whose pool.json names another pool stays refused.`,
	})
}

func (app *application) newDeclarationCommand(declare func(directory string) error, command *cobra.Command) *cobra.Command {
	directory := command.Flags().String("data-directory", "", "`DIR` with the member's state")
	markRequired(command, "data-directory")
	command.Args = cobra.NoArgs
	command.RunE = app.wrapRun(func(context.Context, []string) error {
		if err := declare(*directory); err != nil {
			return withExitCode(exitUsage, err)
		}
		return nil
	})
	return command
}

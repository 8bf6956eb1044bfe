package cli

import (
	"context"
	"crypto/sha256"
	"encoding/hex"

	"github.com/spf13/cobra"

	"allstop/internal/base/durablefile"
	"allstop/internal/base/pb"
	"allstop/internal/client"
)

func (app *application) newArtifactCommand() *cobra.Command {
	var outputPath string
	var executable bool
	get := &cobra.Command{
		Use:   "get DIGEST --output FILE",
		Short: "Download a synced artifact",
		Long: `Download the synced artifact with the SHA-256 digest DIGEST, also while its build is stopped and
after it has ended. FILE appears only once the content has been verified. It must be new or a regular file.
The artifact must belong to a build that you may read.`,
		Args: cobra.ExactArgs(1),
		RunE: app.wrapPoolRun(func(ctx context.Context, pool *client.Client, arguments []string) error {
			digest, err := hex.DecodeString(arguments[0])
			if err != nil || len(digest) != sha256.Size {
				return newUsageError("invalid digest %q, expected %d hexadecimal digits", arguments[0], 2*sha256.Size)
			}
			if err := durablefile.CheckReplaceable(outputPath); err != nil {
				return withExitCode(exitUsage, err)
			}
			return withExitCode(exitCluster, pool.DownloadArtifact(ctx, &pb.ArtifactRef{Digest: digest, Executable: executable}, outputPath))
		}),
	}
	get.Flags().StringVarP(&outputPath, "output", "o", "", "`FILE` to write")
	get.Flags().BoolVar(&executable, "executable", false, "make FILE executable")
	markRequired(get, "output")
	return newParentCommand("artifact", "Read artifacts", get)
}

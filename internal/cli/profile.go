package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"allstop/internal/base/durablefile"
	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/internal/net/goprofile"
	"allstop/internal/net/identity"
)

func (app *application) newProfileCommand() *cobra.Command {
	var outputPath string
	request := &pb.MemberProfileRequest{Profile: &pb.ProfileRequest{Kind: "cpu"}}
	command := &cobra.Command{
		Use:   "profile MEMBER --output FILE",
		Short: "Record a profile of a node agent or a controller",
		Long: `Record a profile of the process of MEMBER, a node or a controller. "go tool trace FILE" opens the
kind trace, and "go tool pprof FILE" the others. heap and goroutine show one instant. For administrators.`,
		Example: "  allstop profile build-017 --kind cpu --seconds 10 --output cpu.pprof",
		Args:    cobra.ExactArgs(1),
		RunE: app.wrapPoolRun(func(ctx context.Context, pool *client.Client, arguments []string) error {
			request.Member = arguments[0]
			content, err := pool.ProfileMember(ctx, request)
			if err != nil {
				return err
			}
			if err := durablefile.ReplaceFile(outputPath, content, 0o600); err != nil {
				return withExitCode(exitUsage, err)
			}
			return nil
		}),
	}
	addChoiceFlag(command, "kind", &request.Profile.Kind, "what to record", goprofile.Kinds...)
	addChoiceFlag(command, "role", &request.Role, "the role of MEMBER, if a node and a controller have its name", string(identity.RoleNode), string(identity.RoleController))
	command.Flags().Uint32Var(&request.Profile.Seconds, "seconds", 10, fmt.Sprintf("record cpu, mutex or trace for `N` seconds, at most %d", goprofile.MaxSeconds))
	command.Flags().StringVarP(&outputPath, "output", "o", "", "`FILE` to write")
	markRequired(command, "output")
	return command
}

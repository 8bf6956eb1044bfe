package cli

import (
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"allstop/internal/base/priority"
	"allstop/internal/client"
)

// addSubmissionFlags adds the flags of every command that submits builds. They store their values in
// the environment, where the processes that submit a detached or debugged build find them.
func addSubmissionFlags(command *cobra.Command) {
	var names []string
	command.Flags().Func("share", "share the build with this user or @group `NAME`; repeatable (default $"+client.ShareVariable+")", func(name string) error {
		names = append(names, name)
		return os.Setenv(client.ShareVariable, strings.Join(names, ","))
	})
	usage := "`low|normal`; a low build yields its CPU slots to normal ones (default $" + client.PriorityVariable + ", or normal)"
	command.Flags().Func("priority", usage, func(name string) error {
		if _, err := priority.ParsePriority(name); err != nil {
			return err
		}
		return os.Setenv(client.PriorityVariable, name)
	})
	_ = command.RegisterFlagCompletionFunc("priority", cobra.FixedCompletions([]string{"low", "normal"}, cobra.ShellCompDirectiveNoFileComp))
}

// parseLeadingFlags applies the first of arguments for as long as they are --config, --priority or --share, and returns the others.
func parseLeadingFlags(flags *pflag.FlagSet, arguments []string) (remaining []string, err error) {
	for len(arguments) > 0 {
		name, value, hasValue := strings.Cut(arguments[0], "=")
		if name != "--config" && name != "--priority" && name != "--share" {
			break
		}
		if arguments = arguments[1:]; !hasValue {
			if len(arguments) == 0 {
				return nil, newUsageError("flag needs an argument: %s", name)
			}
			value, arguments = arguments[0], arguments[1:]
		}
		if err := flags.Set(strings.TrimPrefix(name, "--"), value); err != nil {
			return nil, withExitCode(exitUsage, err)
		}
	}
	return arguments, nil
}

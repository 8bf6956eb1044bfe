package cli

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

func markRequired(command *cobra.Command, flagNames ...string) {
	for _, name := range flagNames {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

// parseAssignments parses the KEY=VALUE values of the flag flagName. A later value replaces an earlier one.
func parseAssignments(flagName string, assignments []string) (map[string]string, error) {
	values := map[string]string{}
	for _, assignment := range assignments {
		key, value, found := strings.Cut(assignment, "=")
		if !found || key == "" {
			return nil, newUsageError("invalid --%s %q, expected KEY=VALUE", flagName, assignment)
		}
		values[key] = value
	}
	return values, nil
}

// choiceValue is a flag value that must be one of choices.
type choiceValue struct {
	value   *string
	choices []string
}

func (c choiceValue) String() string { return *c.value }
func (c choiceValue) Type() string   { return strings.Join(c.choices, "|") }

func (c choiceValue) Set(value string) error {
	if !slices.Contains(c.choices, value) {
		return fmt.Errorf("expected one of %s", strings.Join(c.choices, ", "))
	}
	*c.value = value
	return nil
}

// addChoiceFlag adds a flag whose default is the present content of value.
func addChoiceFlag(command *cobra.Command, name string, value *string, usage string, choices ...string) {
	command.Flags().Var(choiceValue{value, choices}, name, usage)
	_ = command.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp))
}

func addFreezerFlag(command *cobra.Command, freezer *string, defaultValue string) {
	*freezer = defaultValue
	addChoiceFlag(command, "freezer", freezer, "how a stop freezes commands; auto prefers cgroup v2", "auto", "cgroup", "signal")
}

func validateAddresses(addresses []string) error {
	for _, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return newUsageError("invalid address %q, expected HOST:PORT", address)
		}
	}
	return nil
}

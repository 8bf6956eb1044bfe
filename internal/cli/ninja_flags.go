package cli

import (
	"strconv"
	"strings"

	"github.com/spf13/pflag"
)

// decimalValue is an integer flag that reads a leading 0 as Ninja does. pflag would take it for an octal prefix.
type decimalValue int

func newDecimalValue(target *int, defaultValue int) *decimalValue {
	*target = defaultValue
	return (*decimalValue)(target)
}

func (v *decimalValue) String() string { return strconv.Itoa(int(*v)) }

func (v *decimalValue) Type() string { return "int" }

func (v *decimalValue) Set(text string) error {
	number, err := strconv.Atoi(text)
	*v = decimalValue(number)
	return err
}

// expandNinjaFlag accepts an unambiguous prefix of one of Ninja's long flags, as getopt_long does.
func expandNinjaFlag(_ *pflag.FlagSet, name string) pflag.NormalizedName {
	var matches []string
	for _, flag := range []string{"help", "quiet", "status", "verbose", "version"} {
		if strings.HasPrefix(flag, name) {
			matches = append(matches, flag)
		}
	}
	if len(matches) == 1 {
		name = matches[0]
	}
	return pflag.NormalizedName(name)
}

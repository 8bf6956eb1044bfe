package remotemake

import (
	"path/filepath"
	"strings"

	"allstop/internal/base/keyvalue"
)

// Invocation is what Allstop needs to know of Make's arguments.
type Invocation struct {
	// Directory is the result of all options -C, or ".".
	Directory string
	// HasJobCount is set if the user has chosen the number of jobs.
	HasJobCount bool
	// Makefiles has the values of the options -f.
	Makefiles []string
}

// ParseInvocation takes Make's arguments, and the values of the variables from which it takes further options.
func ParseInvocation(arguments []string, flagVariables ...string) Invocation {
	invocation := parseOptions(arguments)
	for _, value := range flagVariables {
		words := strings.Fields(value)
		if len(words) > 0 && !strings.HasPrefix(words[0], "-") && !strings.Contains(words[0], "=") {
			words[0] = "-" + words[0]
		}
		invocation.HasJobCount = invocation.HasJobCount || parseOptions(words).HasJobCount
	}
	return invocation
}

// AddFlags returns env with flags among the options of MAKEFLAGS. Unlike an argument, such a -j yields to that of a makefile.
func AddFlags(env []string, flags string) []string {
	var makeFlags string
	for _, entry := range env {
		if value, isMakeFlags := strings.CutPrefix(entry, "MAKEFLAGS="); isMakeFlags {
			makeFlags = value
		}
	}
	options, assignments, hasAssignments := strings.Cut(" "+makeFlags, " -- ")
	if makeFlags = strings.TrimSpace(options + " " + flags); hasAssignments {
		makeFlags += " -- " + assignments
	}
	return keyvalue.SetEntries(env, "MAKEFLAGS="+makeFlags)
}

// parseOptions follows getopt_long, which accepts any unambiguous prefix of a long option.
func parseOptions(arguments []string) Invocation {
	invocation := Invocation{Directory: "."}
	for index := 0; index < len(arguments) && arguments[index] != "--"; index++ {
		var option byte
		var value string
		var hasValue bool
		if long, isLong := strings.CutPrefix(arguments[index], "--"); isLong {
			long, value, hasValue = strings.Cut(long, "=")
			switch {
			case strings.HasPrefix(long, "jo"):
				option = 'j'
			case strings.HasPrefix(long, "di"):
				option = 'C'
			case strings.HasPrefix(long, "f"), strings.HasPrefix(long, "mak"):
				option = 'f'
			}
		} else if letters, isShort := strings.CutPrefix(arguments[index], "-"); isShort {
			// The rest of the word is the value of the first option that can have one.
			if offset := strings.IndexAny(letters, "CEfIoWjlO"); offset >= 0 {
				option, value, hasValue = letters[offset], letters[offset+1:], offset+1 < len(letters)
			}
		}
		if !hasValue && strings.IndexByte("CEfIoW", option) >= 0 && index+1 < len(arguments) {
			index++
			value = arguments[index]
		}
		switch {
		case option == 'j':
			invocation.HasJobCount = true
		case option == 'f':
			invocation.Makefiles = append(invocation.Makefiles, value)
		case option == 'C' && filepath.IsAbs(value):
			invocation.Directory = value
		case option == 'C':
			// Join would remove a .. that follows a link.
			invocation.Directory += "/" + value
		}
	}
	return invocation
}

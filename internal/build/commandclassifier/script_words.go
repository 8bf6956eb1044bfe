package commandclassifier

import (
	"os"
	"os/user"
	"path"
	"slices"
	"strings"
)

const (
	shellOperators = ";&|()<>`"
	// maxDirectoryCount bounds scriptVisitor.directories, and maxChainDepth the components that earlier ones add to each, so that the cost is linear.
	maxDirectoryCount, maxChainDepth = 8, 16
)

// directoryWords precede the working directory of a shell, of cmake -E, or of a program such as tar or env.
var directoryWords = []string{"cd", "pushd", "chdir", "-C", "--directory", "--chdir"}

// VisitScriptWords calls visit with each word that a shell may derive from script and environment. The result is a superset: it includes
// the words of quoted scripts, as after sh -c, expands also what is quoted, and repeats a relative path below the arguments of directoryWords.
// It lacks the output of a command and the matches of a pattern.
func VisitScriptWords(script string, environment []string, visit func(word string)) {
	(&scriptVisitor{environment: environment, visit: visit}).visitScript(script)
}

// VisitCommandWords is VisitScriptWords for the arguments of a program. Each may be a script, or be relative to an earlier one, as after -C.
func VisitCommandWords(arguments, environment []string, visit func(word string)) {
	for _, argument := range arguments {
		VisitScriptWords(argument, environment, visit)
	}
	visitor := &scriptVisitor{environment: environment, visit: visit}
	for _, argument := range arguments {
		visitor.visitWord(argument)
	}
}

type scriptVisitor struct {
	environment []string
	visit       func(word string)
	// directories has the present working directory last, and before it those to which the end of a subshell may have returned.
	directories []string
	// expectsDirectory is set from one of directoryWords until its argument.
	expectsDirectory bool
}

func (v *scriptVisitor) visitScript(script string) {
	for _, word := range SplitResponseFile(script) {
		if !strings.ContainsAny(word, shellOperators+" \t\n") {
			v.visitWord(word)
			continue
		}
		// The quotes are gone, so an operator may belong to the path or to the script.
		parts := strings.FieldsFunc(word, func(character rune) bool { return strings.ContainsRune(shellOperators, character) })
		v.visitExpansion(strings.Trim(word, shellOperators))
		if !strings.ContainsAny(word, " \t\n") {
			for _, part := range parts {
				v.visitWord(part)
			}
			// Without an argument, cd changes to the home directory.
			if v.expectsDirectory && strings.TrimRight(word, ";&|") != word {
				v.visitWord("~")
			}
			continue
		}
		for _, part := range parts {
			v.visitExpansion(part)
		}
		v.visitWord(strings.TrimRight(word, ";&|"))
		v.visitScript(word)
	}
}

// visitExpansion visits word as it is and as a shell expands it, and returns the latter.
func (v *scriptVisitor) visitExpansion(word string) (expanded string) {
	v.visit(word)
	if expanded = expandWord(word, v.environment); expanded != word {
		v.visit(expanded)
	}
	return expanded
}

func (v *scriptVisitor) visitWord(word string) {
	expanded := v.visitExpansion(word)
	if flag, value, hasValue := strings.Cut(word, "="); slices.Contains(directoryWords, flag) {
		if v.expectsDirectory = true; hasValue {
			v.visitWord(value)
		}
		return
	}
	if strings.HasPrefix(expanded, "-") {
		return
	}
	resolved := expanded
	if !path.IsAbs(expanded) {
		for _, directory := range v.directories {
			resolved = directory + "/" + expanded
			v.visit(resolved)
		}
	}
	if v.expectsDirectory {
		v.enterDirectory(resolved, expanded)
		v.expectsDirectory = false
	}
}

// enterDirectory takes the argument name of one of directoryWords, and that name below the present directory.
func (v *scriptVisitor) enterDirectory(resolved, name string) {
	// So long a chain consists of the directories of separate subshells or programs.
	if resolved = path.Clean(resolved); strings.Count(resolved, "/") > strings.Count(name, "/")+maxChainDepth {
		resolved = name
	}
	v.directories = append(slices.DeleteFunc(v.directories, func(directory string) bool { return directory == resolved }), resolved)
	if len(v.directories) > maxDirectoryCount {
		// A script most often returns to its first directory.
		v.directories = slices.Delete(v.directories, 1, 2)
	}
}

// expandWord replaces the tilde and the variables of word, as far as environment has them.
func expandWord(word string, environment []string) string {
	if !strings.ContainsAny(word, "~$") {
		return word
	}
	// The value of an assignment can begin with a tilde too.
	if name, value, isAssignment := strings.Cut(word, "=~"); isAssignment {
		word = name + "=" + expandTilde("~"+value, environment)
	}
	return os.Expand(expandTilde(word, environment), func(reference string) string {
		// The shell sets PWD itself. A reference may have a default value, as in ${name:-value}.
		name, defaultValue, hasDefault := strings.Cut(reference, "-")
		if name = strings.TrimSuffix(name, ":"); name == "PWD" {
			return "."
		} else if value := getVariable(environment, name); value != "" {
			return value
		} else if hasDefault {
			return expandTilde(defaultValue, environment)
		}
		return "$" + name
	})
}

// expandTilde replaces a leading ~ or ~account of word by that home directory, if it is known.
func expandTilde(word string, environment []string) string {
	prefix, _, _ := strings.Cut(word, "/")
	if accountName, hasTilde := strings.CutPrefix(prefix, "~"); !hasTilde {
		return word
	} else if home := getVariable(environment, "HOME"); accountName == "" && home != "" {
		return home + word[len(prefix):]
	} else if account, err := user.Lookup(accountName); err == nil {
		return account.HomeDir + word[len(prefix):]
	}
	return word
}

// getVariable returns the last value of name in environment, or "".
func getVariable(environment []string, name string) string {
	for _, entry := range slices.Backward(environment) {
		if key, value, _ := strings.Cut(entry, "="); key == name {
			return value
		}
	}
	return ""
}

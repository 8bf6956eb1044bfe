package remotesuite

import (
	"os"
	"path"
	"slices"
	"strings"
)

// minEmbeddedSize is the length from which a masked value is sought in other values. Shorter ones, such as main, occur there by chance.
const minEmbeddedSize = 8

// maskedValues maps the name of each masked variable to the user's value.
type maskedValues map[string]string

// findEmbedded returns the masked variable whose value the variable name has inside value, or "". It accepts an existing path such as PWD,
// which names the project or a version, and which a node needs in order to find any file.
func (m maskedValues) findEmbedded(name, value string) (maskedName string) {
	for otherName, secret := range m {
		// Make escapes the assignments in MAKEFLAGS.
		isAssigned := name == "MAKEFLAGS" && slices.ContainsFunc([]string{"=", ":=", "::=", "+=", "?="}, func(operator string) bool {
			return strings.Contains(" "+value, " "+otherName+operator)
		})
		isContained := strings.Contains(value, secret) && (name == otherName || len(secret) >= minEmbeddedSize && strings.Contains(removeExistingPaths(value), secret) && !isInSearchPath(name, value, secret))
		if isAssigned || isContained {
			maskedName = max(maskedName, otherName)
		}
	}
	return maskedName
}

// isInSearchPath reports whether the variable name is PATH, and has secret only in absolute directories, as the name of an environment or a version.
func isInSearchPath(name, value, secret string) bool {
	return name == "PATH" && !slices.ContainsFunc(strings.Split(value, string(os.PathListSeparator)), func(element string) bool {
		return !path.IsAbs(element) && strings.Contains(element, secret)
	})
}

// removeExistingPaths returns the list value without the longest start of each element that is the absolute path of an existing file.
func removeExistingPaths(value string) string {
	elements := strings.Split(value, string(os.PathListSeparator))
	for index, element := range elements {
		for end := len(element); path.IsAbs(element) && end > 0; end = strings.LastIndex(element[:end], "/") {
			if _, err := os.Lstat(element[:end]); err == nil {
				elements[index] = element[end:]
				break
			}
		}
	}
	return strings.Join(elements, string(os.PathListSeparator))
}

// maskEntries returns entries, as NAME=value, with maskedValue in those that contain a masked value, and the names of these.
func (m maskedValues) maskEntries(entries []string, isExempt func(name, value string) bool) (masked, names []string) {
	for _, entry := range entries {
		if name, value, _ := strings.Cut(entry, "="); !isExempt(name, value) && m.findEmbedded(name, value) != "" {
			entry, names = name+"="+maskedValue, append(names, name)
		}
		masked = append(masked, entry)
	}
	return masked, names
}

// maskTestEntries is maskEntries for the variables that the build system sets for a test.
func (m maskedValues) maskTestEntries(entries []string) (masked, names []string) {
	return m.maskEntries(entries, func(string, string) bool { return false })
}

// maskEmbeddedValues completes an environment whose maskedNames have the values in userEnvironment.
func (e *nodeEnvironment) maskEmbeddedValues(userEnvironment []string, addedVariables map[string]string) {
	e.maskedValues = maskedValues{}
	for _, entry := range userEnvironment {
		if name, value, _ := strings.Cut(entry, "="); slices.Contains(e.maskedNames, name) {
			e.maskedValues[name] = value
		}
	}
	isExempt := func(name, value string) bool {
		_, isAdded := addedVariables[name]
		return isAdded || value == maskedValue || !canHoldSecret(value)
	}
	var privateNames, toolNames []string
	e.private, privateNames = e.maskedValues.maskEntries(e.private, isExempt)
	e.tools, toolNames = e.maskedValues.maskEntries(e.tools, func(name, value string) bool {
		// A desktop copies the locale and the terminal's name into variables of its own.
		return isExempt(name, value) || name == "TERM" || strings.HasPrefix(name, "LANG") || strings.HasPrefix(name, "LC_") || name == "USER" || name == "LOGNAME"
	})
	if e.maskedNames = slices.Concat(e.maskedNames, privateNames, toolNames); len(toolNames) > 0 {
		// No test names a variable that only its runtime reads.
		e.localReason = describeEmbeddedValue(toolNames[0])
	}
}

func describeEmbeddedValue(name string) string {
	return name + " contains the value of a masked variable, which only --env sends to nodes"
}

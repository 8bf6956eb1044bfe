package reapi

import (
	"regexp"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"golang.org/x/text/encoding/charmap"
)

// latin1VersionPattern matches the versions of Bazel that are known to take each code point of an undeclared name for one byte.
var latin1VersionPattern = regexp.MustCompile(`^[0-7]\.`)

// nameEncoder converts an entry's name in an output directory, or the target of an output link, to the form that a client expects.
type nameEncoder func(name string) string

// newNameEncoder returns the identity, as the API requires, unless tool would write other bytes than the action has.
func newNameEncoder(tool *repb.ToolDetails) nameEncoder {
	if tool.GetToolName() != "bazel" || !latin1VersionPattern.MatchString(tool.GetToolVersion()) {
		return func(name string) string { return name }
	}
	return func(name string) string {
		converted, _ := charmap.ISO8859_1.NewDecoder().String(name) // Each byte has a code point.
		return converted
	}
}

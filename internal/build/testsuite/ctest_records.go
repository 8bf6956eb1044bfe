package testsuite

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// recordedArgumentPattern matches an argument that testRecordingScript has written.
var recordedArgumentPattern = regexp.MustCompile(`(?s) \[=========\[\n(.*?)\]=========\]`)

// ctestRecords has what the listing of ctest lacks or corrupts, by the name of a test.
type ctestRecords struct {
	definitionCounts map[string]int
	// hasInvalidText is set for a test whose command or properties are not UTF-8, and directories has such a WORKING_DIRECTORY.
	hasInvalidText map[string]bool
	directories    map[string]string
	// invalidNames are the names that are not UTF-8. The listing has other names for those tests.
	invalidNames []string
}

// readRecords must follow a listing.
func (d *ctestDirectory) readRecords() (*ctestRecords, error) {
	content, err := os.ReadFile(d.getRecordPath("tests.cmake"))
	if err != nil {
		return nil, err
	}
	records := &ctestRecords{map[string]int{}, map[string]bool{}, map[string]string{}, nil}
	for call := range strings.SplitAfterSeq(string(content), "]=========])\n") {
		isDefinition := strings.HasPrefix(call, "add_test(")
		if match := recordedArgumentPattern.FindStringSubmatch(call); isDefinition && match != nil {
			records.definitionCounts[match[1]]++
		}
		if !utf8.ValidString(call) {
			records.addInvalidCall(call, isDefinition)
		}
	}
	return records, nil
}

// addInvalidCall takes a call of add_test if isDefinition is set, and otherwise one of set_tests_properties.
func (r *ctestRecords) addInvalidCall(call string, isDefinition bool) {
	var arguments []string
	for _, match := range recordedArgumentPattern.FindAllStringSubmatch(call, -1) {
		arguments = append(arguments, match[1])
	}
	for index, name := range arguments {
		if name == "PROPERTIES" || isDefinition && index > 0 {
			break
		}
		if isDefinition && !utf8.ValidString(name) {
			r.invalidNames = append(r.invalidNames, name)
		}
		r.hasInvalidText[name] = true
		if valueIndex := slices.Index(arguments, "WORKING_DIRECTORY") + 1; !isDefinition && valueIndex > 0 && valueIndex < len(arguments) && !utf8.ValidString(arguments[valueIndex]) {
			r.directories[name] = arguments[valueIndex]
		}
	}
}

// checkListedName fails if the listedCount tests that the listing calls name include one whose real name is not UTF-8.
func (r *ctestRecords) checkListedName(name string, listedCount int) error {
	if len(r.invalidNames) > 0 && listedCount > r.definitionCounts[name] {
		return fmt.Errorf("ctest cannot list a selected test, because a name such as %q is not UTF-8", r.invalidNames[0])
	}
	return nil
}

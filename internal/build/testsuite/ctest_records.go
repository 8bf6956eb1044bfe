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
}

// readRecords must follow a listing. It fails if the name of a test is not UTF-8.
func (d *ctestDirectory) readRecords() (*ctestRecords, error) {
	content, err := os.ReadFile(d.getRecordPath("tests.cmake"))
	if err != nil {
		return nil, err
	}
	records := &ctestRecords{map[string]int{}, map[string]bool{}, map[string]string{}}
	for call := range strings.SplitAfterSeq(string(content), "]=========])\n") {
		isDefinition := strings.HasPrefix(call, "add_test(")
		if match := recordedArgumentPattern.FindStringSubmatch(call); isDefinition && match != nil {
			records.definitionCounts[match[1]]++
		}
		if !utf8.ValidString(call) {
			if err := records.addInvalidCall(call, isDefinition); err != nil {
				return nil, err
			}
		}
	}
	return records, nil
}

// addInvalidCall takes a call of add_test if isDefinition is set, and otherwise one of set_tests_properties.
func (r *ctestRecords) addInvalidCall(call string, isDefinition bool) error {
	var arguments []string
	for _, match := range recordedArgumentPattern.FindAllStringSubmatch(call, -1) {
		arguments = append(arguments, match[1])
	}
	for index, name := range arguments {
		if name == "PROPERTIES" || isDefinition && index > 0 {
			break
		}
		if !utf8.ValidString(name) {
			return fmt.Errorf("the name of the test %q is not UTF-8, so ctest cannot list it", name)
		}
		r.hasInvalidText[name] = true
		if valueIndex := slices.Index(arguments, "WORKING_DIRECTORY") + 1; !isDefinition && valueIndex > 0 && valueIndex < len(arguments) && !utf8.ValidString(arguments[valueIndex]) {
			r.directories[name] = arguments[valueIndex]
		}
	}
	return nil
}

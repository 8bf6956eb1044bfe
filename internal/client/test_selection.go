package client

import (
	"fmt"
	"reflect"
	"strconv"
	"strings"
)

// TestSelection says which tests of a build directory run, and how often. The JSON names are arguments of the DAP request launch.
type TestSelection struct {
	// Pattern and ExcludedPattern are regular expressions for the names; empty for no restriction.
	Pattern         string `json:"tests"`
	ExcludedPattern string `json:"excludeTests"`
	// Labels and ExcludedLabels are regular expressions for the property LABELS of CTest.
	Labels         []string `json:"testLabels"`
	ExcludedLabels []string `json:"excludeTestLabels"`
	// Suites and ExcludedSuites name suites of Meson.
	Suites         []string `json:"suites"`
	ExcludedSuites []string `json:"excludeSuites"`
	// RerunsFailed selects the tests that have failed most recently, whatever the fields above say.
	RerunsFailed bool `json:"rerunFailed"`
	// JobCount, unless 0, bounds the CPU slots of the tests that run at one time.
	JobCount uint        `json:"jobs"`
	Repeat   RepeatCount `json:"repeat"`
}

// IsZero reports whether no field is set.
func (s TestSelection) IsZero() bool { return reflect.ValueOf(s).IsZero() }

// RepeatCount is the number of runs of each test unless one does not pass, or 0 if tests are not repeated. Its text is until-fail:N.
type RepeatCount int

const repeatPrefix = "until-fail:"

// MarshalText implements encoding.TextMarshaler.
func (c RepeatCount) MarshalText() ([]byte, error) {
	if c == 0 {
		return nil, nil
	}
	return fmt.Append(nil, repeatPrefix, int(c)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *RepeatCount) UnmarshalText(text []byte) error {
	digits, hasPrefix := strings.CutPrefix(string(text), repeatPrefix)
	count, err := strconv.ParseInt(digits, 10, 32)
	if len(text) > 0 && (!hasPrefix || err != nil || count < 1) {
		return fmt.Errorf("repeat is %.60q, expected %sN with N from 1 to 2147483647", text, repeatPrefix)
	}
	*c = RepeatCount(count)
	return nil
}

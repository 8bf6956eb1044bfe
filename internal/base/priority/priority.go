// Package priority names the two priorities of builds, for flags, listings and metrics.
package priority

import "fmt"

// FormatPriority returns "low" or "normal".
func FormatPriority(isLow bool) string {
	if isLow {
		return "low"
	}
	return "normal"
}

// ParsePriority is the inverse of FormatPriority.
func ParsePriority(name string) (isLow bool, err error) {
	if isLow = name == FormatPriority(true); name != FormatPriority(isLow) {
		return false, fmt.Errorf("the priority is %q, expected low or normal", name)
	}
	return isLow, nil
}

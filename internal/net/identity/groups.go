package identity

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// GroupPrefix marks a group in a list of user names, none of which can start with it.
const GroupPrefix = "@"

// MaxGroupCount bounds the groups in one certificate.
const MaxGroupCount = 32

// groupHost is the host of the URIs allstop://group/NAME in a certificate.
const groupHost = "group"

// GroupSet holds sorted group names, separated by commas, so that an Identity is comparable.
type GroupSet string

// NewGroupSet validates names, each of which may start with GroupPrefix.
func NewGroupSet(names []string) (GroupSet, error) {
	var groups []string
	for _, name := range names {
		name = strings.TrimPrefix(name, GroupPrefix)
		if err := ValidateSubject(RoleUser, name); err != nil {
			return "", fmt.Errorf("group %w", err)
		}
		groups = append(groups, name)
	}
	slices.Sort(groups)
	if groups = slices.Compact(groups); len(groups) > MaxGroupCount {
		return "", fmt.Errorf("there are %d groups, and the limit is %d", len(groups), MaxGroupCount)
	}
	return GroupSet(strings.Join(groups, ",")), nil
}

// ListNames returns the names without GroupPrefix. The result is not nil.
func (s GroupSet) ListNames() []string {
	return strings.FieldsFunc(string(s), func(character rune) bool { return character == ',' })
}

func (s GroupSet) listURIs() (uris []*url.URL) {
	for _, name := range s.ListNames() {
		uris = append(uris, &url.URL{Scheme: "allstop", Host: groupHost, Path: "/" + name})
	}
	return uris
}

func parseGroups(uris []*url.URL) GroupSet {
	var names []string
	for _, uri := range uris {
		if uri.Scheme == "allstop" && uri.Host == groupHost {
			names = append(names, strings.TrimPrefix(uri.Path, "/"))
		}
	}
	return GroupSet(strings.Join(names, ","))
}

// ListShareNames returns the names under which a build can be shared with i: its own, and those of its groups with GroupPrefix.
func (i Identity) ListShareNames() []string {
	names := []string{i.Name}
	for _, group := range i.Groups.ListNames() {
		names = append(names, GroupPrefix+group)
	}
	return names
}

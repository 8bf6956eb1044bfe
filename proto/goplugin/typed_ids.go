package main

import (
	"cmp"
	"fmt"
	"go/format"
	"regexp"
	"strings"

	"google.golang.org/protobuf/types/pluginpb"
)

// idTypes maps the Go name of a uint64 or string field to its type. A key of the form Message.Field takes precedence.
var idTypes = map[string]string{
	"Build": "ids.Build", "Builds": "ids.Build", "LastBuild": "ids.Build", "BuildRecord.Id": "ids.Build",
	"UnendedBuilds": "ids.Build", "RetainedBuilds": "ids.Build", "ExpiredBuilds": "ids.Build", "LastCommonBuild": "ids.Build",
	"Term": "ids.Term", "PreviousTerm": "ids.Term",
	"Epoch": "ids.Epoch", "EpochLimit": "ids.Epoch", "ResumedEpoch": "ids.Epoch", "EndedEpoch": "ids.Epoch", "DebugEvent.Running": "ids.Epoch",
	"Node": "ids.Node", "NodeName": "ids.Node", "AvoidedNodes": "ids.Node", "RemovedNodes": "ids.Node", "UnlistedNodes": "ids.Node", "SlowestNode": "ids.Node",
	"Peer.Name": "ids.Node", "SnapshotNode.Name": "ids.Node", "NodeSessionList.Nodes": "ids.Node",
	"Holder": "ids.Node", "Reader": "ids.Node", "Redirect": "ids.Node", "ArtifactReferral.Parent": "ids.Node",
}

// messagePattern matches the message that a struct type, a oneof wrapper or a method belongs to.
var messagePattern = regexp.MustCompile(`(?m)^(?:type |func \(\w \*)([[:alnum:]]+)`)

// rewriteRules match the generated code that depends on a field's type. Each pattern captures the field's name, and
// each template has a %s for its type. Code that no rule covers fails to compile.
var rewriteRules = []struct {
	pattern  *regexp.Regexp
	template string
}{
	{regexp.MustCompile(`(?m)^(\t(?P<field>\w+) +(?:\[\])?)(?:uint64|string)`), "${1}%s"},
	{regexp.MustCompile(`(Get(?P<field>\w+)\(\) (?:\[\])?)(?:uint64|string)`), "${1}%s"},
	{regexp.MustCompile(`(m\.(?P<field>\w+) (?:\|?= |= make\(\[\]))(?:uint64|string)`), "${1}%s"},
	{regexp.MustCompile(`(rhs := m\.(?P<field>\w+); rhs != nil \{\s+tmpContainer := make\(\[\])(?:uint64|string)`), "${1}%s"},
	{regexp.MustCompile(`(append\(m\.(?P<field>\w+), )v\)`), "${1}%s(v))"},
	{regexp.MustCompile(`(append\(m\.(?P<field>\w+), )string`), "${1}%s"},
	{regexp.MustCompile(`(break[\s}]+m\.\w+ = &\w+\{(?P<field>\w+): )v\}`), "${1}%s(v)}"},
}

func rewriteDeclaration(declaration string) string {
	message := messagePattern.FindStringSubmatch(declaration)
	if message == nil {
		return declaration
	}
	for _, rule := range rewriteRules {
		declaration = rule.pattern.ReplaceAllStringFunc(declaration, func(match string) string {
			field := rule.pattern.ReplaceAllString(match, "${field}")
			if idType := cmp.Or(idTypes[message[1]+"."+field], idTypes[field]); idType != "" {
				return rule.pattern.ReplaceAllString(match, fmt.Sprintf(rule.template, idType))
			}
			return match
		})
	}
	return declaration
}

// applyIDTypes changes the generated fields that hold builds, terms, epochs and node names to the types of package ids.
func applyIDTypes(file *pluginpb.CodeGeneratorResponse_File) error {
	var rewritten strings.Builder
	for declaration := range strings.SplitAfterSeq(file.GetContent(), "\n}\n") {
		rewritten.WriteString(rewriteDeclaration(declaration))
	}
	// The terms in consensus.proto are Raft's, and keep the type that its library uses.
	if rewritten.String() == file.GetContent() || strings.Contains(file.GetName(), "/consensus") {
		return nil
	}
	source, err := format.Source([]byte(strings.Replace(rewritten.String(), "import (\n", "import (\nids \"allstop/internal/base/ids\"\n", 1)))
	file.Content = new(string(source))
	return err
}

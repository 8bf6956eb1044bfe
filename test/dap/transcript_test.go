package dap_test

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/google/go-dap"
	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/test/harness"
)

// message is a response or an event, with the body fields that ordering rules refer to.
type message struct {
	Seq        int
	Type       string
	Event      string
	Command    string
	RequestSeq int `json:"request_seq"`
	Success    bool
	Body       struct {
		Category, Output, Reason               string
		ThreadID                               int
		Epoch                                  ids.Epoch
		AllThreadsStopped, AllThreadsContinued *bool
	}
	content []byte
}

func readTranscript(t *testing.T, path string) []message {
	transcript, err := os.ReadFile(path)
	require.NoError(t, err)
	var messages []message
	for reader := bufio.NewReader(bytes.NewReader(transcript)); ; {
		if _, err := reader.Peek(1); err != nil {
			return messages
		}
		content, err := dap.ReadBaseMessage(reader)
		require.NoError(t, err)
		decoded := harness.DecodeJSON[message](t, content)
		decoded.content = content
		messages = append(messages, decoded)
	}
}

// loadSchemas compiles the definitions of the specification, of which go-dap includes a copy.
var loadSchemas = sync.OnceValues(func() (map[string]*jsonschema.Schema, error) {
	directory, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/google/go-dap").Output()
	if err != nil {
		return nil, err
	}
	path := filepath.Join(strings.TrimSpace(string(directory)), "cmd", "gentypes", "debugProtocol.json")
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var specification struct{ Definitions map[string]json.RawMessage }
	if err := json.Unmarshal(content, &specification); err != nil {
		return nil, err
	}
	compiler, schemas := jsonschema.NewCompiler(), map[string]*jsonschema.Schema{}
	for name := range specification.Definitions {
		if schemas[strings.ToLower(name)], err = compiler.Compile(path + "#/definitions/" + name); err != nil {
			return nil, err
		}
	}
	return schemas, nil
})

func checkSchema(t *testing.T, message message) {
	schemas, err := loadSchemas()
	require.NoError(t, err)
	name := strings.ToLower(cmp.Or(message.Event, message.Command))
	if message.Type == "response" && !message.Success {
		name = "error"
	}
	if strings.HasPrefix(name, "allstop/") {
		name = ""
	}
	value, err := jsonschema.UnmarshalJSON(bytes.NewReader(message.content))
	require.NoError(t, err)
	require.NoError(t, schemas[name+message.Type].Validate(value), "%s", message.content)
}

// checkTranscript checks the rules that hold for every session.
func checkTranscript(t *testing.T, messages []message) {
	isAnswered := map[int]bool{}
	var isStopped, isTerminated bool
	var epoch ids.Epoch
	for index, message := range messages {
		checkSchema(t, message)
		require.Equal(t, index+1, message.Seq)
		if message.Type == "response" {
			require.False(t, isAnswered[message.RequestSeq], "a second response: %s", message.content)
			isAnswered[message.RequestSeq] = true
			if message.Success && slices.Contains([]string{"continue", "next", "stepIn", "stepOut", "restartFrame"}, message.Command) {
				require.Equal(t, "continued", messages[index+1].Event, "the response must precede the events that it causes: %s", message.content)
			}
			continue
		}
		require.False(t, isTerminated, "an event after terminated: %s", message.content)
		switch message.Event {
		case "stopped":
			require.Positive(t, message.Body.ThreadID)
			require.NotNil(t, message.Body.AllThreadsStopped)
			require.GreaterOrEqual(t, message.Body.Epoch, epoch)
			require.True(t, !isStopped || message.Body.Epoch == epoch, "a new epoch without continued: %s", message.content)
			isStopped, epoch = true, message.Body.Epoch
		case "continued":
			require.Positive(t, message.Body.ThreadID)
			require.NotNil(t, message.Body.AllThreadsContinued)
			isStopped = isStopped && !*message.Body.AllThreadsContinued
		case "output":
			require.False(t, isStopped && message.Body.Category == "stdout", "a log line during a stop: %s", message.content)
		case "terminated":
			isTerminated = true
		}
	}
}

// listEvents returns the events with one of names, in order.
func listEvents(messages []message, names ...string) []message {
	return slices.DeleteFunc(slices.Clone(messages), func(message message) bool { return !slices.Contains(names, message.Event) })
}

func joinOutput(messages []message, category string) string {
	var text strings.Builder
	for _, event := range listEvents(messages, "output") {
		if event.Body.Category == category {
			text.WriteString(event.Body.Output)
		}
	}
	return text.String()
}

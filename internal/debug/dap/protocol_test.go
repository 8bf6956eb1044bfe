package dap

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"strings"
	"testing"

	godap "github.com/google/go-dap"
	"github.com/stretchr/testify/require"

	"allstop/internal/base/limits"
)

// testMessage is a response or an event.
type testMessage struct {
	Seq        int
	Type       string
	RequestSeq int `json:"request_seq"`
	Success    bool
	Message    string
	Event      string
	Body       json.RawMessage
}

func frameContent(content string) string {
	return fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(content), content)
}

func frameRequest(seq int, command, arguments string) string {
	return frameContent(fmt.Sprintf(`{"seq": %d, "type": "request", "command": %q, "arguments": %s}`, seq, command, arguments))
}

// testConnection is an adapter without a build, behind unbuffered pipes.
type testConnection struct {
	t      *testing.T
	input  io.Writer
	output *bufio.Reader
}

func startAdapter(t *testing.T) *testConnection {
	requests, input := io.Pipe()
	output, responses := io.Pipe()
	served := make(chan error)
	go func() { served <- ServeClient(context.Background(), requests, responses, Options{}) }()
	t.Cleanup(func() {
		input.Close()
		output.Close()
		require.NoError(t, <-served)
	})
	return &testConnection{t: t, input: input, output: bufio.NewReader(output)}
}

func (c *testConnection) readMessage() testMessage {
	c.t.Helper()
	content, err := godap.ReadBaseMessage(c.output)
	require.NoError(c.t, err)
	var message testMessage
	require.NoError(c.t, json.Unmarshal(content, &message))
	return message
}

func (c *testConnection) readResponse() testMessage {
	c.t.Helper()
	for {
		if message := c.readMessage(); message.Type == "response" {
			return message
		}
	}
}

func (c *testConnection) exchangeText(text string) testMessage {
	c.t.Helper()
	_, err := io.WriteString(c.input, text)
	require.NoError(c.t, err)
	return c.readResponse()
}

func TestInvalidRequestsFailAlone(t *testing.T) {
	connection := startAdapter(t)
	require.Contains(t, connection.exchangeText(frameRequest(1, "threads", "null")).Message, "before initialize")
	require.True(t, connection.exchangeText(frameRequest(2, "initialize", "null")).Success)
	for _, testCase := range []struct {
		text            string
		expectedSeq     int
		expectedMessage string
	}{
		{frameRequest(3, "initialize", "{}"), 3, "already received"},
		{frameRequest(3, "readMemory", "{}"), 3, `unsupported request "readMemory"`},
		{frameRequest(3, "continue", "{}"), 3, "send launch or attach first"},
		{frameRequest(3, "pause", "{}"), 3, "send launch or attach first"},
		{frameRequest(3, "stackTrace", `{"threadId": "one"}`), 3, "argument threadId of stackTrace is a JSON string"},
		{frameRequest(3, "variables", `{"start": -1}`), 3, "argument start"},
		{frameRequest(3, "scopes", "[]"), 3, "invalid arguments of scopes"},
		{frameRequest(3, "launch", "{}"), 3, "needs the argument program"},
		{frameRequest(3, "launch", `{"program": "absent.star"}`), 3, "absent.star"},
		{frameRequest(3, "attach", `{"build": "b-1"}`), 3, "ALLSTOP_CONFIG"},
		{frameRequest(3, "attach", `{"build": "latest"}`), 3, "invalid build id"},
		{frameRequest(3, "setBreakpoints", "{}"), 3, "needs a source"},
		{frameRequest(3, "evaluate", `{"expression": ":frames"}`), 3, ":help"},
		{frameRequest(3, "evaluate", `{"expression": ":restart 2", "context": "watch"}`), 3, "only in the debug console"},
		{frameRequest(3, "evaluate", `"`+strings.Repeat("x", limits.DebugRequestSize)+`"`), 3, "exceeds the limit of 4194304 bytes"},
		{frameContent(`{"seq": 3, "type": "request", "command": `), 3, "malformed message"},
		{frameContent(`{"seq": 3, "type": "event"}`), 3, `expected "request"`},
		{frameContent(strings.Repeat("[", 100_000)), 0, "malformed message"},
		{"Content-Length: -5\r\n\r\n", 0, "no valid Content-Length"},
		{"Content-Type: json\r\n\r\n{}", 0, "no valid Content-Length"},
	} {
		response := connection.exchangeText(testCase.text)
		require.False(t, response.Success)
		require.Contains(t, response.Message, testCase.expectedMessage)
		require.Equal(t, testCase.expectedSeq, response.RequestSeq, testCase.expectedMessage)

		response = connection.exchangeText(frameRequest(4, "threads", "null"))
		require.JSONEq(t, `{"threads": []}`, string(response.Body), "after %q", testCase.expectedMessage)
	}
}

func TestClientMayConfigureBeforeLaunch(t *testing.T) {
	connection := startAdapter(t)
	connection.exchangeText(frameRequest(1, "initialize", `{"linesStartAt1": false}`))
	require.Equal(t, "initialized", connection.readMessage().Event)
	getBreakpoints := func(lines string) []godap.Breakpoint {
		var body godap.SetBreakpointsResponseBody
		response := connection.exchangeText(frameRequest(2, "setBreakpoints", `{"source": {"path": "/a/build.star"}, "lines": `+lines+`}`))
		require.NoError(t, json.Unmarshal(response.Body, &body))
		return body.Breakpoints
	}
	const reason = "pending until the build is launched or attached"
	require.Equal(t, []godap.Breakpoint{{Id: 1, Line: 4, Message: reason}}, getBreakpoints("[4]"))
	require.Equal(t, []godap.Breakpoint{{Id: 2, Line: 2, Message: reason}, {Id: 1, Line: 4, Message: reason}, {Id: 3, Line: 4, Message: reason}}, getBreakpoints("[2, 4, 4]"))
	require.Equal(t, []godap.Breakpoint{}, getBreakpoints("[]"))
	require.True(t, connection.exchangeText(frameRequest(3, "configurationDone", "null")).Success)
}

func TestClientMayWriteAllRequestsBeforeReading(t *testing.T) {
	const requestCount = 4000
	connection := startAdapter(t)
	connection.exchangeText(frameRequest(1, "initialize", "{}"))
	for index := range requestCount {
		_, err := io.WriteString(connection.input, frameRequest(index+2, "threads", "{}"))
		require.NoError(t, err)
	}
	for index := range requestCount {
		require.Equal(t, index+2, connection.readResponse().RequestSeq)
	}
	require.True(t, connection.exchangeText(frameRequest(requestCount+2, "disconnect", "null")).Success)
}

func TestHandleTableRefusesExpiredIDs(t *testing.T) {
	var table handleTable[string]
	id := table.getID("a")
	require.Equal(t, id, table.getID("a"))
	table.expireHandles()
	require.NotEqual(t, id, table.getID("a"))
	_, found := table.getKey(id)
	require.False(t, found)

	table.expiredCount = math.MaxInt32 - 1
	table.expireHandles()
	require.Equal(t, 1, table.getID("b"))
}

func FuzzRequestReader(f *testing.F) {
	f.Add([]byte(frameRequest(1, "initialize", "{}") + "junk\r\n\r\n" + frameContent("{")))
	f.Add([]byte("content-length: 99999999999\r\n\r\n{}"))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := newRequestReader(bytes.NewReader(input))
		for range len(input) + 1 {
			if request, err := reader.readRequest(func(error) {}); request == nil {
				require.Error(t, err)
				return
			}
		}
		t.Fatal("the reader returned more requests than the input has bytes")
	})
}

// The pipes are unbuffered, so each Read of the output returns at most one write of the adapter.
func TestPipelinedResponsesShareAWriteAndDoNotWaitForAPartialRequest(t *testing.T) {
	last := frameRequest(4, "threads", "{}")
	for cut := range len(last) {
		connection := startAdapter(t)
		_, err := io.WriteString(connection.input, frameRequest(1, "threads", "{}")+frameRequest(2, "threads", "{}")+frameRequest(3, "threads", "{}")+last[:cut])
		require.NoError(t, err)
		output := make([]byte, responseBatchSize)
		size, err := connection.output.Read(output)
		require.NoError(t, err)
		require.Equal(t, 3, bytes.Count(output[:size], []byte(`"request_seq"`)), "the last request has %d bytes", cut)
	}
}

// Package dapclient is a small Debug Adapter Protocol client for tests and benchmarks. It drives a
// real adapter process over standard input and output, and shares no code with the adapter.
package dapclient

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/textproto"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// Object is the arguments of a request.
type Object = map[string]any

// Message is a response or an event.
type Message struct {
	Type       string          `json:"type"`
	Event      string          `json:"event"`
	Command    string          `json:"command"`
	RequestSeq int             `json:"request_seq"`
	Success    bool            `json:"success"`
	Message    string          `json:"message"`
	Body       json.RawMessage `json:"body"`
	// Time is when the client had read the message.
	Time time.Time `json:"-"`
}

// ErrClosed means that the adapter's output has ended.
var ErrClosed = errors.New("the adapter closed its output")

// Client is safe for concurrent use.
type Client struct {
	process *exec.Cmd
	input   io.WriteCloser
	closed  chan struct{}

	writeMutex sync.Mutex
	writer     *bufio.Writer
	// readMutex is held while reading is suspended.
	readMutex sync.Mutex
	// takeContent, unless nil, gets each message first, and returns true if it has taken it.
	takeContent atomic.Pointer[func(content []byte) bool]

	mu           sync.Mutex
	lastSequence int
	responses    map[int]func(*Message)
	// events holds the events that WaitForEvent has not returned.
	events  []*Message
	changed chan struct{}
}

// StartClient runs the adapter process, which must not have been started.
func StartClient(process *exec.Cmd) (*Client, error) {
	input, err := process.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := process.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if process.Stderr == nil {
		process.Stderr = os.Stderr
	}
	if err := process.Start(); err != nil {
		return nil, err
	}
	c := &Client{process: process, input: input, writer: bufio.NewWriter(input), closed: make(chan struct{}), responses: map[int]func(*Message){}, changed: make(chan struct{})}
	go c.readMessages(bufio.NewReaderSize(output, 1<<16))
	return c, nil
}

// GetProcess returns the adapter's process.
func (c *Client) GetProcess() *os.Process { return c.process.Process }

// Close ends the adapter's input and waits for it to exit, killing it after a timeout.
func (c *Client) Close() {
	_ = c.input.Close()
	defer time.AfterFunc(20*time.Second, func() { _ = c.process.Process.Kill() }).Stop()
	<-c.closed
	_ = c.process.Wait()
}

func (c *Client) readMessages(reader *bufio.Reader) {
	defer close(c.closed)
	for {
		content, err := readContent(reader)
		if take := c.takeContent.Load(); err == nil && take != nil && (*take)(content) {
			continue
		}
		message := &Message{Time: time.Now()}
		if err != nil || json.Unmarshal(content, message) != nil {
			return
		}
		c.readMutex.Lock()
		c.mu.Lock()
		c.readMutex.Unlock()
		if message.Type == "event" {
			c.events = append(c.events, message)
			close(c.changed)
			c.changed = make(chan struct{})
		}
		handle := c.responses[message.RequestSeq]
		delete(c.responses, message.RequestSeq)
		c.mu.Unlock()
		if handle != nil {
			handle(message)
		}
	}
}

// readContent reads one message. Unlike go-dap's reader it has no size limit, which a snapshot can exceed.
func readContent(reader *bufio.Reader) ([]byte, error) {
	header, err := textproto.NewReader(reader).ReadMIMEHeader()
	if err != nil {
		return nil, err
	}
	size, err := strconv.Atoi(header.Get("Content-Length"))
	if err != nil {
		return nil, err
	}
	content := make([]byte, size)
	_, err = io.ReadFull(reader, content)
	return content, err
}

// Pending is a request whose response has not been read.
type Pending struct {
	client   *Client
	response chan *Message
}

// SendRequest writes a request without waiting for its response.
func (c *Client) SendRequest(command string, arguments any) Pending {
	return c.SendPipelined(command, []any{arguments})[0]
}

// SendPipelined writes one request for each of argumentsList, in few system calls, without waiting for a response.
func (c *Client) SendPipelined(command string, argumentsList []any) []Pending {
	requests := make([]Pending, len(argumentsList))
	for index, arguments := range argumentsList {
		requests[index] = Pending{client: c, response: make(chan *Message, 1)}
		c.writeRequest(command, arguments, index == len(requests)-1, func(response *Message) { requests[index].response <- response })
	}
	return requests
}

// SendSequentially sends each request once the previous one is answered, from the goroutine that
// reads the answers, so that it costs what it does in a client with blocking I/O.
func (c *Client) SendSequentially(command string, argumentsList []any) []Pending {
	requests := make([]Pending, len(argumentsList))
	for index := range requests {
		requests[index] = Pending{client: c, response: make(chan *Message, 1)}
	}
	var sendFrom func(index int)
	sendFrom = func(index int) {
		if index < len(requests) {
			c.writeRequest(command, argumentsList[index], true, func(response *Message) {
				requests[index].response <- response
				sendFrom(index + 1)
			})
		}
	}
	sendFrom(0)
	return requests
}

type request struct {
	Seq       int    `json:"seq"`
	Type      string `json:"type"`
	Command   string `json:"command"`
	Arguments any    `json:"arguments"`
}

func (c *Client) writeRequest(command string, arguments any, flushes bool, handle func(*Message)) {
	c.writeMutex.Lock()
	c.mu.Lock()
	c.lastSequence++
	sequence := c.lastSequence
	c.responses[sequence] = handle
	c.mu.Unlock()
	content, err := json.Marshal(request{sequence, "request", command, arguments})
	if err == nil {
		_, err = fmt.Fprintf(c.writer, "Content-Length: %d\r\n\r\n%s", len(content), content)
	}
	if flushes {
		err = errors.Join(err, c.writer.Flush())
	}
	c.writeMutex.Unlock()
	if err != nil {
		handle(&Message{Command: command, Message: err.Error()})
	}
}

// WaitForResponse decodes the body of the response into body, unless that is nil. A refusal is an error.
func (p Pending) WaitForResponse(ctx context.Context, body any) error {
	var message *Message
	select {
	case message = <-p.response:
	case <-p.client.closed:
		if len(p.response) == 0 {
			return ErrClosed
		}
		message = <-p.response
	case <-ctx.Done():
		return ctx.Err()
	}
	if !message.Success {
		return fmt.Errorf("%s: %s", message.Command, message.Message)
	}
	if body == nil {
		return nil
	}
	return json.Unmarshal(message.Body, body)
}

// CallAdapter sends a request and waits for its response.
func (c *Client) CallAdapter(ctx context.Context, command string, arguments, body any) error {
	return c.SendRequest(command, arguments).WaitForResponse(ctx, body)
}

// WaitForEvent removes and returns the oldest event with one of names. Other events stay queued.
func (c *Client) WaitForEvent(ctx context.Context, names ...string) (*Message, error) {
	for isClosed := false; ; {
		c.mu.Lock()
		index := slices.IndexFunc(c.events, func(event *Message) bool { return slices.Contains(names, event.Event) })
		if index >= 0 {
			event := c.events[index]
			c.events = slices.Delete(c.events, index, index+1)
			c.mu.Unlock()
			return event, nil
		}
		changed := c.changed
		c.mu.Unlock()
		if isClosed {
			return nil, fmt.Errorf("wait for %v: %w", names, ErrClosed)
		}
		select {
		case <-changed:
		case <-c.closed:
			isClosed = true
		case <-ctx.Done():
			return nil, fmt.Errorf("wait for %v: %w", names, ctx.Err())
		}
	}
}

// TakeEvents removes and returns the queued events with one of names, or all if there are no names.
func (c *Client) TakeEvents(names ...string) []*Message {
	c.mu.Lock()
	defer c.mu.Unlock()
	var taken []*Message
	c.events = slices.DeleteFunc(c.events, func(event *Message) bool {
		matches := len(names) == 0 || slices.Contains(names, event.Event)
		if matches {
			taken = append(taken, event)
		}
		return matches
	})
	return taken
}

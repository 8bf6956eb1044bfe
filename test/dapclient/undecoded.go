package dapclient

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"
)

// TimeRequests returns the responses to one request for each of argumentsList, and how long their exchange has taken. It encodes the
// requests before that and decodes the responses afterwards, so the duration is nearly all the adapter's. No other request may be pending.
func (c *Client) TimeRequests(ctx context.Context, command string, argumentsList []any, isPipelined bool) ([]Pending, time.Duration, error) {
	var writes []string
	for _, arguments := range argumentsList {
		c.mu.Lock()
		c.lastSequence++
		content, err := json.Marshal(request{c.lastSequence, "request", command, arguments})
		if c.mu.Unlock(); err != nil {
			return nil, 0, err
		}
		writes = append(writes, fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(content), content))
	}
	if isPipelined {
		writes = []string{strings.Join(writes, "")}
	}
	var contents [][]byte
	done := make(chan struct{})
	c.takeContent.Store(new(func(content []byte) bool {
		if !bytes.Contains(content, []byte(`"type":"response"`)) {
			return false
		}
		if contents = append(contents, content); len(contents) == len(argumentsList) {
			close(done)
		} else if !isPipelined {
			_ = c.WriteRaw(writes[len(contents)]) // The adapter has exited, so its output ends too.
		}
		return true
	}))
	defer c.takeContent.Store(nil)
	startTime := time.Now()
	if err := c.WriteRaw(writes[0]); err != nil {
		return nil, 0, err
	}
	select {
	case <-done:
	case <-c.closed:
		return nil, 0, ErrClosed
	case <-ctx.Done():
		return nil, 0, ctx.Err()
	}
	duration, responses := time.Since(startTime), make([]Pending, len(contents))
	for index, content := range contents {
		message := &Message{}
		if err := json.Unmarshal(content, message); err != nil {
			return nil, 0, err
		}
		responses[index] = Pending{client: c, response: make(chan *Message, 1)}
		responses[index].response <- message
	}
	return responses, duration, nil
}

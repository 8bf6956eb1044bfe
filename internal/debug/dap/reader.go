package dap

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"

	"allstop/internal/base/limits"
)

const (
	lengthHeader = "Content-Length:"
	// readBufferSize also bounds a header line.
	readBufferSize = 64 << 10
	// identitySize is how much of each end of an oversized request is searched for its seq and command.
	identitySize = 1 << 10
)

// request is a client's request. Its arguments are decoded by its handler.
type request struct {
	Seq       int             `json:"seq"`
	Type      string          `json:"type"`
	Command   string          `json:"command"`
	Arguments json.RawMessage `json:"arguments"`

	isAnswered bool
}

// requestReader splits input into requests. Unlike the reader of go-dap, it continues after a
// malformed or oversized message, so that a client's mistake does not end the debug session.
type requestReader struct {
	input *bufio.Reader
}

func newRequestReader(input io.Reader) *requestReader {
	return &requestReader{input: bufio.NewReaderSize(input, readBufferSize)}
}

// readRequest returns a nil request only if input has failed. A request together with an error is
// invalid, and holds as much of its seq and command as could be found. warn reports an oversized
// message before its content is skipped, because that content may never arrive.
func (r *requestReader) readRequest(warn func(error)) (*request, error) {
	length, err := r.readHeader()
	if err != nil {
		return nil, err
	}
	if length < 0 {
		return &request{}, errors.New("malformed message: the header has no valid Content-Length")
	}
	if length > limits.DebugRequestSize {
		refusal := fmt.Errorf("request of %d bytes exceeds the limit of %d bytes", length, limits.DebugRequestSize)
		warn(refusal)
		excerpt, err := r.skipContent(length)
		if err != nil {
			return nil, err
		}
		return identifyRequest(excerpt), refusal
	}
	content := make([]byte, length)
	if _, err := io.ReadFull(r.input, content); err != nil {
		return nil, err
	}
	decoded := &request{}
	if err := json.Unmarshal(content, decoded); err != nil {
		return identifyRequest(content), fmt.Errorf("malformed message: %w", err)
	}
	if decoded.Type != "request" {
		return decoded, fmt.Errorf("message has type %.40q, expected \"request\"", decoded.Type)
	}
	return decoded, nil
}

// hasBufferedRequest reports whether the buffer begins with a whole request in the usual framing, so that readRequest cannot block.
func (r *requestReader) hasBufferedRequest() bool {
	buffered, _ := r.input.Peek(r.input.Buffered()) // It fails only beyond the buffered bytes.
	header, content, _ := bytes.Cut(buffered, []byte("\r\n\r\n"))
	value, found := bytes.CutPrefix(header, []byte(lengthHeader+" "))
	length, err := strconv.Atoi(string(value))
	return found && err == nil && length > 0 && length <= len(content)
}

// readHeader returns the content length, or -1 if the header has none. Text in front of the field
// name is ignored, so the header that follows unframed content is found.
func (r *requestReader) readHeader() (int64, error) {
	length, hasFields := int64(-1), false
	for {
		line, err := r.input.ReadSlice('\n')
		if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
			return 0, err
		}
		if line = bytes.ToLower(bytes.TrimSpace(line)); len(line) == 0 && hasFields {
			return length, nil
		}
		hasFields = hasFields || len(line) > 0
		if _, value, found := bytes.Cut(line, []byte("content-length:")); found {
			if length, err = strconv.ParseInt(string(bytes.TrimSpace(value)), 10, 64); err != nil {
				length = -1
			}
		}
	}
}

// skipContent discards length bytes, and returns the first and last identitySize of them.
func (r *requestReader) skipContent(length int64) ([]byte, error) {
	excerpt := make([]byte, 2*identitySize)
	if _, err := io.ReadFull(r.input, excerpt[:identitySize]); err != nil {
		return nil, err
	}
	if _, err := io.CopyN(io.Discard, r.input, length-2*identitySize); err != nil {
		return nil, err
	}
	_, err := io.ReadFull(r.input, excerpt[identitySize:])
	return excerpt, err
}

var (
	seqPattern     = regexp.MustCompile(`"seq"\s*:\s*(\d{1,9})`)
	commandPattern = regexp.MustCompile(`"command"\s*:\s*"([\w/]{1,40})"`)
)

// identifyRequest finds seq and command in content that cannot be decoded.
func identifyRequest(content []byte) *request {
	identified := &request{}
	if match := seqPattern.FindSubmatch(content); match != nil {
		identified.Seq, _ = strconv.Atoi(string(match[1])) // Nine digits cannot overflow.
	}
	if match := commandPattern.FindSubmatch(content); match != nil {
		identified.Command = string(match[1])
	}
	return identified
}

// Package isolation runs the interpreter of one build in a child process of the node, behind the
// API of package interpreter. A crash of that process fails the threads of that build only.
//
// The node keeps one goroutine for each thread, which performs the Host methods that the thread's
// goroutine in the child asks for. Every such request carries the thread's frames, so that a stop
// needs no further round trip. journal/interpreter-isolation.md has the measurements.
package isolation

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"os"
	"slices"
	"sync"

	"allstop/internal/transport"
)

type frameKind uint8

// Frames from the node.
const (
	kindLoad frameKind = iota
	kindSetBreakpoints
	kindSetStopRequested
	kindCreate
	kindRun
	kindResume
	kindAbort
	kindSetStep
	kindClearStep
	kindQuery
	kindWorkspaceResponse
)

// Frames from the child.
const (
	kindLoaded frameKind = iota + 64
	kindCall
	kindYield
	kindTrap
	kindCountHit
	kindWriteLogpoint
	kindExit
	kindQueryResult
	kindWorkspaceRequest
)

// Bits of frame.number.
const (
	flagReplaying = 1 << iota
	flagHit
	flagContinued
	flagAborted
	flagFailed
)

// headerSize covers the kind, id, number, stack length and payload size.
const headerSize = 1 + 4 + 8 + 4 + 4

// frame is one message. Both ends are the same executable, so the format has no version.
type frame struct {
	kind frameKind
	// id names a thread or a workspace request.
	id      uint32
	number  uint64
	stack   []uint32
	payload []byte
}

// channel carries frames over a socket. Frames sent during a write share the next system call.
// Each thread has at most one request outstanding, which bounds the backlog.
type channel struct {
	connection net.Conn
	reader     *bufio.Reader

	mutex          sync.Mutex
	backlog, spare []byte
	isWriting      bool
}

// openChannel takes ownership of file.
func openChannel(file *os.File) (*channel, error) {
	defer file.Close()
	connection, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	connection = wrapSocket(connection)
	return &channel{connection: connection, reader: bufio.NewReaderSize(connection, 32<<10)}, nil
}

// sendFrame never blocks. The payload is f.payload followed by message, which may be nil.
func (c *channel) sendFrame(f frame, message transport.Message) {
	size := len(f.payload)
	if message != nil {
		size += message.SizeVT()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	data := binary.LittleEndian.AppendUint32(append(c.backlog, byte(f.kind)), f.id)
	data = binary.LittleEndian.AppendUint64(data, f.number)
	data = binary.LittleEndian.AppendUint32(data, uint32(len(f.stack)))
	data = binary.LittleEndian.AppendUint32(data, uint32(size))
	for _, element := range f.stack {
		data = binary.LittleEndian.AppendUint32(data, element)
	}
	data = append(data, f.payload...)
	if message != nil {
		data, _ = transport.AppendMessage(data, message) // vtprotobuf does not fail on these schemas.
	}
	if c.backlog = data; !c.isWriting {
		c.isWriting = true
		go c.writeBacklog()
	}
}

func (c *channel) writeBacklog() {
	const maxSpareSize = 256 << 10
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.backlog) > 0 {
		batch := c.backlog
		c.backlog, c.spare = c.spare, nil
		c.mutex.Unlock()
		if _, err := c.connection.Write(batch); err != nil {
			_ = c.connection.Close() // receiveFrame reports the failure.
		}
		c.mutex.Lock()
		if cap(batch) <= maxSpareSize {
			c.spare = batch[:0]
		}
	}
	c.isWriting = false
}

func (c *channel) receiveFrame() (frame, error) {
	header, err := c.reader.Peek(headerSize)
	if err != nil {
		return frame{}, err
	}
	f := frame{kind: frameKind(header[0]), id: binary.LittleEndian.Uint32(header[1:]), number: binary.LittleEndian.Uint64(header[5:])}
	stackLength, size := int(binary.LittleEndian.Uint32(header[13:])), int(binary.LittleEndian.Uint32(header[17:]))
	_, _ = c.reader.Discard(headerSize)
	body := make([]byte, 4*stackLength+size)
	if _, err := io.ReadFull(c.reader, body); err != nil {
		return frame{}, err
	}
	f.stack, f.payload = slices.Grow(f.stack, stackLength), body[4*stackLength:]
	for index := range stackLength {
		f.stack = append(f.stack, binary.LittleEndian.Uint32(body[4*index:]))
	}
	return f, nil
}

// decodePayload returns the message in f. The other end encoded it with the same code.
func decodePayload[T any, P interface {
	*T
	UnmarshalVT([]byte) error
}](f frame) P {
	message := P(new(T))
	if err := message.UnmarshalVT(f.payload); err != nil {
		panic(err)
	}
	return message
}

func selectFlag(flag uint64, isSet bool) uint64 {
	if isSet {
		return flag
	}
	return 0
}

// table maps ids to the threads or requests that frames address.
type table[T any] struct {
	mutex   sync.Mutex
	entries map[uint32]*T
}

func (t *table[T]) setEntry(id uint32, entry *T) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries == nil {
		t.entries = map[uint32]*T{}
	}
	if t.entries[id] = entry; entry == nil {
		delete(t.entries, id)
	}
}

func (t *table[T]) getEntry(id uint32) *T {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.entries[id]
}

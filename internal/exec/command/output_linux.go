package command

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// outputTailSize is how much of the end of a truncated stream is kept, where errors usually are.
	outputTailSize = 64 << 10
	// truncationNoticeSize bounds the line that replaces the middle of a truncated stream.
	truncationNoticeSize = 128
	unlimitedOutputSize  = math.MaxInt
	// pipeCapacity is the most that a pipe holds: the default of /proc/sys/fs/pipe-max-size.
	pipeCapacity = 1 << 20
)

var readBuffers = sync.Pool{New: func() any { return new([64 << 10]byte) }}

// outputPipe captures one output stream of a command in bounded memory. A nil outputPipe is empty.
type outputPipe struct {
	sizeLimit  int
	reader     *os.File
	connection syscall.RawConn
	// writer is the command's end of the pipe. It is in blocking mode, as programs expect.
	writer *os.File

	// mutex makes reading the pipe and storing the bytes one step.
	mutex      sync.Mutex
	head, tail []byte
	totalSize  int64
}

func newOutputPipe(sizeLimit int) (*outputPipe, error) {
	var descriptors [2]int
	if err := unix.Pipe2(descriptors[:], unix.O_CLOEXEC); err != nil {
		return nil, fmt.Errorf("create output pipe: %w", err)
	}
	err := unix.SetNonblock(descriptors[0], true)
	pipe := &outputPipe{
		sizeLimit: sizeLimit,
		reader:    os.NewFile(uintptr(descriptors[0]), "output reader"),
		writer:    os.NewFile(uintptr(descriptors[1]), "output writer"),
	}
	if err == nil {
		pipe.connection, err = pipe.reader.SyscallConn()
	}
	if err != nil {
		pipe.reader.Close()
		pipe.writer.Close()
		return nil, fmt.Errorf("configure output pipe: %w", err)
	}
	go pipe.captureUntilClosed()
	return pipe, nil
}

func (p *outputPipe) captureUntilClosed() {
	// Read fails only after close.
	_ = p.connection.Read(func(descriptor uintptr) bool {
		for {
			if size, err := p.captureChunk(descriptor); size <= 0 {
				return !errors.Is(err, unix.EAGAIN)
			}
		}
	})
}

// captureChunk performs one non-blocking read, stores the bytes, and returns the results of the system call.
func (p *outputPipe) captureChunk(descriptor uintptr) (int, error) {
	buffer := readBuffers.Get().(*[64 << 10]byte)
	defer readBuffers.Put(buffer)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	size, err := unix.Read(int(descriptor), buffer[:])
	if size > 0 {
		p.appendChunkLocked(buffer[:size])
	}
	return size, err
}

func (p *outputPipe) appendChunkLocked(chunk []byte) {
	p.totalSize += int64(len(chunk))
	headSize := min(len(chunk), p.sizeLimit-outputTailSize-truncationNoticeSize-len(p.head))
	p.head = append(p.head, chunk[:headSize]...)
	p.tail = append(p.tail, chunk[headSize:]...)
	// Until the limit is exceeded, the tail also uses the space of the notice.
	if excess := len(p.tail) - outputTailSize; excess > 0 && p.totalSize > int64(p.sizeLimit) {
		p.tail = slices.Delete(p.tail, 0, excess)
	}
}

// capturePending captures what the pipe holds now, and returns even if the command keeps writing.
func (p *outputPipe) capturePending() {
	// Control fails only after close, which has captured everything.
	_ = p.connection.Control(func(descriptor uintptr) {
		for capturedSize := 0; capturedSize < pipeCapacity; {
			size, _ := p.captureChunk(descriptor)
			if size <= 0 {
				return
			}
			capturedSize += size
		}
	})
}

// readContent returns everything that the command has written, or its head and tail.
func (p *outputPipe) readContent() []byte {
	if p == nil {
		return nil
	}
	p.capturePending()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var notice []byte
	if omittedSize := p.totalSize - int64(len(p.head)+len(p.tail)); omittedSize > 0 {
		notice = fmt.Appendf(nil, "\n[allstop: %d bytes omitted; the limit of an output stream is %d bytes]\n",
			omittedSize, p.sizeLimit)
	}
	return slices.Concat(p.head, notice, p.tail)
}

func (p *outputPipe) isTruncated() bool {
	if p == nil {
		return false
	}
	p.capturePending()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.totalSize > int64(len(p.head)+len(p.tail))
}

// appendNotice adds a line from the agent to the stream.
func (p *outputPipe) appendNotice(text string) {
	if p == nil {
		return
	}
	p.capturePending()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.appendChunkLocked([]byte("\n[allstop: " + text + "]\n"))
}

func (p *outputPipe) close() {
	if p == nil {
		return
	}
	p.capturePending()
	p.writer.Close()
	p.reader.Close()
}

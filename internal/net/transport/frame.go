package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	// MaxFrameSize bounds a frame and a gRPC request.
	MaxFrameSize = 80 << 20
	// MaxLargeFrameSize replaces it after Link.AllowLargeFrames.
	MaxLargeFrameSize = 1 << 30
	// progressSize is the part of a frame after which a decoder reports progress.
	progressSize = 1 << 20
	// A frame is its size as a big-endian uint32, followed by that many bytes.
	frameHeaderSize  = 4
	maxTextFrameSize = 1024
)

// Message is the encoding interface of vtprotobuf.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// DecodableMessage is the decoding interface of vtprotobuf. A decoded message shares no memory with its encoding.
type DecodableMessage interface {
	UnmarshalVT([]byte) error
}

// RawMessage is a Message that is already encoded.
type RawMessage []byte

// SizeVT implements Message.
func (m RawMessage) SizeVT() int { return len(m) }

// MarshalToSizedBufferVT implements Message.
func (m RawMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, m), nil }

// AppendMessage appends the encoding of message to buffer.
func AppendMessage(buffer []byte, message Message) ([]byte, error) {
	start, size := len(buffer), message.SizeVT()
	buffer = slices.Grow(buffer, size)[:start+size]
	_, err := message.MarshalToSizedBufferVT(buffer[start:])
	return buffer, err
}

// appendFrame appends one frame with the encoding of message.
// After an error, the result has the content that buffer had.
func appendFrame(buffer []byte, message Message) ([]byte, error) {
	return appendBoundedFrame(buffer, message, MaxFrameSize)
}

func appendBoundedFrame(buffer []byte, message Message, maxSize int) ([]byte, error) {
	start := len(buffer)
	buffer, err := AppendMessage(binary.BigEndian.AppendUint32(buffer, 0), message)
	size := len(buffer) - start - frameHeaderSize
	if err == nil && size > maxSize {
		err = fmt.Errorf("frame of %d bytes exceeds the limit of %d bytes", size, maxSize)
	}
	if err != nil {
		return buffer[:start], err
	}
	binary.BigEndian.PutUint32(buffer[start:], uint32(size))
	return buffer, nil
}

// frameDecoder splits a stream into frames. It does not read ahead: a tls.Conn buffers already.
type frameDecoder struct {
	reader            io.Reader
	maxSize           uint32
	acceptsCompressed bool
	header            [frameHeaderSize]byte
	frame             *[]byte
	// reportProgress, unless nil, is called between the parts of a large frame.
	reportProgress func()
}

// readFrame returns a frame that is valid until the next call, or io.EOF between two frames.
func (d *frameDecoder) readFrame() ([]byte, error) {
	releaseBuffer(d.frame)
	d.frame = nil
	if _, err := io.ReadFull(d.reader, d.header[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(d.header[:])
	isCompressed := d.acceptsCompressed && size&compressedFlag != 0
	if isCompressed {
		size -= compressedFlag
	}
	if size > d.maxSize {
		return nil, fmt.Errorf("frame of %d bytes exceeds the limit of %d bytes", size, d.maxSize)
	}
	d.frame = acquireBuffer()
	*d.frame = slices.Grow(*d.frame, int(size))[:size]
	for offset := 0; offset < int(size); offset += progressSize {
		if offset > 0 && d.reportProgress != nil {
			d.reportProgress()
		}
		if _, err := io.ReadFull(d.reader, (*d.frame)[offset:min(offset+progressSize, int(size))]); err != nil {
			if errors.Is(err, io.EOF) {
				err = io.ErrUnexpectedEOF
			}
			return nil, fmt.Errorf("read frame of %d bytes: %w", size, err)
		}
	}
	if isCompressed {
		return d.decompressFrame()
	}
	return *d.frame, nil
}

// writeTextFrame sends the first maxTextFrameSize bytes of text. An admission is such a frame, so its layout
// is the same in every protocol version.
func writeTextFrame(writer io.Writer, text string) error {
	frame, err := appendFrame(nil, RawMessage(text[:min(len(text), maxTextFrameSize)]))
	if err == nil {
		_, err = writer.Write(frame)
	}
	return err
}

func readTextFrame(reader io.Reader) (string, error) {
	decoder := frameDecoder{reader: reader, maxSize: maxTextFrameSize}
	frame, err := decoder.readFrame()
	return string(frame), err
}

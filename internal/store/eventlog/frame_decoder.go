package eventlog

import (
	"sync"

	"allstop/internal/base/pb"
)

// frameDecoder decodes a write into memory that it reuses, since a backup copies the data at once.
type frameDecoder struct {
	frame pb.EventLogFrame
	kind  pb.EventLogFrame_Write
	write pb.EventLogWrite
}

var frameDecoders = sync.Pool{New: func() any { return &frameDecoder{} }}

// decodeFrame returns a frame that is valid until the next call, as is the Data of its write. Its other parts may be retained.
// An empty frame is a write without an address.
func (d *frameDecoder) decodeFrame(encoded []byte) (*pb.EventLogFrame, error) {
	d.write = pb.EventLogWrite{Data: d.write.Data[:0]}
	d.kind.Write, d.frame = &d.write, pb.EventLogFrame{Kind: &d.kind}
	return &d.frame, d.frame.UnmarshalVT(encoded)
}

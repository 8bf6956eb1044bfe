package transport

import (
	"errors"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
)

const (
	callCompressorName    = "allstop-zstd"
	callCompressionWindow = 128 << 10
)

// CompressCall compresses each message of a call, in both directions. After an idle period TCP sends only 14 KB in the first round trip,
// and twice as much in each further one, so the size of a snapshot decides how long a distant debugger waits for it.
var CompressCall = grpc.UseCompressor(callCompressorName)

func init() { encoding.RegisterCompressor(&callCompressor{}) }

// callCompressor implements encoding.Compressor. It shares no encoder with the links, whose frames must not wait for a snapshot.
type callCompressor struct{ encoders, decoders sync.Pool }

func (*callCompressor) Name() string { return callCompressorName }

func (c *callCompressor) Compress(output io.Writer) (io.WriteCloser, error) {
	if encoder, isPooled := c.encoders.Get().(*pooledEncoder); isPooled {
		encoder.Reset(output)
		return encoder, nil
	}
	encoder, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(callCompressionWindow),
		zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false))
	return &pooledEncoder{encoder, &c.encoders}, err
}

// Decompress streams, so gRPC's limit on the size of a message bounds the memory.
func (c *callCompressor) Decompress(input io.Reader) (io.Reader, error) {
	decoder, isPooled := c.decoders.Get().(*zstd.Decoder)
	if !isPooled {
		// The options are valid.
		decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(callCompressionWindow))
	}
	return &pooledDecoder{decoder, &c.decoders}, decoder.Reset(input)
}

type pooledEncoder struct {
	*zstd.Encoder
	pool *sync.Pool
}

func (e *pooledEncoder) Close() error {
	defer e.pool.Put(e)
	return e.Encoder.Close()
}

// pooledDecoder returns its decoder to pool at the end of its input.
type pooledDecoder struct {
	decoder *zstd.Decoder
	pool    *sync.Pool
}

func (d *pooledDecoder) Read(buffer []byte) (int, error) {
	if d.decoder == nil {
		return 0, io.EOF
	}
	size, err := d.decoder.Read(buffer)
	if errors.Is(err, io.EOF) {
		d.pool.Put(d.decoder)
		d.decoder = nil
	}
	return size, err
}

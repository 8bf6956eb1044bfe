package transport

import (
	"math/bits"
	"sync"
)

const (
	// maxPooledSize keeps the buffers of rare large frames out of bufferPool.
	maxPooledSize = 2 << 20
	// maxTierIndex limits the buffers of a tieredBufferPool to 8 MiB.
	maxTierIndex = 23
)

// bufferPool lends buffers to links while they have frames, so that an idle link holds none.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

func acquireBuffer() *[]byte {
	return bufferPool.Get().(*[]byte)
}

func releaseBuffer(buffer *[]byte) {
	if buffer != nil && cap(*buffer) <= maxPooledSize {
		*buffer = (*buffer)[:0]
		bufferPool.Put(buffer)
	}
}

// codecBuffers serves messageCodec, which overwrites every byte that it asks for.
var codecBuffers tieredBufferPool

// tieredBufferPool is a mem.BufferPool with a tier for each power of two. Unlike gRPC's own it does not
// clear buffers, which takes 1 MiB of writes for each message above 32 KiB.
type tieredBufferPool struct {
	tiers [maxTierIndex + 1]sync.Pool
}

func getTierIndex(size int) int { return bits.Len(uint(max(size, 1) - 1)) }

func (p *tieredBufferPool) Get(size int) *[]byte {
	index := getTierIndex(size)
	if index > maxTierIndex {
		return new(make([]byte, size))
	}
	if buffer, found := p.tiers[index].Get().(*[]byte); found {
		*buffer = (*buffer)[:size]
		return buffer
	}
	return new(make([]byte, size, 1<<index))
}

func (p *tieredBufferPool) Put(buffer *[]byte) {
	if index := getTierIndex(cap(*buffer)); index <= maxTierIndex && cap(*buffer) == 1<<index {
		p.tiers[index].Put(buffer)
	}
}

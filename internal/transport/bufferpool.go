package transport

import (
	"math/bits"
	"sync"
)

// maxPooledSizeBits limits pooled buffers to 8 MiB.
const maxPooledSizeBits = 23

// codecBuffers serves messageCodec, which overwrites every byte that it asks for.
var codecBuffers tieredBufferPool

// tieredBufferPool is a mem.BufferPool with a tier for each power of two. Unlike gRPC's own it does not
// clear buffers, which takes 1 MiB of writes for each message above 32 KiB.
type tieredBufferPool struct {
	tiers [maxPooledSizeBits + 1]sync.Pool
}

func getTierIndex(size int) int { return bits.Len(uint(max(size, 1) - 1)) }

func (p *tieredBufferPool) Get(size int) *[]byte {
	index := getTierIndex(size)
	if index > maxPooledSizeBits {
		return new(make([]byte, size))
	}
	if buffer, found := p.tiers[index].Get().(*[]byte); found {
		*buffer = (*buffer)[:size]
		return buffer
	}
	return new(make([]byte, size, 1<<index))
}

func (p *tieredBufferPool) Put(buffer *[]byte) {
	if index := getTierIndex(cap(*buffer)); index <= maxPooledSizeBits && cap(*buffer) == 1<<index {
		p.tiers[index].Put(buffer)
	}
}

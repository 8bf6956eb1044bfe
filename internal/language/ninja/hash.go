package ninja

import (
	"encoding/binary"
	"math/bits"
)

// HashCommand returns the hash that a .ninja_log of logVersion has for the command and the response file of edge.
func HashCommand(edge *Edge, logVersion int) uint64 {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	const separator = ";rspfile="
	text := edge.appendVariable((*buffer)[:0], "command", true)
	commandLength := len(text)
	if text = edge.appendVariable(append(text, separator...), "rspfile_content", true); len(text) == commandLength+len(separator) {
		text = text[:commandLength]
	}
	if *buffer = text; logVersion < 7 {
		return computeMurmurHash(text)
	}
	return computeRapidHash(text)
}

// computeMurmurHash is MurmurHash64A with Ninja's seed.
func computeMurmurHash(text []byte) uint64 {
	const seed, multiplier, shift = 0xdecafbaddecafbad, 0xc6a4a7935bd1e995, 47
	hash := seed ^ uint64(len(text))*multiplier
	for ; len(text) >= 8; text = text[8:] {
		word := binary.LittleEndian.Uint64(text) * multiplier
		hash = (hash ^ (word^word>>shift)*multiplier) * multiplier
	}
	if len(text) > 0 {
		var tail [8]byte
		copy(tail[:], text)
		hash = (hash ^ binary.LittleEndian.Uint64(tail[:])) * multiplier
	}
	hash = (hash ^ hash>>shift) * multiplier
	return hash ^ hash>>shift
}

// computeRapidHash is version 1 of rapidhash with its default seed. Later versions give other values.
func computeRapidHash(text []byte) uint64 {
	const seed, key0, key1, key2 = 0xbdd89aa982704029, 0x2d358dccaa6c78a5, 0x8bb84b93962eacc9, 0x4b33a62ed433d4a3
	foldProduct := func(x, y uint64) uint64 {
		high, low := bits.Mul64(x, y)
		return high ^ low
	}
	load32 := func(offset int) uint64 { return uint64(binary.LittleEndian.Uint32(text[offset:])) }
	load64 := func(offset int) uint64 { return binary.LittleEndian.Uint64(text[offset:]) }
	size := len(text)
	state := seed ^ foldProduct(seed^key0, key1) ^ uint64(size)
	var first, second uint64
	switch {
	case size > 16:
		offset := 0
		if size > 48 {
			lanes := [3]uint64{state, state, state}
			for size-offset >= 48 {
				for lane, key := range [3]uint64{key0, key1, key2} {
					lanes[lane] = foldProduct(load64(offset)^key, load64(offset+8)^lanes[lane])
					offset += 16
				}
			}
			state = lanes[0] ^ lanes[1] ^ lanes[2]
		}
		for key := uint64(key1); size-offset > 16; offset, key = offset+16, 0 {
			state = foldProduct(load64(offset)^key2, load64(offset+8)^state^key)
		}
		first, second = load64(size-16), load64(size-8)
	case size >= 4:
		inset := min(size/8, 1) * 4
		first, second = load32(0)<<32|load32(size-4), load32(inset)<<32|load32(size-4-inset)
	case size > 0:
		first = uint64(text[0])<<56 | uint64(text[size/2])<<32 | uint64(text[size-1])
	}
	high, low := bits.Mul64(first^key1, second^state)
	return foldProduct(low^key0^uint64(size), high^key1)
}

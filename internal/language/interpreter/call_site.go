package interpreter

import (
	"encoding/binary"
	"hash/fnv"
)

// HashCallSite identifies the present call of a builtin by the function, line and column of every frame.
// The result is the same on every node. It is valid during Host.CallBuiltin.
func (t *Thread) HashCallSite() uint64 {
	hasher := fnv.New64a()
	var encoded [12]byte
	for frame := range t.listFrames() {
		index, _ := t.program.index.FindFunction(frame.Function.Position())
		binary.LittleEndian.PutUint32(encoded[0:], index)
		binary.LittleEndian.PutUint32(encoded[4:], uint32(frame.Position.Line))
		binary.LittleEndian.PutUint32(encoded[8:], uint32(frame.Position.Col))
		hasher.Write(encoded[:])
	}
	return hasher.Sum64()
}

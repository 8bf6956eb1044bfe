package interpreter

import (
	"encoding/binary"
	"hash/fnv"
	"math"
)

// HashCallSite identifies the present call of a builtin by the function, line and column of every frame.
// The result is the same on every node. It is valid during Host.CallBuiltin.
func (t *Thread) HashCallSite() uint64 { return t.hashFrames(math.MaxInt) }

// HashCallExpression is HashCallSite for the innermost frame alone.
func (t *Thread) HashCallExpression() uint64 { return t.hashFrames(1) }

func (t *Thread) hashFrames(frameCount int) uint64 {
	hasher := fnv.New64a()
	var encoded [12]byte
	for frame := range t.listFrames() {
		index, _ := t.program.index.FindFunction(frame.Function.Position())
		binary.LittleEndian.PutUint32(encoded[0:], index)
		binary.LittleEndian.PutUint32(encoded[4:], uint32(frame.Position.Line))
		binary.LittleEndian.PutUint32(encoded[8:], uint32(frame.Position.Col))
		hasher.Write(encoded[:])
		if frameCount--; frameCount == 0 {
			break
		}
	}
	return hasher.Sum64()
}

//go:build amd64 || arm64

package intercept

import (
	"bytes"
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// environmentIndexes maps the calls that start a program to the index of their argument envp.
var environmentIndexes = map[uint32]int{unix.SYS_EXECVE: 2, unix.SYS_EXECVEAT: 3}

// reportTimeZone serves Config.TimeZones. A test is never cached. Unreadable memory fails the call itself, or the report of its path.
func (s *Server) reportTimeZone(c *call) {
	index, isExecution := environmentIndexes[c.number]
	if !isExecution || s.config.TimeZones == nil || s.config.Test != nil {
		return
	}
	const prefix = "TZ="
	for address := c.arguments[index]; address != 0; {
		var entries []unix.RemoteIovec
		entries, address = s.memory.readStringArray(c, address, len(prefix))
		for len(entries) > 0 {
			// The kernel ends the transfer at an entry that is shorter than prefix, if no memory follows that.
			heads := make([]byte, len(entries)*len(prefix))
			size, _ := unix.ProcessVMReadv(c.tid, []unix.Iovec{{Base: &heads[0], Len: uint64(len(heads))}}, entries, 0)
			readCount := max(size, 0) / len(prefix)
			for index, entry := range entries[:readCount] {
				if bytes.HasPrefix(heads[index*len(prefix):], []byte(prefix)) {
					content, _ := s.memory.readMemory(c.tid, uint64(entry.Base)+uint64(len(prefix)), unix.PathMax)
					value, _, _ := bytes.Cut(content, []byte{0})
					s.config.TimeZones.HandleTimeZone(string(value))
				}
			}
			entries = entries[min(readCount+1, len(entries)):]
		}
	}
}

// readStringArray returns the first headSize bytes of up to 1,024 strings, which is IOV_MAX, of the null-terminated array that c has at address.
// nextAddress is that of the remaining elements, or 0.
func (r *memoryReader) readStringArray(c *call, address uint64, headSize int) (heads []unix.RemoteIovec, nextAddress uint64) {
	pointerSize := 8
	if c.isCompat {
		pointerSize = 4
	}
	content, _ := r.readMemory(c.tid, address, len(r.buffer))
	for ; len(content) >= pointerSize; content = content[pointerSize:] {
		var pointer [8]byte
		if copy(pointer[:], content[:pointerSize]); pointer == [8]byte{} {
			break
		}
		heads = append(heads, unix.RemoteIovec{Base: uintptr(binary.LittleEndian.Uint64(pointer[:])), Len: headSize})
	}
	if len(heads)*pointerSize < len(r.buffer) {
		return heads, 0
	}
	return heads, address + uint64(len(r.buffer))
}

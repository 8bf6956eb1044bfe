package maps

import (
	"internal/abi"
	"unsafe"
)

// hashKey gives the same hash to all keys that may be addresses, so that the order of a map does not depend on the allocator.
func hashKey(typ *abi.MapType, key unsafe.Pointer, seed uintptr) uintptr {
	switch typ.Key.Kind() {
	case abi.Pointer, abi.UnsafePointer, abi.Chan, abi.Interface:
		return seed
	}
	return typ.Hasher(key, seed)
}

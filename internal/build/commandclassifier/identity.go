package commandclassifier

import (
	"bytes"
	"os"
	"slices"
	"strings"
)

// vendorMarkers are texts of which every program of GCC, GNU Binutils, LLVM and mold has one, and a project's own program none.
var vendorMarkers = []string{"Free Software Foundation", "LLVM", "_ZN4llvm", "mold ", "liblto_plugin.so"}

// multiCallTools are the programs that a tool of another name is a link to.
var multiCallTools = []string{"llvm", "llvm-readobj"}

// isKnownTool reports whether e is a program of a known toolchain, and neither a wrapper nor another program of such a name.
func (e *executable) isKnownTool() bool {
	return e != nil && e.isBinary && (getToolKind(e.targetName) != noTool || slices.Contains(multiCallTools, e.targetName)) && e.hasVendorMarker()
}

// isOfLLVM takes a known tool.
func (e *executable) isOfLLVM() bool {
	return strings.Contains(e.targetName, "clang") || e.hasLLVMMarker()
}

// searchMarkers returns false for an unreadable file.
func searchMarkers(executablePath string, markers ...string) bool {
	const chunkSize, overlapSize = 1 << 18, 64
	file, err := os.Open(executablePath)
	if err != nil {
		return false
	}
	defer file.Close()
	chunk := make([]byte, chunkSize+overlapSize)
	for offset := int64(0); ; offset += chunkSize {
		size, err := file.ReadAt(chunk, offset)
		if slices.ContainsFunc(markers, func(marker string) bool { return bytes.Contains(chunk[:size], []byte(marker)) }) {
			return true
		}
		if err != nil {
			return false
		}
	}
}

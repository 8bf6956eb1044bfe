package actioncache

import (
	"bytes"
	"io"
	"regexp"
	"slices"

	"allstop/internal/workspace"
)

// outputHeadSize is how much of an output InspectOutput reads.
const outputHeadSize = 4096

// signature is the magic number of a file format.
type signature struct {
	offset int
	magic  string
}

// archiveSignatures are those of the formats that store file times, and of the compressors that may hide them.
var archiveSignatures = []signature{
	{257, "ustar"},
	{0, "PK\x03\x04"},
	{0, "07070"},                // cpio
	{0, "\x1f\x8b"},             // gzip
	{0, "BZh"},                  // bzip2
	{0, "\xfd7zXZ"},             // xz
	{0, "7z\xbc\xaf"},           // 7-Zip
	{0, "\x28\xb5\x2f\xfd"},     // Zstandard
	{2, "\r\n\x00\x00\x00\x00"}, // Python's bytecode with the time of its source
}

// datedLibraryPattern matches the output of an ar that is not in deterministic mode.
var datedLibraryPattern = regexp.MustCompile(`^!<(arch|thin)>\n.{16}[1-9]`)

// InspectOutput must get each file that the command has written in its tree, before AddResult.
func (a *Action) InspectOutput(file io.ReaderAt) {
	if a.key == nil || a.outputObstacle != "" {
		return
	}
	head := make([]byte, outputHeadSize)
	size, _ := file.ReadAt(head, 0) // The caller reads the file too, and reports an error.
	head = head[:size]
	hasSignature := func(s signature) bool { return bytes.HasPrefix(head[min(s.offset, size):], []byte(s.magic)) }
	if slices.ContainsFunc(archiveSignatures, hasSignature) || datedLibraryPattern.Match(head) {
		a.outputObstacle = "an output is an archive, which may hold file times"
	} else if workspace.IsCredentialContent(head) {
		a.outputObstacle = "an output is a private key"
	}
}

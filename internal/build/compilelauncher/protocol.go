// Package compilelauncher is `allstop compile`, which offers one call of a compiler to the `allstop make` that is running.
//
// The launcher runs during the initialization of this package. That of all others takes several times as long as the rest of a
// launcher, and Go initializes a package as soon as its imports allow. Import only the smallest standard packages here.
package compilelauncher

import (
	"encoding/binary"
	"errors"
	"io"
	"strings"
)

const (
	// SocketVariable holds the abstract address of the server.
	SocketVariable = "ALLSTOP_MAKE_SOCKET"
	// ScriptVariable holds the path of the launcher script that has started this process.
	ScriptVariable = "ALLSTOP_COMPILER_SCRIPT"
	// ProgramVariable holds the path of the compiler that this script stands for.
	ProgramVariable = "ALLSTOP_COMPILER_PROGRAM"
	// ScriptDirectory ends the path of the parent of each directory of launcher scripts.
	ScriptDirectory = "/allstop/compilers"
	// maxTextSize exceeds Linux's limit for all arguments and variables together, and the limit for the output of a command.
	maxTextSize = 1 << 30
)

// Request describes a call. Env has no directory of launcher scripts in PATH.
type Request struct {
	Directory string
	Umask     uint32
	Argv, Env []string
}

// Response is the output of a call that has succeeded on the pool. The server sends none if the launcher must run the compiler.
type Response struct{ Stdout, Stderr string }

// writeTexts writes each text after its length.
func writeTexts(writer io.Writer, texts ...string) error {
	var encoded []byte
	for _, text := range texts {
		encoded = append(binary.LittleEndian.AppendUint32(encoded, uint32(len(text))), text...)
	}
	_, err := writer.Write(encoded)
	return err
}

func readTexts(reader io.Reader, count int) (texts []string, err error) {
	for range count {
		var size [4]byte
		if _, err := io.ReadFull(reader, size[:]); err != nil {
			return nil, err
		}
		if binary.LittleEndian.Uint32(size[:]) > maxTextSize {
			return nil, errors.New("a text of the launcher's protocol is too long")
		}
		text := make([]byte, binary.LittleEndian.Uint32(size[:]))
		if _, err := io.ReadFull(reader, text); err != nil {
			return nil, err
		}
		texts = append(texts, string(text))
	}
	return texts, nil
}

// WriteRequest is the inverse of ReadRequest.
func WriteRequest(writer io.Writer, request Request) error {
	umask := binary.LittleEndian.AppendUint32(nil, request.Umask)
	return writeTexts(writer, string(umask)+request.Directory, strings.Join(request.Argv, "\x00"), strings.Join(request.Env, "\x00"))
}

// ReadRequest reads the only request of a connection. The launcher keeps that open for as long as it wants the response.
func ReadRequest(reader io.Reader) (Request, error) {
	texts, err := readTexts(reader, 3)
	if err != nil {
		return Request{}, err
	} else if len(texts[0]) < 4 {
		return Request{}, errors.New("the launcher's request has no umask")
	}
	return Request{texts[0][4:], binary.LittleEndian.Uint32([]byte(texts[0][:4])), strings.Split(texts[1], "\x00"), strings.Split(texts[2], "\x00")}, nil
}

// WriteResponse follows the installation of the call's outputs.
func WriteResponse(writer io.Writer, response Response) error {
	return writeTexts(writer, response.Stdout, response.Stderr)
}

// RemoveScriptDirectories returns searchPath, a value of PATH, without the directories of launcher scripts.
func RemoveScriptDirectories(searchPath string) string {
	var kept []string
	for directory := range strings.SplitSeq(searchPath, ":") {
		if !strings.HasSuffix(directory[:max(strings.LastIndexByte(directory, '/'), 0)], ScriptDirectory) {
			kept = append(kept, directory)
		}
	}
	return strings.Join(kept, ":")
}

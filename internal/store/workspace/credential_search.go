package workspace

import (
	"bytes"
	"errors"
	"io"
	"regexp"
	"sync"
)

const (
	privateKeyHeader = `-----BEGIN [A-Z0-9 ]*PRIVATE KEY( BLOCK)?-----`
	// searchOverlapSize exceeds the length of a match.
	searchOverlapSize = 256
)

var (
	// pemKeyPattern does not match source code that merely quotes the header.
	pemKeyPattern  = regexp.MustCompile(`(?m)(^|\r)[ \t\x{feff}]*` + privateKeyHeader + `[ \t]*(\r|$)`)
	jsonKeyPattern = regexp.MustCompile(privateKeyHeader + `(\\r)?\\n[A-Za-z0-9+/\\]{20}`)

	searchBuffers = sync.Pool{New: func() any { return new([hashBufferSize]byte) }}
)

// IsCredentialContent reports whether head, the start of a file, has a private key in PEM format,
// directly or in a JSON object such as an Allstop client configuration.
func IsCredentialContent(head []byte) bool { return detectFormat(head).containsKey(head) }

// contentFormat is what the start of a file says about the rest.
type contentFormat struct{ isUTF16, isJSON, isObjectCode bool }

func detectFormat(head []byte) contentFormat {
	format := contentFormat{
		isUTF16:      bytes.HasPrefix(head, []byte("\xff\xfe")) || bytes.HasPrefix(head, []byte("\xfe\xff")),
		isObjectCode: bytes.HasPrefix(head, []byte("\x7fELF")) || bytes.HasPrefix(head, []byte("!<arch>\n")),
	}
	text := bytes.TrimLeft(format.decodeText(head), "\ufeff \t\r\n[")
	format.isJSON = bytes.HasPrefix(text, []byte("{"))
	return format
}

// decodeText keeps only the ASCII bytes of UTF-16.
func (f contentFormat) decodeText(content []byte) (text []byte) {
	if !f.isUTF16 {
		return content
	}
	for _, character := range content {
		if character != 0 && character < 0x80 {
			text = append(text, character)
		}
	}
	return text
}

func (f contentFormat) containsKey(content []byte) bool {
	text := f.decodeText(content)
	return bytes.Contains(text, []byte("PRIVATE KEY")) && (pemKeyPattern.Match(text) || f.isJSON && jsonKeyPattern.Match(text))
}

// ContainsCredential is IsCredentialContent for all of content, which it reads to the end unless it finds a key. Of object
// code it searches only the start, because libraries such as GnuTLS hold the keys of their self-tests.
func ContainsCredential(content io.Reader) (bool, error) {
	buffer := searchBuffers.Get().(*[hashBufferSize]byte)
	defer searchBuffers.Put(buffer)
	var format contentFormat
	for keptSize := 0; ; keptSize = copy(buffer[:], buffer[len(buffer)-searchOverlapSize:]) {
		size, err := io.ReadFull(content, buffer[keptSize:])
		chunk := buffer[:keptSize+size]
		if keptSize == 0 {
			format = detectFormat(chunk)
		}
		switch {
		case (keptSize == 0 || !format.isObjectCode) && format.containsKey(chunk):
			return true, nil
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
			return false, nil
		case err != nil:
			return false, err
		}
	}
}

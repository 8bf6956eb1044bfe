package workspace

import (
	"bytes"
	"encoding/asn1"
	"errors"
	"io"
	"math/big"
	"regexp"
	"sync"
)

const (
	privateKeyHeader = `-----BEGIN [A-Z0-9 ]*PRIVATE KEY( BLOCK)?-----`
	// searchOverlapSize exceeds the length of a match.
	searchOverlapSize = 1024
)

var (
	// pemKeyPattern matches a header on a line of its own. quotedKeyPattern matches one within any text, if the key follows
	// after spaces, escapes and punctuation. Neither matches source code that merely quotes the header.
	pemKeyPattern    = regexp.MustCompile(`(?m)(^|\r)[ \t\x{feff}]*` + privateKeyHeader + `[ \t]*(\r|$)`)
	quotedKeyPattern = regexp.MustCompile(privateKeyHeader + `([\s"'\x60+,.#*>\\]|\\[rn]|//|&#\w+;|<br/?>)*` +
		`(Proc-Type:|Version:|Comment:|([A-Za-z0-9+/]|\\/|\\u00){24})`)

	searchBuffers = sync.Pool{New: func() any { return new([hashBufferSize]byte) }}
)

// IsCredentialContent reports whether head, the start of a file, is a private key, or has one in PEM format,
// directly or within other text such as an Allstop client configuration.
func IsCredentialContent(head []byte) bool {
	return isKeyFile(head) || detectFormat(head).containsKey(head)
}

// isKeyFile reports whether head is a key in DER, PKCS #12 or PuTTY's format.
func isKeyFile(head []byte) bool {
	const sequenceTag = 0x30
	if len(head) == 0 || head[0] != sequenceTag {
		return bytes.HasPrefix(head, []byte("PuTTY-User-Key-File-"))
	}
	// Each type is a prefix of the fields of a container. Unmarshal ignores further ones.
	var pkcs12 struct {
		Version int
		Content struct{ Type asn1.ObjectIdentifier }
	}
	var pkcs8 struct {
		Version   int
		Algorithm struct{ ID asn1.ObjectIdentifier }
		Key       []byte
	}
	var encryptedPKCS8 struct {
		Encryption struct {
			ID         asn1.ObjectIdentifier
			Parameters struct{}
		}
		Key []byte
	}
	var sec1 struct {
		Version int
		Key     []byte
	}
	// integers covers PKCS #1, and OpenSSL's format for DSA.
	var integers struct {
		Version       int
		A, B, C, D, E *big.Int
	}
	hasFields := func(container any) bool {
		_, err := asn1.Unmarshal(head, container)
		return err == nil
	}
	return hasFields(&pkcs12) && pkcs12.Version == 3 || hasFields(&pkcs8) && pkcs8.Version <= 1 || hasFields(&encryptedPKCS8) ||
		hasFields(&sec1) && sec1.Version == 1 || hasFields(&integers) && integers.Version <= 1
}

// contentFormat is what the start of a file says about the rest.
type contentFormat struct{ isUTF16, isObjectCode bool }

func detectFormat(head []byte) contentFormat {
	return contentFormat{
		isUTF16:      bytes.HasPrefix(head, []byte("\xff\xfe")) || bytes.HasPrefix(head, []byte("\xfe\xff")),
		isObjectCode: bytes.HasPrefix(head, []byte("\x7fELF")) || bytes.HasPrefix(head, []byte("!<arch>\n")),
	}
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
	return bytes.Contains(text, []byte("PRIVATE KEY")) && (pemKeyPattern.Match(text) || quotedKeyPattern.Match(text))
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
		case keptSize == 0 && isKeyFile(chunk), (keptSize == 0 || !format.isObjectCode) && format.containsKey(chunk):
			return true, nil
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
			return false, nil
		case err != nil:
			return false, err
		}
	}
}

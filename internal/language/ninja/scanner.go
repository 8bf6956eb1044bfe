package ninja

import (
	"fmt"
	"path"
	"strings"
)

type byteSet [256]bool

func newByteSet(members string) *byteSet {
	var set byteSet
	for _, member := range []byte(members) {
		set[member] = true
	}
	return &set
}

// measurePrefix returns the length of the longest prefix of text whose bytes are in the set.
func (s *byteSet) measurePrefix(text string) (length int) {
	for length < len(text) && s[text[length]] {
		length++
	}
	return length
}

const wordCharacters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-"

var (
	shortNameBytes    = newByteSet(wordCharacters)
	nameBytes         = newByteSet(wordCharacters + ".")
	shellBytes        = newByteSet(wordCharacters + "./+")
	spaceBytes        = newByteSet(" ")
	valueSpecialBytes = newByteSet("$\r\n\x00")
	pathSpecialBytes  = newByteSet("$\r\n\x00 :|")
)

// decodeEscape reads what follows a dollar sign: either literal text or the name of a variable. length is 0 if it is invalid.
func decodeEscape(rest string) (text, name string, length int) {
	if length = measureNewline(rest); length > 0 || rest == "" {
		return "", "", length + spaceBytes.measurePrefix(rest[length:])
	}
	switch rest[0] {
	case '$', ' ', ':':
		return rest[:1], "", 1
	case '{':
		if end := 1 + nameBytes.measurePrefix(rest[1:]); end > 1 && strings.HasPrefix(rest[end:], "}") {
			return "", rest[1:end], end + 1
		}
	}
	length = shortNameBytes.measurePrefix(rest)
	return "", rest[:length], length
}

func measureNewline(text string) int {
	switch {
	case strings.HasPrefix(text, "\n"):
		return 1
	case strings.HasPrefix(text, "\r\n"):
		return 2
	}
	return 0
}

// scanner reads the tokens of a manifest or dyndep file. After its first error it is at the end of the text.
type scanner struct {
	file string
	rest string
	line int
	err  error
}

func newScanner(file, text string) *scanner {
	return &scanner{file: file, rest: strings.TrimPrefix(text, "\ufeff"), line: 1}
}

func (s *scanner) getPosition() Position { return Position{s.file, s.line, s.line} }

func (s *scanner) setError(err error) {
	if s.err == nil && err != nil {
		s.err, s.rest = err, ""
	}
}

func (s *scanner) reportUnexpected(expected string) {
	actual := "the end of the file"
	if line, _, _ := strings.Cut(s.rest, "\n"); measureNewline(s.rest) > 0 {
		actual = "the end of the line"
	} else if strings.HasPrefix(line, "\t") {
		actual = "a tab; indent with spaces"
	} else if line != "" {
		actual = fmt.Sprintf("%.40q", line)
	}
	s.setError(s.getPosition().NewError("expected %s, got %s", expected, actual))
}

// skipBytes moves past length bytes, and the spaces and line continuations after them.
func (s *scanner) skipBytes(length int) {
	for s.rest = s.rest[length:]; ; s.line++ {
		s.rest = s.rest[spaceBytes.measurePrefix(s.rest):]
		if !strings.HasPrefix(s.rest, "$") || measureNewline(s.rest[1:]) == 0 {
			return
		}
		s.rest = s.rest[1+measureNewline(s.rest[1:]):]
	}
}

// acceptToken does not take the start of "||" or "|@" for "|".
func (s *scanner) acceptToken(token string) bool {
	if !strings.HasPrefix(s.rest, token) || token == "|" && (strings.HasPrefix(s.rest, "||") || strings.HasPrefix(s.rest, "|@")) {
		return false
	}
	s.skipBytes(len(token))
	return true
}

func (s *scanner) expectToken(token string) {
	if !s.acceptToken(token) {
		s.reportUnexpected("'" + token + "'")
	}
}

func (s *scanner) expectNewline() {
	if measureNewline(s.rest) == 0 {
		s.reportUnexpected("the end of the line")
	}
	s.skipLine()
}

func (s *scanner) skipLine() {
	_, s.rest, _ = strings.Cut(s.rest, "\n")
	s.line++
}

// skipComments moves to the next line that is no comment, and returns the text from the end of its indentation.
func (s *scanner) skipComments() string {
	for {
		if content := s.rest[spaceBytes.measurePrefix(s.rest):]; !strings.HasPrefix(content, "#") {
			return content
		}
		if line, _, _ := strings.Cut(s.rest, "\n"); len(line) == len(s.rest) && strings.Contains(line, "\r") {
			s.setError(s.getPosition().NewError("a line ends with CR, expected LF or CRLF"))
		}
		s.skipLine()
	}
}

// findStatement moves past blank lines and comments. It returns false at the end of the text.
func (s *scanner) findStatement() bool {
	for measureNewline(s.skipComments()) > 0 {
		s.skipLine()
	}
	return s.skipComments() != ""
}

func (s *scanner) readName(expected string) string {
	name := s.rest[:nameBytes.measurePrefix(s.rest)]
	if name == "" {
		s.reportUnexpected(expected)
	}
	s.skipBytes(len(name))
	return name
}

// readTemplate reads up to the first of specialBytes that is not part of an escape.
func (s *scanner) readTemplate(specialBytes *byteSet) template {
	text, end := s.rest, 0
	for end < len(text) {
		if !specialBytes[text[end]] {
			end++
			continue
		}
		if text[end] != '$' {
			break
		}
		_, _, length := decodeEscape(text[end+1:])
		if length == 0 {
			s.setError(s.getPosition().NewError("bad $-escape %.2q; write a literal $ as $$", text[end:]))
			return ""
		}
		s.line += min(measureNewline(text[end+1:]), 1)
		end += 1 + length
	}
	s.skipBytes(end)
	return template(text[:end])
}

// readValue reads "= VALUE" and the end of the line.
func (s *scanner) readValue() template {
	s.expectToken("=")
	value := s.readTemplate(valueSpecialBytes)
	s.expectNewline()
	return value
}

func (s *scanner) readPaths() (paths []template) {
	for text := s.readTemplate(pathSpecialBytes); text != ""; text = s.readTemplate(pathSpecialBytes) {
		paths = append(paths, text)
	}
	return paths
}

// readPathsAfter returns nil unless separator comes next.
func (s *scanner) readPathsAfter(separator string) []template {
	if !s.acceptToken(separator) {
		return nil
	}
	return s.readPaths()
}

// readBlock reads the end of a statement's first line and its indented variables, and returns its last line.
func (s *scanner) readBlock(bind func(name string, value template, position Position)) (endLine int) {
	for s.expectNewline(); ; {
		endLine = s.line - 1
		if content := s.skipComments(); len(content) == len(s.rest) || content == "" || measureNewline(content) > 0 {
			return endLine
		}
		s.skipBytes(0)
		position := s.getPosition()
		if name, value := s.readName("the name of a variable"), s.readValue(); s.err == nil {
			bind(name, value, position)
		}
	}
}

// expandPaths returns clean paths.
func (s *scanner) expandPaths(templates []template, getVariable func(string) string, position Position) []string {
	paths := make([]string, len(templates))
	for index, text := range templates {
		expanded := text.expandText(getVariable)
		if expanded == "" {
			s.setError(position.NewError("the path %q is empty", text))
		}
		paths[index] = path.Clean(expanded)
	}
	return paths
}

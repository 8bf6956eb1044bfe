package gdbmi

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// Value is a string, a tuple or a list in a record. Name is empty for some elements of lists.
type Value struct {
	Name, Text string
	Elements   []Value
}

// GetField returns the element called name, or the zero value.
func (v Value) GetField(name string) Value {
	for _, element := range v.Elements {
		if element.Name == name {
			return element
		}
	}
	return Value{}
}

// GetNumber returns the decimal or hexadecimal element called name, or 0.
func (v Value) GetNumber(name string) uint64 {
	number, _ := strconv.ParseUint(v.GetField(name).Text, 0, 64)
	return number
}

// QuoteArgument returns text as one argument of a command.
func QuoteArgument(text string) string {
	return `"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", " ", "\r", " ", "\x00", " ").Replace(text) + `"`
}

// parseResult parses a result record after its leading "^". The error of a command becomes an error.
func parseResult(record string) (result Value, err error) {
	class, fields, _ := strings.Cut(record, ",")
	if result.Elements, _, err = parseElements(fields, 0); err != nil {
		return result, fmt.Errorf("GDB has answered %.100q: %w", record, err)
	} else if class == "error" {
		return result, errors.New(result.GetField("msg").Text)
	}
	return result, nil
}

// parseElements parses up to the end of text or a closing bracket, and returns the text after that.
func parseElements(text string, depth int) (elements []Value, rest string, err error) {
	const maxDepth = 32
	for text != "" && text[0] != '}' && text[0] != ']' {
		start := strings.IndexAny(text, `"{[`)
		if start < 0 || depth > maxDepth {
			return nil, "", strconv.ErrSyntax
		}
		element := Value{Name: strings.TrimSuffix(text[:start], "=")}
		if text[start] == '"' {
			element.Text, text, err = parseString(text[start+1:])
		} else {
			element.Elements, text, err = parseElements(text[start+1:], depth+1)
		}
		if err != nil {
			return nil, "", err
		}
		elements, text = append(elements, element), strings.TrimPrefix(text, ",")
	}
	return elements, text[min(1, len(text)):], nil
}

// parseString parses a C string after its opening quote.
func parseString(text string) (_, rest string, _ error) {
	var content []byte
	for !strings.HasPrefix(text, `"`) {
		if text != "" && text[0] != '\\' {
			content, text = append(content, text[0]), text[1:]
			continue
		}
		character, _, tail, err := strconv.UnquoteChar(text, '"')
		if err != nil {
			return "", "", err
		}
		content, text = append(content, byte(character)), tail
	}
	return strings.ToValidUTF8(string(content), "\uFFFD"), text[1:], nil
}

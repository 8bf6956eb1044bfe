package condition

import (
	"bytes"
	"cmp"
	"debug/dwarf"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
)

// maxStringSize bounds the text that a logpoint reads from one pointer.
const maxStringSize = 1000

var messagePartPattern = regexp.MustCompile(`\{\{|\}\}|\{('(\\.|[^\\'])'|[^}])*\}?|[^{}]+|\}`)

// Message is the compiled text of a logpoint. As in Expression, fields are exported only for encoding/gob.
type Message []MessagePart

// MessagePart is Text, or else the value of Expression.
type MessagePart struct {
	Text                string
	Expression          *Expression
	IsPointer, IsString bool
	// ArraySize is the size of the array that has the string, or 0 if that is unknown.
	ArraySize int64
}

// CheckMessageSyntax returns the errors of template that do not depend on a program.
func CheckMessageSyntax(template string) error {
	_, err := splitTemplate(template, func(*syntax) MessagePart { return MessagePart{} })
	return err
}

// CompileMessage returns template for the address of scope, which is nil without debug information. The text of an error replaces its expression.
func CompileMessage(template string, scope Scope) Message {
	message, err := splitTemplate(template, func(tree *syntax) MessagePart {
		if scope == nil {
			return MessagePart{Text: formatError(errors.New("there is no debug information"))}
		}
		value, err := compiler{scope}.compileScalar(tree)
		if err != nil {
			return MessagePart{Text: formatError(err)}
		}
		part := MessagePart{Expression: value.Expression, IsPointer: value.objectType != nil, IsString: value.objectType != nil && value.objectType.entry.Val(dwarf.AttrName) == "char"}
		// compileScalar has reported any error. C programs declare an array of one element for a string of any size at the end of a struct.
		if object, _ := (compiler{scope}).compileTerm(tree); object.isObject() && object.objectType.entry.Tag == dwarf.TagArrayType && object.objectType.getSize() > 1 {
			part.ArraySize = object.objectType.getSize()
		}
		return part
	})
	if err != nil {
		return Message{{Text: formatError(err)}}
	}
	return message
}

func formatError(err error) string { return "<error: " + err.Error() + ">" }

// splitTemplate parses `text {expression} text`, in which `{{` and `}}` are literal braces.
func splitTemplate(template string, compileTree func(*syntax) MessagePart) (message Message, err error) {
	for _, text := range messagePartPattern.FindAllString(template, -1) {
		switch {
		case text == "{{", text == "}}":
			message = append(message, MessagePart{Text: text[1:]})
		case text[0] != '{':
			message = append(message, MessagePart{Text: text})
		case !strings.HasSuffix(text, "}"):
			return nil, errors.New("an opening brace has no closing brace")
		default:
			tree, err := parseText(text[1 : len(text)-1])
			if err != nil {
				return nil, err
			}
			message = append(message, compileTree(tree))
		}
	}
	return message, nil
}

// FormatText evaluates the message in thread.
func (m Message) FormatText(thread *Thread) string {
	var text strings.Builder
	for _, part := range m {
		if text.WriteString(part.Text); part.Expression != nil {
			text.WriteString(part.formatValue(thread))
		}
	}
	return text.String()
}

func (p MessagePart) formatValue(thread *Thread) string {
	switch value, err := p.Expression.evaluateSafely(thread); {
	case err != nil:
		return formatError(err)
	case p.IsString && value != 0:
		content := make([]byte, min(cmp.Or(p.ArraySize, maxStringSize), maxStringSize))
		size, _ := thread.Memory.ReadAt(content, int64(value)) // The string can be the last content of its mapping.
		if text, _, isTerminated := bytes.Cut(content[:size], []byte{0}); isTerminated || size > 0 && int64(size) == p.ArraySize {
			return string(text)
		} else if size > 0 {
			return string(text) + "..."
		}
		return formatError(fmt.Errorf("cannot read address %#x", value))
	case p.IsPointer:
		return fmt.Sprintf("%#x", value)
	case p.Expression.Format.IsFloat:
		return strconv.FormatFloat(math.Float64frombits(value), 'g', -1, 8*p.Expression.Format.Size)
	case p.Expression.Format.IsUnsigned:
		return fmt.Sprint(value)
	default:
		return fmt.Sprint(int64(value))
	}
}

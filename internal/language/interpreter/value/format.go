package value

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"
	"go.starlark.net/syntax"

	"allstop/internal/base/limits"
)

// ErrTruncated reports that FormatValue reached its size limit.
var ErrTruncated = errors.New("the text is too long")

type formatter struct {
	// text is nil if only size is needed.
	text      *strings.Builder
	size      int
	sizeLimit int
	meter     Meter
	// ancestors are the lists and dicts being formatted. Every cycle passes through one.
	ancestors []starlark.Value
	depth     int
}

// FormatValue returns the Starlark repr of v. Beyond sizeLimit bytes, or the nesting limit, it returns a
// prefix of it and an error. meter may be nil.
func FormatValue(v starlark.Value, sizeLimit int, meter Meter) (string, error) {
	f := formatter{text: &strings.Builder{}, sizeLimit: sizeLimit, meter: meter}
	defer releaseBuffer(meter)
	err := f.formatValue(v)
	return f.text.String(), err
}

// MeasureText returns the size of the Starlark repr of v. With ErrTruncated, it returns a size between sizeLimit and that.
func MeasureText(v starlark.Value, sizeLimit int, meter Meter) (int, error) {
	f := formatter{sizeLimit: sizeLimit, meter: meter}
	err := f.formatValue(v)
	return f.size, err
}

// abbreviateValue returns the Starlark repr of v, or about sizeLimit bytes of it and an ellipsis.
func abbreviateValue(v starlark.Value, sizeLimit int) (text string, isAbbreviated bool) {
	text, err := FormatValue(v, sizeLimit, nil)
	if err != nil {
		text += "..."
	}
	return strings.ToValidUTF8(text, ""), err != nil
}

// SummarizeValue abbreviates v for an error message.
func SummarizeValue(v starlark.Value) string {
	text, _ := abbreviateValue(v, 120)
	return text
}

func (f *formatter) writeText(text string) error {
	if f.size += len(text); f.text == nil && f.size > f.sizeLimit {
		return ErrTruncated
	} else if f.text == nil {
		return f.meter.ChargeBytes(len(text) + ElementSize)
	}
	if remainingSize := max(f.sizeLimit-f.text.Len(), 0); len(text) > remainingSize {
		f.text.WriteString(text[:remainingSize])
		return ErrTruncated
	}
	f.text.WriteString(text)
	if f.meter == nil {
		return nil
	}
	return f.meter.ChargeBuffer(len(text) + ElementSize)
}

// writeQuoted quotes a long text in chunks, so that the meter can poll between them.
func (f *formatter) writeQuoted(text string, isBytes bool) error {
	const chunkSize = 4 << 10
	for isFirst := true; isFirst || text != ""; isFirst = false {
		length := min(len(text), chunkSize)
		for length < min(len(text), chunkSize+utf8.UTFMax) && !utf8.RuneStart(text[length]) {
			length++
		}
		quoted := syntax.Quote(text[:length], isBytes && isFirst)
		if !isFirst {
			quoted = quoted[1:]
		}
		if text = text[length:]; text != "" {
			quoted = quoted[:len(quoted)-1]
		}
		if err := f.writeText(quoted); err != nil {
			return err
		}
	}
	return nil
}

func (f *formatter) formatValue(v starlark.Value) error {
	switch v := v.(type) {
	case starlark.String:
		return f.writeQuoted(string(v), false)
	case starlark.Bytes:
		return f.writeQuoted(string(v), true)
	case *starlark.List:
		return f.formatMutable("[", v, "]")
	case *starlark.Dict:
		return f.formatMutable("{", v, "}")
	case *starlark.Set:
		return f.formatContainer("set([", v, "])")
	case *starlarkstruct.Struct:
		return f.formatContainer("struct(", v, ")")
	case starlark.Tuple:
		if len(v) == 1 {
			return f.formatContainer("(", v, ",)")
		}
		return f.formatContainer("(", v, ")")
	}
	return f.writeText(v.String())
}

func (f *formatter) formatMutable(opening string, container starlark.Value, closing string) error {
	if slices.Contains(f.ancestors, container) {
		return f.writeText(opening + "..." + closing)
	}
	f.ancestors = append(f.ancestors, container)
	defer func() { f.ancestors = f.ancestors[:len(f.ancestors)-1] }()
	return f.formatContainer(opening, container, closing)
}

func (f *formatter) formatContainer(opening string, container starlark.Value, closing string) error {
	if f.depth == limits.NestingDepth {
		return fmt.Errorf("a %s is nested deeper than the limit of %d levels", container.Type(), limits.NestingDepth)
	}
	f.depth++
	defer func() { f.depth-- }()
	if err := f.writeText(opening); err != nil {
		return err
	}
	_, isDict := container.(*starlark.Dict)
	record, isStruct := container.(*starlarkstruct.Struct)
	index := 0
	err := VisitElements(container, func(element starlark.Value) error {
		prefix := ", "
		if index == 0 {
			prefix = ""
		} else if isDict && index%2 == 1 {
			prefix = ": "
		}
		if isStruct {
			name, _ := record.AttrAt(index)
			prefix += name + " = "
		}
		index++
		if err := f.writeText(prefix); err != nil {
			return err
		}
		return f.formatValue(element)
	})
	if err != nil {
		return err
	}
	return f.writeText(closing)
}

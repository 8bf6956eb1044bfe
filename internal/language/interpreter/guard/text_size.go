package guard

import (
	"encoding/json"
	"errors"
	"iter"
	"slices"
	"strconv"
	"strings"

	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"

	"allstop/internal/base/limits"
	"allstop/internal/language/interpreter/value"
)

// This file computes the size of a formatted text before the interpreter creates it.

const (
	// exactTextSize is the estimated size of a text from which its escapes and fields are counted.
	exactTextSize = 64 << 10
	// maxFloatTextSize is the length of the longest float under %f or %d.
	maxFloatTextSize = 320
)

// templateField is a replacement field of % or format. argument is nil if it is missing, which the interpreter reports.
type templateField struct {
	argument starlark.Value
	// conversion is the letter after % or !.
	conversion byte
}

// reserveTemplate reserves the result of a template with fields, whose size is at most about estimatedSize without escapes.
func (m *Meter) reserveTemplate(template string, estimatedSize int, fields iter.Seq[templateField]) error {
	if estimatedSize < exactTextSize || m.OmitsResultCharges {
		return m.reserveResult(estimatedSize)
	}
	size := len(template)
	for field := range fields {
		fieldSize, err := m.measureField(field, limits.ObjectSize-size)
		if err != nil {
			return err
		}
		size += fieldSize
		if err := checkObjectSize(size); err != nil {
			return err
		}
	}
	return m.reserveResult(size)
}

// measureField returns a size above sizeLimit if the text of field has one.
func (m *Meter) measureField(field templateField, sizeLimit int) (int, error) {
	switch argument := field.argument.(type) {
	case nil:
		return 0, nil
	case starlark.String:
		if field.conversion != 'r' {
			return len(argument), m.ChargeBytes(stepSize)
		}
	case starlark.Float:
		if !strings.ContainsRune("rseEgG", rune(field.conversion)) {
			return maxFloatTextSize, m.ChargeBytes(stepSize)
		}
	}
	size, err := value.MeasureText(field.argument, sizeLimit, m)
	if errors.Is(err, value.ErrTruncated) {
		return size, nil
	}
	return size, err
}

// listPercentFields lists the fields of `template % right`.
func listPercentFields(template string, right starlark.Value) iter.Seq[templateField] {
	arguments, isTuple := right.(starlark.Tuple)
	if !isTuple {
		arguments = starlark.Tuple{right}
	}
	return func(yield func(templateField) bool) {
		for index, rest := 0, template; ; rest = rest[1:] {
			if _, rest, _ = strings.Cut(rest, "%"); rest == "" {
				return
			} else if rest[0] == '%' {
				continue
			}
			var argument starlark.Value
			if dict, isDict := right.(*starlark.Dict); isDict && rest[0] == '(' {
				var key string
				key, rest, _ = strings.Cut(rest[1:], ")")
				argument, _, _ = dict.Get(starlark.String(key))
			} else if index < len(arguments) {
				argument = arguments[index]
			}
			if index++; rest == "" || !yield(templateField{argument, rest[0]}) {
				return
			}
		}
	}
}

// listFormatFields lists the fields of template.format(arguments, keywords).
func listFormatFields(template string, arguments starlark.Tuple, keywords []starlark.Tuple) iter.Seq[templateField] {
	return func(yield func(templateField) bool) {
		named := map[string]starlark.Value{}
		for _, keyword := range keywords {
			named[string(keyword[0].(starlark.String))] = keyword[1]
		}
		for nextIndex, rest := 0, template; ; {
			if _, rest, _ = strings.Cut(rest, "{"); rest == "" {
				return
			} else if rest[0] == '{' {
				rest = rest[1:]
				continue
			}
			var name string
			name, rest, _ = strings.Cut(rest, "}")
			name, conversion, _ := strings.Cut(strings.TrimSuffix(name, ":"), "!")
			field := templateField{named[name], (conversion + "s")[0]}
			index, err := strconv.Atoi(name)
			if name == "" {
				index, err, nextIndex = nextIndex, nil, nextIndex+1
			}
			if err == nil && index >= 0 && index < len(arguments) {
				field.argument = arguments[index]
			}
			if !yield(field) {
				return
			}
		}
	}
}

// measureJSONTexts returns the size of the strings, field names and long integers in the JSON of v, whose expansion has been checked.
func (m *Meter) measureJSONTexts(v starlark.Value) (size int, err error) {
	var visitValue func(v starlark.Value) error
	visitValue = func(v starlark.Value) error {
		switch v := v.(type) {
		case starlark.String:
			// The encoder leaves <, > and & as they are in a string of printable ASCII.
			isPrintable := !strings.ContainsFunc(string(v), func(character rune) bool { return character < ' ' || character > 0x7f })
			for chunk := range slices.Chunk(value.GetTextBytes(string(v)), copiedPartSize) {
				if isPrintable {
					size += len(strconv.Quote(string(chunk))) - len(`""`)
				} else {
					quoted, _ := json.Marshal(string(chunk))
					size += len(quoted) - len(`""`)
				}
				if err := m.ChargeBytes(len(chunk)); err != nil {
					return err
				}
			}
			size += len(`"",`)
		case starlark.Int:
			size += value.GetBitLength(v) / 3
		case *starlarkstruct.Struct:
			for index := range v.Len() {
				name, _ := v.AttrAt(index)
				if err := visitValue(starlark.String(name)); err != nil {
					return err
				}
			}
		}
		if err := checkObjectSize(size); err != nil {
			return err
		}
		if err := m.ChargeBytes(value.ElementSize); err != nil {
			return err
		}
		return value.VisitElements(v, visitValue)
	}
	err = visitValue(v)
	return size, err
}

// checkJoin reserves the result of separator.join(iterable), and returns the argument for that call.
func (m *Meter) checkJoin(separator string, iterable starlark.Iterable) (starlark.Value, error) {
	size := 0
	elements := meteredIterable{Iterable: iterable, meter: m, checkElement: func(element starlark.Value) error {
		elementSize := len(separator) + max(starlark.Len(element), 0)
		size += elementSize
		if err := checkObjectSize(size); err != nil {
			return err
		}
		return m.ChargeBytes(elementSize)
	}}
	if m.OmitsResultCharges {
		return elements, nil
	}
	if err := elements.checkAllElements(); err != nil {
		return iterable, err
	}
	return iterable, m.reserveResult(size)
}

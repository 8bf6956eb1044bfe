package value

import (
	"encoding/json"
	"fmt"
	"math"
	"unicode/utf8"

	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"
)

// AppendJSON appends the JSON form of a decoded value, which is acyclic. A value or dict key that
// JSON lacks, such as text that is not UTF-8, becomes a string that holds its repr.
func AppendJSON(data []byte, v starlark.Value) []byte {
	switch v := v.(type) {
	case starlark.NoneType:
		return append(data, "null"...)
	case starlark.Bool:
		return fmt.Append(data, bool(v))
	case starlark.Int:
		return append(data, v.String()...)
	case starlark.Float:
		if number := float64(v); !math.IsNaN(number) && !math.IsInf(number, 0) {
			return append(data, v.String()...)
		}
	case Artifact:
		return fmt.Appendf(data, `{"digest":"%x","size":%d}`, v.Ref.GetDigest(), v.Ref.GetSize())
	case *starlark.Dict:
		data = append(data, '{')
		formatKey := chooseKeyFormat(v)
		for key, element := range v.Entries() {
			data = appendMember(data, formatKey(key), element)
		}
		return closeContainer(data, '}')
	case *starlarkstruct.Struct:
		data = append(data, '{')
		for name, field := range v.Entries() {
			data = appendMember(data, name, field)
		}
		return closeContainer(data, '}')
	case starlark.Iterable:
		data = append(data, '[')
		for element := range starlark.Elements(v) {
			data = append(AppendJSON(data, element), ',')
		}
		return closeContainer(data, ']')
	}
	return appendString(data, formatText(v))
}

// chooseKeyFormat selects repr if two keys, such as 1 and "1", would otherwise have one name.
func chooseKeyFormat(dict *starlark.Dict) func(starlark.Value) string {
	names := make(map[string]struct{}, dict.Len())
	for key := range dict.Entries() {
		names[formatText(key)] = struct{}{}
	}
	if len(names) < dict.Len() {
		return starlark.Value.String
	}
	return formatText
}

func appendMember(data []byte, name string, element starlark.Value) []byte {
	return append(AppendJSON(append(appendString(data, name), ':'), element), ',')
}

func closeContainer(data []byte, closing byte) []byte {
	if last := len(data) - 1; data[last] == ',' {
		data = data[:last]
	}
	return append(data, closing)
}

func formatText(v starlark.Value) string {
	if text, isText := GetText(v); isText && utf8.ValidString(text) {
		return text
	}
	return v.String()
}

func appendString(data []byte, text string) []byte {
	quoted, _ := json.Marshal(text) // Marshalling a string cannot fail.
	return append(data, quoted...)
}

// GetText returns the content of a string or bytes.
func GetText(v starlark.Value) (text string, isText bool) {
	switch v := v.(type) {
	case starlark.String:
		return string(v), true
	case starlark.Bytes:
		return string(v), true
	}
	return "", false
}

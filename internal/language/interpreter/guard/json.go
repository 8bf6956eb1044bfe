package guard

import (
	"fmt"

	"go.starlark.net/lib/json"
	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"

	"allstop/internal/base/limits"
	"allstop/internal/language/interpreter/value"
)

func newJSONModule() *starlarkstruct.Module {
	members := json.Module.Members
	return &starlarkstruct.Module{Name: "json", Members: starlark.StringDict{
		"decode":        wrapBuiltin(members["decode"], checkJSONDecoding),
		"encode":        wrapBuiltin(members["encode"], checkJSONEncoding),
		"encode_indent": wrapBuiltin(members["encode_indent"], checkJSONEncoding),
		"indent":        wrapBuiltin(members["indent"], checkJSONIndentation),
	}}
}

// jsonShape summarizes a JSON text, which need not be valid.
type jsonShape struct{ depth, elementCount, objectCount int }

func (m *Meter) scanJSON(text string) (jsonShape, error) {
	var shape jsonShape
	const chargeInterval = pollSteps * stepSize
	depth, digitCount, chargedSize, isInString := 0, 0, 0, false
	for index := 0; index < len(text); index++ {
		if index >= chargedSize+chargeInterval {
			chargedSize = index
			if err := m.ChargeBytes(chargeInterval); err != nil {
				return shape, err
			}
		}
		character := text[index]
		if digitCount++; isInString || character < '0' || character > '9' {
			digitCount = 0
		}
		switch {
		case digitCount > digitLimit:
			return shape, fmt.Errorf("a number has more than the limit of %d digits", digitLimit)
		case character == '"':
			isInString = !isInString
		case isInString && character == '\\':
			index++
		case isInString:
		case character == '[' || character == '{':
			if depth++; depth > limits.NestingDepth {
				return shape, fmt.Errorf("the text is nested deeper than the limit of %d levels", limits.NestingDepth)
			}
			shape.depth = max(shape.depth, depth)
			shape.elementCount += 2
			if character == '{' {
				shape.objectCount++
			}
		case character == ']' || character == '}':
			depth = max(depth-1, 0)
		case character == ',':
			shape.elementCount++
		}
	}
	return shape, nil
}

func checkJSONDecoding(m *Meter, arguments starlark.Tuple, _ []starlark.Tuple) error {
	text, _ := starlark.AsString(getArgument(arguments, 0))
	shape, err := m.scanJSON(text)
	if err != nil {
		return err
	}
	m.trackSplitText(text)
	return m.reserveMemory(shape.elementCount*2*value.ElementSize + shape.objectCount*value.GetShallowSize(new(starlark.Dict)))
}

// measureIndentation bounds the text that the options prefix and indent add to a line at depth.
func measureIndentation(keywords []starlark.Tuple, depth int) int {
	size := 0
	for _, keyword := range keywords {
		size += multiplySizes(starlark.Len(keyword[1]), depth)
	}
	return size
}

func checkJSONIndentation(m *Meter, arguments starlark.Tuple, keywords []starlark.Tuple) error {
	text, _ := starlark.AsString(getArgument(arguments, 0))
	shape, err := m.scanJSON(text)
	if err != nil {
		return err
	}
	return m.reserveMemory(len(text) + multiplySizes(shape.elementCount, shape.depth+measureIndentation(keywords, shape.depth)))
}

func checkJSONEncoding(m *Meter, arguments starlark.Tuple, keywords []starlark.Tuple) error {
	// The encoder also expands iterables that hold no elements, such as a range.
	lineCount := 0
	e := expansion{meter: m, shouldEnter: func(v starlark.Value) bool {
		isContainer := value.IsContainer(v)
		if lineCount++; !isContainer && hasType[starlark.Iterable](v) {
			lineCount += min(max(starlark.Len(v), 0), maximumLength)
		}
		return isContainer
	}}
	if err := e.visitValue(getArgument(arguments, 0)); err != nil {
		return err
	}
	indentationSize := measureIndentation(keywords, e.maximumDepth)
	estimatedSize := max(e.size, multiplySizes(lineCount, value.ElementSize+indentationSize))
	if err := m.reserveMemory(estimatedSize); err != nil || estimatedSize < exactTextSize || m.OmitsResultCharges {
		return err
	}
	textSize, err := m.measureJSONTexts(getArgument(arguments, 0))
	if err != nil {
		return err
	}
	// The encoder fills a buffer, and copies that into its result.
	m.operationSize = 0
	return m.reserveResult(2 * max(estimatedSize, textSize+multiplySizes(lineCount, indentationSize)))
}

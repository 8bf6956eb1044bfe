package gdbmi

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"allstop/internal/base/safetext"
)

// This file gives the children of a variable object the names and texts that GDB's print gives them.

// maxSummarySize is the size in bytes after which a summary lists no further child.
const maxSummarySize = 200

// maxSliceSize bounds the bytes of the listed elements of one array.
const maxSliceSize = 256 << 20

// placeholderPattern matches what a variable object has in place of the value of a structure, a container or an array.
var placeholderPattern = regexp.MustCompile(`^(\{\.\.\.\}|\[\d+\])$`)

// formatChild returns the text of child, whose own children are grandchildren.
func (f Frame) formatChild(ctx context.Context, child variable, grandchildren []variable) string {
	if child.object == "" || !placeholderPattern.MatchString(child.Value) {
		return child.Value
	}
	if !child.hasNoPath {
		// An anonymous member has an empty path.
		path, err := f.Session.RunCommand(ctx, "-var-info-path-expression %s", QuoteArgument(child.object))
		if expression := path.GetField("path_expr").Text; err == nil && expression != "" {
			if printed, err := f.runCommand(ctx, "-data-evaluate-expression", QuoteArgument(expression)); err == nil {
				return safetext.EscapeLines(printed.GetField("value").Text)
			}
		}
	}
	return summarizeChildren(child, grandchildren)
}

func summarizeChildren(parent variable, children []variable) string {
	var texts []string
	size := 0
	for _, child := range children {
		if size > maxSummarySize {
			texts = append(texts, "...")
			break
		}
		text := child.Name + " = " + child.Value
		if parent.displayHint == "array" || strings.HasPrefix(parent.Value, "[") {
			text = child.Value
		}
		texts, size = append(texts, text), size+len(text)
	}
	return "{" + strings.Join(texts, ", ") + "}"
}

// pairEntries takes the children of a map, which alternate between a key and its value, and names each value by its key.
func (f Frame) pairEntries(ctx context.Context, children []variable) (entries []variable) {
	for ; len(children) >= 2; children = children[2:] {
		key, value := children[0], children[1]
		if placeholderPattern.MatchString(key.Value) {
			if members, err := f.listChildren(ctx, key); err == nil {
				key.Value = summarizeChildren(key, members)
			}
		}
		value.Name = "[" + safetext.EscapeLine(key.Value) + "]"
		entries = append(entries, value)
	}
	return entries
}

// shortenArray replaces a long array by its first maxChildCount elements. GDB creates an object for each element, whatever range is listed.
func (f Frame) shortenArray(ctx context.Context, array variable) (_ variable, isShortened bool, _ error) {
	if array.isDynamic || array.hasNoPath || array.childCount <= maxChildCount || !strings.HasSuffix(array.Type, "]") {
		return array, false, nil
	}
	path, err := f.Session.RunCommand(ctx, "-var-info-path-expression %s", QuoteArgument(array.object))
	if err != nil {
		return array, false, err
	}
	// The operator @ reads the elements, which can exceed the size that is worth printing.
	var object Value
	err = f.Session.runWithSetting(ctx, "max-value-size", fmt.Sprint(maxSliceSize), fmt.Sprint(printedValueSize), func() (err error) {
		object, err = f.runCommand(ctx, "-var-create", "- * "+QuoteArgument(fmt.Sprintf("(%s)[0]@%d", path.GetField("path_expr").Text, maxChildCount)))
		return err
	})
	return newVariable(array.Name, object), true, err
}

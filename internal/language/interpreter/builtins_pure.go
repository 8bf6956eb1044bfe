package interpreter

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"strings"

	"go.starlark.net/starlark"

	"allstop/internal/base/limits"
	"allstop/internal/language/interpreter/source"
	"allstop/internal/language/interpreter/value"
)

func getParam(c call) (starlark.Value, error) {
	var name string
	var defaultValue starlark.Value = starlark.None
	if err := c.unpackArguments("name", &name, "default?", &defaultValue); err != nil {
		return nil, err
	}
	text, isSet := c.getProgram().params[name]
	switch defaultValue.(type) {
	case starlark.NoneType, starlark.String:
		if isSet {
			return starlark.String(text), nil
		}
	case starlark.Int:
		if number, isValid := new(big.Int).SetString(text, 10); isValid {
			return starlark.MakeBigInt(number), nil
		} else if isSet {
			return nil, fmt.Errorf("parameter %s is %q; expected a decimal int", name, text)
		}
	case starlark.Bool:
		switch strings.ToLower(text) {
		case "true", "1", "yes", "on":
			return starlark.True, nil
		case "false", "0", "no", "off":
			return starlark.False, nil
		}
		if isSet {
			return nil, fmt.Errorf("parameter %s is %q; expected a bool: true or false", name, text)
		}
	default:
		return nil, newTypeError("default", defaultValue, "a string, int, bool or None")
	}
	return defaultValue, nil
}

func convertPath(parameter string, v starlark.Value) (string, error) {
	text, err := convertString(parameter, v)
	if err != nil {
		return "", err
	}
	path, err := source.CleanPath(text)
	if err != nil {
		return "", fmt.Errorf("%s: %w", parameter, err)
	}
	return path, nil
}

// runLookup blocks the thread while lookup reads the workspace. As in any call that blocks, a stop can then interrupt its statement.
func (c call) runLookup(lookup func() (starlark.Value, error)) (starlark.Value, error) {
	if t := c.getThread(); t != nil {
		defer func(endStep uint64) { t.assignmentEndStep = endStep }(t.assignmentEndStep)
		t.assignmentEndStep = 0
	}
	return c.meter.RunLookup(lookup)
}

func getSource(c call) (starlark.Value, error) {
	var text string
	if err := c.unpackArguments("path", &text); err != nil {
		return nil, err
	}
	path, err := source.CleanPath(text)
	if err != nil {
		return nil, err
	}
	program := c.getProgram()
	findSource := func() (starlark.Value, error) {
		ref, err := program.workspace.GetSource(path)
		if err == nil {
			program.hasReadWorkspace.Store(true)
		}
		return value.Artifact{Ref: ref}, err
	}
	if program.hasReadWorkspace.Load() {
		return findSource()
	}
	return c.runLookup(findSource)
}

func globSources(c call) (starlark.Value, error) {
	if err := c.unpackKeywords(); err != nil {
		return nil, err
	}
	patterns, err := convertElements("patterns", c.arguments, convertPath)
	if err != nil {
		return nil, err
	}
	workspace := c.getProgram().workspace
	list, err := c.runLookup(func() (starlark.Value, error) {
		paths, err := workspace.GlobSources(patterns)
		elements := make([]starlark.Value, len(paths))
		for index, path := range paths {
			elements[index] = starlark.String(path)
		}
		return starlark.NewList(elements), err
	})
	if err != nil {
		return nil, err
	}
	return list, c.meter.ChargeBytes(starlark.Len(list) * value.EntrySize)
}

func unpackContent(c call) (string, error) {
	var content starlark.Value
	if err := c.unpackArguments("content", &content); err != nil {
		return "", err
	}
	text, isText := value.GetText(content)
	if !isText {
		return "", newTypeError("content", content, "a string or bytes")
	}
	return text, nil
}

func computeSHA256(c call) (starlark.Value, error) {
	const chunkSize = 16 << 10
	content, err := unpackContent(c)
	hash := sha256.New()
	chunk := make([]byte, min(len(content), chunkSize))
	for content != "" && err == nil {
		size := copy(chunk, content)
		hash.Write(chunk[:size])
		content, err = content[size:], c.meter.ChargeBytes(size)
	}
	return starlark.String(hex.EncodeToString(hash.Sum(nil))), err
}

func getCurrentThread(c call) (starlark.Value, error) {
	t := c.getThread()
	if e, isEvaluation := c.meter.GetObserver().(*evaluator); isEvaluation {
		t = e.thread
	}
	if t == nil {
		return nil, c.newImpurityError()
	}
	return t.self, c.unpackArguments()
}

// formatLine returns the text of print or fail.
func formatLine(c call) (string, error) {
	separator := " "
	if err := c.unpackKeywords("sep?", &separator); err != nil {
		return "", err
	}
	return c.meter.FormatArguments(c.arguments, separator, limits.LogLineSize)
}

func failThread(c call) (starlark.Value, error) {
	// Unlike print, the interpreter's fail shows the repr of bytes.
	for index, argument := range c.arguments {
		if content, isBytes := argument.(starlark.Bytes); isBytes {
			c.arguments[index] = starlark.String(content[:min(len(content), limits.LogLineSize)].String())
		}
	}
	text, err := formatLine(c)
	if errors.Is(err, value.ErrTruncated) {
		text += "..."
	} else if err != nil {
		return nil, err
	}
	return nil, errors.New("fail: " + text)
}

package interpreter

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"path"

	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter/source"
	"allstop/internal/language/interpreter/value"
)

// bareOutputPath is the path of a result that is an artifact itself.
const bareOutputPath = "result"

// ListOutputs returns every artifact in a build's result, by its clean relative path: the dict keys,
// struct fields and indexes that lead to it. A key that is no such path is an error if it leads to
// an artifact, and so is a path that two different artifacts have or that is a directory of another.
func ListOutputs(encoded *pb.Value) (map[string]*pb.ArtifactRef, error) {
	decoded, err := decodeForDisplay(encoded, nil)
	if err != nil {
		return nil, err
	}
	lister := outputLister{outputs: map[string]*pb.ArtifactRef{}, claims: map[string]string{}}
	if err := lister.visitValue(decoded); err != nil {
		return nil, fmt.Errorf("cannot write the artifacts of the result: %w", err)
	}
	return lister.outputs, nil
}

type outputLister struct {
	outputs map[string]*pb.ArtifactRef
	// claims has the expression of the first artifact at or below each path.
	claims map[string]string
	// steps lead from the result to the present value.
	steps []outputStep
}

// outputStep selects a part of a container.
type outputStep struct {
	// key is a dict key or an index, or the string of a field if isField.
	key     starlark.Value
	isField bool
}

func (l *outputLister) visitValue(v starlark.Value) error {
	switch v := v.(type) {
	case value.Artifact:
		return l.addOutput(v)
	case *starlark.Dict:
		for key, element := range v.Entries() {
			if err := l.visitPart(outputStep{key: key}, element); err != nil {
				return err
			}
			if err := l.visitKey(key); err != nil {
				return err
			}
		}
	case *starlarkstruct.Struct:
		for name, field := range v.Entries() {
			if err := l.visitPart(outputStep{key: starlark.String(name), isField: true}, field); err != nil {
				return err
			}
		}
	case starlark.Iterable:
		index := 0
		for element := range starlark.Elements(v) {
			if err := l.visitPart(outputStep{key: starlark.MakeInt(index)}, element); err != nil {
				return err
			}
			index++
		}
	}
	return nil
}

func (l *outputLister) visitPart(step outputStep, part starlark.Value) error {
	l.steps = append(l.steps, step)
	err := l.visitValue(part)
	l.steps = l.steps[:len(l.steps)-1]
	return err
}

// visitKey adds the artifacts in a dict key, which have no name but their digest.
func (l *outputLister) visitKey(key starlark.Value) error {
	var parts []starlark.Value
	switch key := key.(type) {
	case value.Artifact:
		return l.visitPart(outputStep{key: starlark.String(hex.EncodeToString(key.Ref.GetDigest()))}, key)
	case starlark.Tuple:
		parts = key
	case *starlarkstruct.Struct:
		for _, field := range key.Entries() {
			parts = append(parts, field)
		}
	}
	for _, part := range parts {
		if err := l.visitKey(part); err != nil {
			return err
		}
	}
	return nil
}

func (l *outputLister) addOutput(artifact value.Artifact) error {
	outputPath, expression, err := l.formatSteps()
	if err != nil {
		return err
	}
	if other := l.outputs[outputPath]; other != nil {
		if (value.Artifact{Ref: other}).GetIdentity() == artifact.GetIdentity() {
			return nil
		}
		return fmt.Errorf("%s and %s are different artifacts with the same path %q", l.claims[outputPath], expression, outputPath)
	}
	if below, found := l.claims[outputPath]; found {
		return newDirectoryConflict(outputPath, expression, below)
	}
	l.outputs[outputPath], l.claims[outputPath] = artifact.Ref, expression
	for directory := path.Dir(outputPath); directory != "."; directory = path.Dir(directory) {
		if l.outputs[directory] != nil {
			return newDirectoryConflict(directory, l.claims[directory], expression)
		}
		if _, found := l.claims[directory]; found {
			break
		}
		l.claims[directory] = expression
	}
	return nil
}

func newDirectoryConflict(outputPath, fileExpression, belowExpression string) error {
	return fmt.Errorf("the path %q is both the file %s and a directory of %s", outputPath, fileExpression, belowExpression)
}

// formatSteps returns the path of the present value, and an expression for it such as result["lib"][0].
func (l *outputLister) formatSteps() (outputPath, expression string, err error) {
	expression = "result"
	for _, step := range l.steps {
		name, isString := starlark.AsString(step.key)
		if !isString {
			name = step.key.String()
		}
		if step.isField {
			expression += "." + name
		} else {
			expression += "[" + step.key.String() + "]"
		}
		if name, err = source.CleanPath(name); err != nil {
			return "", "", fmt.Errorf("%.400s: %w", expression, err)
		}
		outputPath = path.Join(outputPath, name)
	}
	return cmp.Or(outputPath, bareOutputPath), expression, nil
}

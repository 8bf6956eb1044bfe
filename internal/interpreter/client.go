package interpreter

import (
	"encoding/json"
	"fmt"
	"math"

	"go.starlark.net/starlark"

	"allstop/internal/interpreter/source"
	"allstop/internal/interpreter/value"
	"allstop/internal/pb"
)

// The functions of this file display encoded values without loading the program.

func decodeForDisplay(encoded *pb.Value, functions []*pb.Function) (starlark.Value, error) {
	return value.Codec{Functions: value.FunctionNames(functions)}.DecodeValue(encoded)
}

// FormatValue returns the Starlark repr of a value.
func FormatValue(encoded *pb.Value, functions []*pb.Function) (string, error) {
	decoded, err := decodeForDisplay(encoded, functions)
	if err != nil {
		return "", err
	}
	return value.FormatValue(decoded, math.MaxInt, nil)
}

// QueryValue answers the path, start and count of query for a value.
func QueryValue(encoded *pb.Value, functions []*pb.Function, query *pb.Query) *pb.QueryResult {
	decoded, err := decodeForDisplay(encoded, functions)
	if err != nil {
		return &pb.QueryResult{Error: err.Error()}
	}
	return value.InspectVariable(value.Variable{Value: decoded}, query)
}

// ConvertToJSON returns the JSON form of a build's result.
func ConvertToJSON(encoded *pb.Value, functions []*pb.Function) (json.RawMessage, error) {
	decoded, err := decodeForDisplay(encoded, functions)
	if err != nil {
		return nil, err
	}
	return value.AppendJSON(nil, decoded), nil
}

// ListOutputs returns the artifacts among the values of a dict, by key, and none for any other
// value. The keys are clean relative paths; one that would leave the output directory is an error.
func ListOutputs(encoded *pb.Value) (map[string]*pb.ArtifactRef, error) {
	decoded, err := decodeForDisplay(encoded, nil)
	if err != nil {
		return nil, err
	}
	outputs := map[string]*pb.ArtifactRef{}
	dict, isDict := decoded.(*starlark.Dict)
	if !isDict {
		return outputs, nil
	}
	for key, element := range dict.Entries() {
		artifact, isArtifact := element.(value.Artifact)
		if !isArtifact {
			continue
		}
		name, isString := starlark.AsString(key)
		if !isString {
			name = key.String()
		}
		path, err := source.CleanPath(name)
		if err != nil {
			return nil, fmt.Errorf("cannot write an artifact of the result: %w", err)
		}
		if outputs[path] != nil {
			return nil, fmt.Errorf("cannot write an artifact of the result: two keys name the path %q", path)
		}
		outputs[path] = artifact.Ref
	}
	return outputs, nil
}

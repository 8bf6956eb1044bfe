package interpreter

import (
	"encoding/json"
	"math"

	"go.starlark.net/starlark"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter/value"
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

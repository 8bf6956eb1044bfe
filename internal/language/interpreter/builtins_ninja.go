package interpreter

import (
	"go.starlark.net/starlark"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter/value"
	"allstop/internal/language/ninja"
)

// publishValue implements publish_value(value, text): a log line that carries value to the client.
func publishValue(t *Thread, c call) (starlark.Value, error) {
	var attachment starlark.Value
	var text string
	if err := c.unpackArguments("value", &attachment, "text", &text); err != nil {
		return nil, err
	}
	encoded, err := t.program.newCodec(t.meter).EncodeValue(attachment)
	if err != nil {
		return nil, err
	}
	const noticeSize = 64
	return t.performRequest(&pb.Request{Kind: &pb.Request_Print{Print: []byte(ShortenText(text, limits.LogLineSize-noticeSize))}, Attachment: encoded})
}

// parseDyndeps implements parse_dyndeps(file, text, edge_outputs), which is ninja.ParseDyndeps.
func parseDyndeps(c call) (starlark.Value, error) {
	var file, text string
	var lists starlark.Value
	if err := c.unpackArguments("file", &file, "text", &text, "edge_outputs", &lists); err != nil {
		return nil, err
	}
	size := len(text)
	edgeOutputs, err := convertElements("edge_outputs", lists, func(parameter string, list starlark.Value) ([]string, error) {
		size += 16 * max(starlark.Len(list), 1)
		if err := checkRequestSize(size); err != nil {
			return nil, err
		}
		return convertElements(parameter, list, convertString)
	})
	if err != nil {
		return nil, err
	}
	dyndeps, err := ninja.ParseDyndeps(file, text, edgeOutputs)
	if err != nil {
		return nil, err
	}
	records := make([]starlark.Value, len(dyndeps))
	for index, dyndep := range dyndeps {
		records[index] = newRecord(starlark.StringDict{
			"implicit_outputs": value.NewStringList(dyndep.ImplicitOutputs), "implicit_inputs": value.NewStringList(dyndep.ImplicitInputs),
			"restat": starlark.Bool(dyndep.Restat),
		})
	}
	return starlark.NewList(records), c.meter.ChargeBytes(size)
}

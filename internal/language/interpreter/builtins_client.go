package interpreter

import (
	"fmt"

	"go.starlark.net/starlark"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter/value"
)

// callClient implements call_client(payload, activity="receive").
func callClient(t *Thread, c call) (starlark.Value, error) {
	var payload starlark.Value
	activity := "receive"
	if err := c.unpackArguments("payload", &payload, "activity?", &activity); err != nil {
		return nil, err
	}
	if activity != "receive" && activity != "artifact" {
		return nil, fmt.Errorf(`activity is %.100q; expected "receive" or "artifact"`, activity)
	}
	return t.performClientCall(payload, &pb.ClientCallRequest{AwaitsArtifacts: activity == "artifact"})
}

// runOnClient implements run_on_client(payload).
func runOnClient(t *Thread, c call) (starlark.Value, error) {
	var payload starlark.Value
	if err := c.unpackArguments("payload", &payload); err != nil {
		return nil, err
	}
	return t.performClientCall(payload, &pb.ClientCallRequest{IsCommand: true})
}

// performClientCall completes request with payload, and returns the client's answer. Neither may contain a handle or a function.
func (t *Thread) performClientCall(payload starlark.Value, request *pb.ClientCallRequest) (starlark.Value, error) {
	codec := value.Codec{Meter: t.meter, IsDataOnly: true}
	encoded, err := codec.EncodeValue(payload)
	if err != nil {
		return nil, err
	}
	request.Payload = encoded.Data
	outcome, err := t.callHost(&pb.Request{Kind: &pb.Request_ClientCall{ClientCall: request}})
	if err != nil {
		return nil, err
	}
	return codec.DecodeValue(&pb.Value{Data: outcome.GetClientAnswer()})
}

package interpreter

import (
	"fmt"
	"unsafe"

	"go.starlark.net/starlark"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter/value"
)

func writeArtifact(t *Thread, c call) (starlark.Value, error) {
	content, err := unpackContent(c)
	if err != nil {
		return nil, err
	}
	if len(content) > limits.ReadSize {
		return nil, fmt.Errorf("content has %d bytes, which exceeds the limit of %d", len(content), limits.ReadSize)
	}
	// Nothing mutates a request, so threads that write the same string need no copies of it.
	outcome, err := t.callHost(&pb.Request{Kind: &pb.Request_WriteArtifact{WriteArtifact: value.GetTextBytes(content)}})
	return value.Artifact{Ref: outcome.GetArtifact()}, err
}

func flushArtifact(t *Thread, c call) (starlark.Value, error) {
	return publishArtifact(t, c, func(ref *pb.ArtifactRef) *pb.Request {
		return &pb.Request{Kind: &pb.Request_FlushArtifact{FlushArtifact: ref}}
	})
}

func syncArtifact(t *Thread, c call) (starlark.Value, error) {
	return publishArtifact(t, c, func(ref *pb.ArtifactRef) *pb.Request {
		return &pb.Request{Kind: &pb.Request_SyncArtifact{SyncArtifact: ref}}
	})
}

// publishArtifact performs the result of newRequest for the only argument of c, and returns that argument.
func publishArtifact(t *Thread, c call, newRequest func(*pb.ArtifactRef) *pb.Request) (starlark.Value, error) {
	var artifact value.Artifact
	if err := c.unpackArguments("artifact", &artifact); err != nil {
		return nil, err
	}
	_, err := t.callHost(newRequest(artifact.Ref))
	return artifact, err
}

func readArtifact(t *Thread, c call) (starlark.Value, error) {
	var artifact value.Artifact
	check := true
	if err := c.unpackArguments("artifact", &artifact, "check?", &check); err != nil {
		return nil, err
	}
	if artifact.Ref.GetKind() != pb.ArtifactKind_ARTIFACT_KIND_UNSPECIFIED {
		return nil, fmt.Errorf("the artifact is a %s; expected a file", artifact.GetKindName())
	}
	if size := artifact.Ref.GetSize(); size > limits.ReadSize {
		return nil, fmt.Errorf("the artifact has %d bytes, which exceeds the limit of %d; pass it to a command instead", size, limits.ReadSize)
	}
	outcome, err := t.callHost(&pb.Request{Kind: &pb.Request_ReadArtifact{ReadArtifact: artifact.Ref}})
	if outcome.GetLost() && !check {
		return starlark.None, nil
	}
	if err != nil {
		return nil, err
	}
	// Nothing mutates an outcome, so the string needs no copy.
	content := starlark.String(unsafe.String(unsafe.SliceData(outcome.GetContent()), len(outcome.GetContent())))
	return content, t.meter.ChargeResult(content)
}

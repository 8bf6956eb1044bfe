package executor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"weak"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/filetree"
	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/exec/backtrace"
	"allstop/internal/net/transport"
)

// Debug information names a source file as its compiler saw it, and compilers record no digest. Only the lineage of the
// program says which artifact had that name.

var errAmbiguousSource = errors.New("the inputs do not determine one content for the name")

// sourceTracer finds the sources of the programs among the inputs of one command. It does not keep the build in memory.
type sourceTracer struct {
	executor weak.Pointer[Executor]
	inputs   []*pb.CommandFile
}

// traceSource implements commanddebug.Subject.TraceSource.
func (t sourceTracer) traceSource(ctx context.Context, file string, modules []string, ownContent []byte, sizeLimit int) []byte {
	name := backtrace.TrimWorkDirectory(file)
	if path.IsAbs(name) {
		return ownContent
	}
	programs := slices.DeleteFunc(slices.Clone(t.inputs), func(input *pb.CommandFile) bool {
		return !slices.ContainsFunc(modules, func(module string) bool { return filetree.IsWithin(backtrace.TrimWorkDirectory(module), input.Path) })
	})
	isOwnProgram := len(programs) == 0
	if isOwnProgram {
		// The command has compiled or linked the program itself, from its own file of that name or from another input.
		programs = slices.DeleteFunc(slices.Clone(t.inputs), func(input *pb.CommandFile) bool { return filetree.IsWithin(name, input.Path) })
		if len(programs) < len(t.inputs) && ownContent == nil {
			return nil
		}
	}
	e := t.executor.Value()
	if e == nil {
		return nil
	}
	ref, err := e.findAncestorInput(ctx, programs, name)
	switch {
	case err != nil || ref.GetSize() > int64(sizeLimit):
		return nil
	case ref == nil:
		return ownContent
	}
	content, _ := e.Artifacts.ReadArtifact(ctx, e.Build, ref) // A stack is useful without its source.
	if isOwnProgram && ownContent != nil && !bytes.Equal(content, ownContent) {
		return nil
	}
	return content
}

// findAncestorInput returns the artifact that the commands behind files had as their input name, or nil if none had such an input.
func (e *Executor) findAncestorInput(ctx context.Context, files []*pb.CommandFile, name string) (found *pb.ArtifactRef, _ error) {
	inputs, err := e.listAncestorInputs(ctx, files, name)
	for _, input := range inputs {
		if input.Artifact.Kind != pb.ArtifactKind_ARTIFACT_KIND_UNSPECIFIED || found != nil && !bytes.Equal(found.Digest, input.Artifact.Digest) {
			return nil, errAmbiguousSource
		}
		found = input.Artifact
	}
	return found, err
}

// listAncestorInputs returns the inputs of the commands behind files that are or contain name.
func (e *Executor) listAncestorInputs(ctx context.Context, files []*pb.CommandFile, name string) (found []*pb.CommandFile, _ error) {
	for isVisited := map[string]bool{}; len(files) > 0; {
		var outputs []*pb.ArtifactRef
		for _, file := range files {
			if key := getLineageKey(file.Artifact); file.Artifact.Producer != nil && !isVisited[key] {
				isVisited[key], outputs = true, append(outputs, file.Artifact)
			}
		}
		inputs, err := e.listProducerInputs(ctx, outputs, name)
		if files = nil; err != nil {
			return nil, err
		}
		for _, input := range inputs {
			if filetree.IsWithin(name, input.Path) {
				found = append(found, input)
			}
			// A directory can also hold objects that earlier commands have compiled.
			if input.Path != name {
				files = append(files, input)
			}
		}
	}
	return found, nil
}

func getLineageKey(ref *pb.ArtifactRef) string {
	return fmt.Sprintf("%d/%d/%x", ref.GetProducer().GetShard(), ref.GetProducer().GetId(), ref.GetDigest())
}

// listProducerInputs returns the inputs of the commands that produced outputs, or errAmbiguousSource if one may have changed its input sourceName.
func (e *Executor) listProducerInputs(ctx context.Context, outputs []*pb.ArtifactRef, sourceName string) (inputs []*pb.CommandFile, err error) {
	var mutex sync.Mutex
	err = forEachInParallel(ctx, outputs, func(ctx context.Context, output *pb.ArtifactRef) error {
		response, err := e.fetchProducerInputs(ctx, output)
		if output.HasChangedInputs && slices.ContainsFunc(response.GetInputs(), func(input *pb.CommandFile) bool { return filetree.IsWithin(sourceName, input.Path) }) {
			return errAmbiguousSource
		}
		mutex.Lock()
		defer mutex.Unlock()
		inputs = append(inputs, response.GetInputs()...)
		return err
	})
	return inputs, err
}

func (e *Executor) fetchProducerInputs(ctx context.Context, output *pb.ArtifactRef) (*pb.ListInputsResponse, error) {
	if cached, isCached := e.producerInputs.Load(getLineageKey(output)); isCached {
		return cached.(*pb.ListInputsResponse), nil
	}
	owner := e.Host.FindShardOwner(ids.Shard(output.Producer.Shard))
	if owner == nil {
		return nil, fmt.Errorf("shard %d has no known owner", output.Producer.Shard)
	}
	response, err := transport.CallNode(ctx, e.Shared.Peers, owner.Name, func(ctx context.Context, connection grpc.ClientConnInterface) (*pb.ListInputsResponse, error) {
		return pb.NewLineageServiceClient(connection).ListInputs(ctx, &pb.ListInputsRequest{Build: e.Build, Artifact: output})
	})
	if status.Code(err) == codes.NotFound {
		return nil, errors.New("the program or a part of it has been synced, which discards the record of its inputs")
	} else if err == nil {
		e.producerInputs.Store(getLineageKey(output), response)
	}
	return response, err
}

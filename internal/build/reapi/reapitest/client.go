// Package reapitest is a client of the Remote Execution API for tests. It shares no code with the server.
package reapitest

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"cloud.google.com/go/longrunning/autogen/longrunningpb"
	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// Client has the methods of all services.
type Client struct {
	repb.ContentAddressableStorageClient
	repb.ActionCacheClient
	repb.ExecutionClient
	bytestream.ByteStreamClient
	// Metadata accompanies the calls that have NewContext.
	Metadata *repb.RequestMetadata
	t        testing.TB
}

// NewClient returns a client that ends with the test.
func NewClient(t testing.TB, address string) *Client {
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return &Client{
		repb.NewContentAddressableStorageClient(connection), repb.NewActionCacheClient(connection), repb.NewExecutionClient(connection),
		bytestream.NewByteStreamClient(connection), &repb.RequestMetadata{}, t,
	}
}

// NewContext returns a context with c.Metadata.
func (c *Client) NewContext() context.Context {
	encoded, err := proto.Marshal(c.Metadata)
	require.NoError(c.t, err)
	return metadata.AppendToOutgoingContext(c.t.Context(), "build.bazel.remote.execution.v2.requestmetadata-bin", string(encoded))
}

// ComputeDigest uses SHA-256.
func ComputeDigest(content string) *repb.Digest {
	return &repb.Digest{Hash: fmt.Sprintf("%x", sha256.Sum256([]byte(content))), SizeBytes: int64(len(content))}
}

// NewScript returns a command of the shell.
func NewScript(script string, outputs ...string) *repb.Command {
	return &repb.Command{
		Arguments: []string{"/bin/sh", "-c", script}, OutputPaths: outputs, EnvironmentVariables: []*repb.Command_EnvironmentVariable{{Name: "PATH", Value: "/usr/bin:/bin"}},
	}
}

// WriteResource sends one request for each chunk.
func (c *Client) WriteResource(name string, chunks ...[]byte) (committedSize int64, err error) {
	stream, err := c.Write(c.NewContext())
	require.NoError(c.t, err)
	offset := int64(0)
	for index, chunk := range chunks {
		// CloseAndRecv returns the error.
		_ = stream.Send(&bytestream.WriteRequest{ResourceName: name, WriteOffset: offset, Data: chunk, FinishWrite: index == len(chunks)-1})
		offset += int64(len(chunk))
	}
	response, err := stream.CloseAndRecv()
	return response.GetCommittedSize(), err
}

// ReadResource returns all data of the stream.
func (c *Client) ReadResource(request *bytestream.ReadRequest) (data []byte, _ error) {
	stream, err := c.Read(c.NewContext(), request)
	for err == nil {
		var response *bytestream.ReadResponse
		response, err = stream.Recv()
		data = append(data, response.GetData()...)
	}
	if errors.Is(err, io.EOF) {
		return data, nil
	}
	return data, err
}

// ReadContent fails the test unless the blob exists.
func (c *Client) ReadContent(d *repb.Digest) string {
	data, err := c.ReadResource(&bytestream.ReadRequest{ResourceName: fmt.Sprintf("blobs/%s/%d", d.Hash, d.SizeBytes)})
	require.NoError(c.t, err)
	return string(data)
}

// UploadContent returns the digest of content.
func (c *Client) UploadContent(content string) *repb.Digest {
	d := ComputeDigest(content)
	_, err := c.WriteResource(fmt.Sprintf("uploads/id/blobs/%s/%d", d.Hash, d.SizeBytes), append(slices.Collect(slices.Chunk([]byte(content), 1<<20)), nil)...)
	require.NoError(c.t, err)
	return d
}

// UploadMessage returns the digest of message.
func (c *Client) UploadMessage(message proto.Message) *repb.Digest {
	encoded, err := proto.Marshal(message)
	require.NoError(c.t, err)
	return c.UploadContent(string(encoded))
}

// UploadAction sets the digests of action. A nil root is empty.
func (c *Client) UploadAction(action *repb.Action, command *repb.Command, root *repb.Directory) *repb.Digest {
	action.CommandDigest, action.InputRootDigest = c.UploadMessage(command), c.UploadMessage(root)
	return c.UploadMessage(action)
}

// WaitForResponse takes the results of Execute or WaitExecution. Its error is that of the call, or else the status of the response.
func WaitForResponse(stream grpc.ServerStreamingClient[longrunningpb.Operation], err error) (*repb.ExecuteResponse, error) {
	var operation *longrunningpb.Operation
	for err == nil && !operation.GetDone() {
		operation, err = stream.Recv()
	}
	response := &repb.ExecuteResponse{}
	if err == nil {
		err = operation.GetResponse().UnmarshalTo(response)
	}
	if err != nil {
		return nil, err
	}
	return response, status.ErrorProto(response.Status)
}

// ExecuteAction returns what WaitForResponse does.
func (c *Client) ExecuteAction(d *repb.Digest) (*repb.ExecuteResponse, error) {
	return WaitForResponse(c.Execute(c.NewContext(), &repb.ExecuteRequest{ActionDigest: d}))
}

// RequireResult fails the test unless the command has run to its end, with any exit code.
func (c *Client) RequireResult(d *repb.Digest) *repb.ExecuteResponse {
	c.t.Helper()
	response, err := c.ExecuteAction(d)
	require.NoError(c.t, err)
	return response
}

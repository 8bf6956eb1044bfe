package reapi

import (
	"bytes"
	"context"
	"errors"
	"strconv"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func (s *server) FindMissingBlobs(ctx context.Context, request *repb.FindMissingBlobsRequest) (*repb.FindMissingBlobsResponse, error) {
	defer s.invocations.renewInvocation(ctx)()
	if err := checkDigestFunction(request.DigestFunction); err != nil {
		return nil, err
	}
	response := &repb.FindMissingBlobsResponse{}
	for _, message := range request.BlobDigests {
		if d, err := parseDigest(message); err != nil {
			return nil, err
		} else if !s.blobs.renewBlob(d) {
			response.MissingBlobDigests = append(response.MissingBlobDigests, message)
		}
	}
	return response, nil
}

var errBatchSize = newInvalidArgument("the batch exceeds max_batch_total_size_bytes, which is %d; use ByteStream", maxBatchSize)

// convertToStatus also takes nil.
func convertToStatus(err error) *status.Status {
	if err == nil {
		return status.New(codes.OK, "")
	}
	return status.Convert(err)
}

func (s *server) BatchUpdateBlobs(ctx context.Context, request *repb.BatchUpdateBlobsRequest) (*repb.BatchUpdateBlobsResponse, error) {
	defer s.invocations.renewInvocation(ctx)()
	if err := checkDigestFunction(request.DigestFunction); err != nil {
		return nil, err
	}
	totalSize := 0
	for _, blob := range request.Requests {
		if totalSize += len(blob.Data); totalSize > maxBatchSize {
			return nil, errBatchSize
		}
	}
	response := &repb.BatchUpdateBlobsResponse{}
	for _, blob := range request.Requests {
		d, err := parseDigest(blob.Digest)
		if err == nil && blob.Compressor != repb.Compressor_IDENTITY {
			err = newInvalidArgument("compressor is %v, expected IDENTITY in a batch", blob.Compressor)
		}
		if err == nil {
			_, err = s.blobs.storeBlob(bytes.NewReader(blob.Data), &d)
		}
		response.Responses = append(response.Responses, &repb.BatchUpdateBlobsResponse_Response{Digest: blob.Digest, Status: convertToStatus(err).Proto()})
	}
	return response, nil
}

func (s *server) BatchReadBlobs(ctx context.Context, request *repb.BatchReadBlobsRequest) (*repb.BatchReadBlobsResponse, error) {
	defer s.invocations.renewInvocation(ctx)()
	if err := checkDigestFunction(request.DigestFunction); err != nil {
		return nil, err
	}
	response, remainingSize := &repb.BatchReadBlobsResponse{}, int64(maxBatchSize)
	for _, message := range request.Digests {
		var content bytes.Buffer
		d, err := parseDigest(message)
		if err == nil {
			if remainingSize -= d.size; remainingSize < 0 {
				return nil, errBatchSize
			}
			if err = s.blobs.copyBlob(&content, d); err != nil {
				content.Reset()
			}
		}
		response.Responses = append(response.Responses, &repb.BatchReadBlobsResponse_Response{Digest: message, Data: content.Bytes(), Status: convertToStatus(err).Proto()})
	}
	return response, nil
}

// GetTree lists each distinct directory once, breadth first. A page token is an index in that order.
func (s *server) GetTree(request *repb.GetTreeRequest, stream repb.ContentAddressableStorage_GetTreeServer) error {
	defer s.invocations.renewInvocation(stream.Context())()
	root, err := parseDigest(request.RootDigest)
	if err := errors.Join(err, checkDigestFunction(request.DigestFunction)); err != nil {
		return err
	}
	firstIndex := 0
	if request.PageToken != "" {
		if firstIndex, err = strconv.Atoi(request.PageToken); err != nil {
			return newInvalidArgument("page_token is %.100q, expected a next_page_token", request.PageToken)
		}
	}
	page, pageSize := &repb.GetTreeResponse{}, int64(0)
	queue, isQueued := []digest{root}, map[digest]bool{root: true}
	for index := 0; index < len(queue); index++ {
		directory := &repb.Directory{}
		err := s.blobs.readMessage(queue[index], directory)
		if _, isMissing := errors.AsType[missingError](err); isMissing && index > 0 {
			continue
		} else if err != nil {
			return err
		}
		for _, child := range directory.Directories {
			if d, err := parseDigest(child.Digest); err != nil {
				return err
			} else if !isQueued[d] {
				queue, isQueued[d] = append(queue, d), true
			}
		}
		if index < firstIndex {
			continue
		}
		if count := len(page.Directories); count > 0 && (count == int(request.PageSize) || pageSize+queue[index].size > maxBatchSize) {
			page.NextPageToken = strconv.Itoa(index)
			if err := stream.Send(page); err != nil {
				return err
			}
			page, pageSize = &repb.GetTreeResponse{}, 0
		}
		page.Directories, pageSize = append(page.Directories, directory), pageSize+queue[index].size
	}
	return stream.Send(page)
}

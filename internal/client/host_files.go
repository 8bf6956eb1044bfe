package client

import (
	"context"

	"allstop/internal/pb"
)

// FindReplacedFiles returns those of files that no node has.
func (c *Client) FindReplacedFiles(ctx context.Context, files []*pb.HostFile) ([]*pb.HostFile, error) {
	replaced, err := CallMethod(ctx, c, pb.NewHostFileServiceClient, pb.HostFileServiceClient.FindReplacedFiles, &pb.HostFileList{Files: files})
	return replaced.GetFiles(), err
}

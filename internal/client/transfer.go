package client

import (
	"context"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/store/artifact"
)

// Downloader downloads the outputs of one build.
type Downloader = artifact.Downloader

// Download is the transfer of one output.
type Download = artifact.Download

// callGateway implements artifact.GatewayCaller.
func (c *Client) callGateway(ctx context.Context, affinity uint64, call Call) error {
	return c.router.routeRequest(ctx, request{build: noBuild, affinity: affinity, call: call})
}

// UploadInputs is artifact.UploadInputs through all controllers.
func (c *Client) UploadInputs(ctx context.Context, build ids.Build, sources []artifact.Source) ([]*pb.ArtifactRef, error) {
	return artifact.UploadInputs(ctx, c.callGateway, build, sources)
}

// NewDownloader returns a downloader that uses all controllers, until ctx ends.
func (c *Client) NewDownloader(ctx context.Context, build ids.Build) *Downloader {
	return artifact.NewDownloader(ctx, c.callGateway, build)
}

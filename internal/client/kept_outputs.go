package client

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter"
)

// keptResultCount is the number of builds whose outputs stay in the user's cache directory.
const keptResultCount = 10

// KeepOutputs copies the artifacts of result, which a temporary cluster is about to delete, to a new
// directory in the user's cache directory. It returns a line that says where they are, or why they
// are lost, and "" if result has no artifact.
func (c *Client) KeepOutputs(ctx context.Context, result *pb.Value) string {
	if len(result.GetArtifacts()) == 0 {
		return ""
	}
	directory, err := createKeptDirectory()
	if err == nil {
		// Keys that are no usable paths must not cost the content.
		if outputs, listErr := interpreter.ListOutputs(result); listErr != nil || writeOutputs(ctx, c.DownloadArtifact, outputs, directory) != nil {
			err = writeOutputs(ctx, c.DownloadArtifact, listOutputsByDigest(result), directory)
		}
	}
	if err != nil {
		return fmt.Sprintf("The result's artifacts end with the temporary cluster, because saving them failed: %v", err)
	}
	return fmt.Sprintf("The cluster is temporary, so the result's artifacts were saved in %s", directory)
}

func listOutputsByDigest(result *pb.Value) map[string]*pb.ArtifactRef {
	outputs := map[string]*pb.ArtifactRef{}
	for _, ref := range result.GetArtifacts() {
		outputs[fmt.Sprintf("%x", ref.GetDigest())] = ref
	}
	return outputs
}

// createKeptDirectory also removes the oldest such directories. Their names sort by time.
func createKeptDirectory() (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	parent := filepath.Join(cacheDirectory, "allstop", "outputs")
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return "", err
	}
	entries, err := os.ReadDir(parent)
	if err != nil {
		return "", err
	}
	for _, entry := range entries[:max(0, len(entries)+1-keptResultCount)] {
		_ = os.RemoveAll(filepath.Join(parent, entry.Name())) // The next build tries again.
	}
	return os.MkdirTemp(parent, time.Now().UTC().Format("20060102T150405.000Z-"))
}

package reapi

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/status"

	"allstop/internal/build/reapi/reapitest"
)

func TestAllDamagedInputsAreRequestedAtOnce(t *testing.T) {
	f, root := startServer(t, 0), &repb.Directory{}
	for index := range 5 {
		root.Files = append(root.Files, &repb.FileNode{Name: fmt.Sprint(index), Digest: f.UploadContent(fmt.Sprint(index))})
	}
	action, blobs := f.UploadAction(&repb.Action{}, reapitest.NewScript("true"), root), blobDirectory(filepath.Join(f.directory, "blobs"))
	damageInputs := func(content string) {
		for _, file := range root.Files {
			require.NoError(t, os.WriteFile(blobs.getPath(computeDigest([]byte(file.Name))), []byte(content), 0o600))
		}
	}
	damageInputs("\x00")
	_, err := f.ExecuteAction(action)
	require.Len(t, status.Convert(err).Details()[0].(*errdetails.PreconditionFailure).Violations, len(root.Files))

	damageInputs("")
	response, err := f.FindMissingBlobs(f.NewContext(), &repb.FindMissingBlobsRequest{BlobDigests: []*repb.Digest{root.Files[0].Digest}})
	require.NoError(t, err)
	require.Len(t, response.MissingBlobDigests, 1)
}

func TestFailedStartOfABuildIsRepeated(t *testing.T) {
	errOutage, startCount := errors.New("no controller answers"), 0
	table := &invocationTable{invocations: map[string]*invocation{}, config: Config{StartBuild: func() (Build, error) {
		if startCount++; startCount == 1 {
			return nil, errOutage
		}
		return localBuild{}, nil
	}}}
	v, leave := table.enterInvocation("")
	defer leave()
	for _, expected := range []error{errOutage, nil, nil} {
		_, err := v.getBuild()
		require.Equal(t, expected, err)
	}
	require.Equal(t, 2, startCount)
}

package reapi

import (
	"testing"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/stretchr/testify/require"

	"allstop/internal/build/reapi/reapitest"
)

func TestLinkIntoTheInputRootBecomesRelative(t *testing.T) {
	f := startServer(t, 0)
	command := reapitest.NewScript("ln -s $PWD/input first; ln -s $PWD/input a/b/second; ln -s $PWD third; ln -s /bin/sh fourth", "first", "a/b/second", "third", "fourth")
	targets := map[string]string{}
	for _, link := range f.RequireResult(f.UploadAction(&repb.Action{}, command, nil)).Result.OutputSymlinks {
		targets[link.Path] = link.Target
	}
	require.Equal(t, map[string]string{"first": "input", "a/b/second": "../../input", "third": ".", "fourth": "/bin/sh"}, targets)
}

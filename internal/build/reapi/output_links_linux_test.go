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

func TestOnlyBazelBeforeVersion8GetsACodePointForEachByte(t *testing.T) {
	f := startServer(t, 0)
	for tool, expected := range map[[2]string]string{{"bazel", "7.7.1"}: "cafÃ©", {"bazel", "9.0.0"}: "café", {"bazel", "10.0.0"}: "café", {"other", "1.0"}: "café"} {
		f.Metadata.ToolDetails = &repb.ToolDetails{ToolName: tool[0], ToolVersion: tool[1]}
		command := reapitest.NewScript("ln -s café link # "+tool[1], "link")
		require.Equal(t, expected, f.RequireResult(f.UploadAction(&repb.Action{}, command, nil)).Result.OutputSymlinks[0].Target, tool)
	}
}

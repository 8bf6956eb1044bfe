package debugger

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestAliasesOfANativeFileNameNoOtherFileOfTheCheckout(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "src"), 0o755))
	for _, name := range []string{"util.c", "src/util.c", "src/only.c"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o644))
	}
	checkout, breakpoint := NewCheckout(&pb.Program{}, directory, true), &pb.Breakpoint{}
	checkout.SetNativeFile(breakpoint, filepath.Join(directory, "src/util.c"), nil)
	require.Contains(t, breakpoint.FileAliases, "src/util.c")
	require.NotContains(t, breakpoint.FileAliases, "util.c")
	checkout.SetNativeFile(breakpoint, "src/only.c", nil)
	require.Contains(t, breakpoint.FileAliases, "only.c")
}

func TestNamesOfTheProgramAreNotNative(t *testing.T) {
	program := &pb.Program{Functions: []*pb.Function{{Name: "main"}}}
	for name, expected := range map[string]bool{
		"main": false, "native:main": true, "parse": true, "a::Box<int>::~Box": true, "Box::operator[]": true, "a.o": false, "lib.star:main": false, "": false,
	} {
		require.Equal(t, expected, IsNativeFunction(program, name), name)
	}
}

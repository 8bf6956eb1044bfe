package sourcecheck_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/build/sourcecheck"
)

func TestSourceOfAnActionIsItsCompiledAndUnwithheldContent(t *testing.T) {
	if _, err := exec.LookPath("cc"); err != nil {
		t.Skip(err)
	}
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	root, workspace := t.TempDir(), t.TempDir()
	for name, content := range map[string]string{"main.c": "#include \"key.h\"\nint main(void) { return key; }\n", "key.h": "int key;\n", "other.c": "int other;\n"} {
		require.NoError(t, os.WriteFile(filepath.Join(root, name), []byte(content), 0o644))
		require.NoError(t, os.WriteFile(filepath.Join(workspace, name), []byte(content), 0o644))
	}
	runAction := func(script, output string, inputs ...string) {
		command := exec.Command("sh", "-c", script)
		command.Dir = root
		require.NoError(t, command.Run())
		for index, name := range inputs {
			inputs[index] = filepath.Join(root, name)
		}
		canSendFile := func(path string) bool { return filepath.Base(path) != "key.h" }
		require.NoError(t, sourcecheck.RecordAction([]string{filepath.Join(root, output)}, inputs, root, workspace, canSendFile))
	}
	checker := sourcecheck.NewChecker(sourcecheck.Config{Directory: root, Workspace: workspace})
	hasSource := func(program, name string) bool {
		info, err := os.Stat(filepath.Join(root, program))
		require.NoError(t, err)
		frame := &pb.NativeFrame{File: "/proc/self/cwd/" + name, Module: filepath.Join(root, program), ModuleModifiedNs: info.ModTime().UnixNano()}
		return checker.ReadCompiledSource(t.Context(), frame) != nil
	}
	runAction("cc -g -c main.c", "main.o", "main.c", "key.h")
	runAction("cc main.o -o whole", "whole", "main.o")
	runAction("cc -g -c other.c && cc main.o other.o -o partial", "partial", "main.o", "other.o")
	runAction("cp other.o other.po && cc main.o other.po -o renamed", "renamed", "main.o", "other.po")
	runAction("cc -g -S other.c && cc -Wl,--build-id=md5 main.o other.s -o assembled", "assembled", "main.o", "other.s")
	require.False(t, hasSource("renamed", "main.c"), "other.po has no record")
	require.False(t, hasSource("assembled", "main.c"), "other.s has no record")
	for index, assembly := range []string{".text\n.local extra\nextra: nop\n", "# 1 \"main.c\"\nnop\n", ".file 1 \"main.c\"\n.loc 1 1\nnop\n", ".include \"other.s\"\n"} {
		require.NoError(t, os.WriteFile(filepath.Join(root, "extra.s"), []byte(assembly), 0o644))
		runAction("cc -g -c extra.s", "extra.o", "extra.s")
		runAction("cc main.o extra.o -o extended"+strconv.Itoa(index), "extended"+strconv.Itoa(index), "main.o", "extra.o")
		require.Equal(t, index == 0, hasSource("extended"+strconv.Itoa(index), "main.c"), assembly)
	}
	require.True(t, hasSource("whole", "main.c"))
	require.False(t, hasSource("whole", "key.h"), "the file is withheld")
	require.False(t, hasSource("whole", "other.c"), "the file is no input")
	require.False(t, hasSource("partial", "main.c"), "other.o has no record")
	require.NoError(t, os.WriteFile(filepath.Join(workspace, "main.c"), []byte("// Edited.\n"), 0o644))
	require.False(t, hasSource("whole", "main.c"))
}

//go:build linux

package commandclassifier

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newSystemClassifier(t *testing.T, directory string, variables ...string) *Classifier {
	compiler, err := exec.LookPath("gcc")
	if err != nil {
		t.Skip("PATH has no gcc")
	}
	classifier, err := NewClassifier(Config{Directory: directory, Environment: append(variables, "PATH="+directory+":"+filepath.Dir(compiler))})
	require.NoError(t, err)
	return classifier
}

func TestProgramThatTheBuildInstallsIsExamined(t *testing.T) {
	for _, name := range []string{"gcc", "as"} {
		directory, request := t.TempDir(), Request{Command: "gcc -c main.c"}
		require.NoError(t, os.Chtimes(directory, time.Unix(1, 0), time.Unix(1, 0)))
		classifier := newSystemClassifier(t, directory)
		require.Empty(t, classifier.ClassifyCommand(request).LocalReason)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("#!/bin/sh\n"), 0o755))
		require.Equal(t, []string{name}, classifier.ClassifyCommand(request).MissingPatterns)
	}
}

func TestVariablesThatChangeOutputsAreNotDropped(t *testing.T) {
	require.Equal(t, "/proc/self/cwd", newSystemClassifier(t, t.TempDir(), "PWD=/proc/self/cwd").GetVariables()["PWD"])
	classifier := newSystemClassifier(t, t.TempDir(), "CXX_MODULE_MAPPER=modules.map")
	require.Equal(t, "CXX_MODULE_MAPPER is set", classifier.ClassifyCommand(Request{Command: "gcc -c main.cc"}).LocalReason)
}

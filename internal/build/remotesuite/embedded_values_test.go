package remotesuite

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMaskedValueIsSentInsideNoOther(t *testing.T) {
	environment := newNodeEnvironment([]string{
		"TOKEN=the secret", `MAKEFLAGS= -- TOKEN=the\ secret`, "CFLAGS=-DKEY='the secret'", "BRANCH=main", "CXXFLAGS=-Dmain=start", "GDM_LANG=en_US.UTF-8", "LANG=en_US.UTF-8",
	}, nil)
	require.NotContains(t, strings.Join(append(environment.private, environment.tools...), " "), "secret")
	require.Equal(t, []string{"BRANCH", "CFLAGS", "GDM_LANG", "MAKEFLAGS", "TOKEN"}, environment.maskedNames)
	require.Empty(t, environment.localReason)

	entries, names := environment.maskedValues.maskTestEntries([]string{"BRANCH=main-2", "HEADER=Bearer the secret", "OTHER=main"})
	require.Equal(t, []string{"BRANCH=" + maskedValue, "HEADER=" + maskedValue, "OTHER=main"}, entries)
	require.Equal(t, []string{"BRANCH", "HEADER"}, names)

	environment = newNodeEnvironment([]string{"TOKEN=the-secret", "PYTEST_ADDOPTS=--token=the-secret"}, nil)
	require.NotContains(t, strings.Join(environment.tools, " "), "secret")
	require.Contains(t, environment.localReason, "PYTEST_ADDOPTS")
}

func TestNameOfAnEnvironmentInPathKeepsNoTestLocal(t *testing.T) {
	require.Empty(t, newNodeEnvironment([]string{"CONDA_DEFAULT_ENV=myproject", "PATH=/opt/conda/envs/myproject/bin:~/.dotnet/tools"}, nil).localReason)
}

func TestMaskedValueIsSentOnlyInsideAnExistingPath(t *testing.T) {
	directory := t.TempDir()
	values := maskedValues{"TOKEN": "the-secret", "PROJECT": t.Name()}
	require.Equal(t, "TOKEN", values.findEmbedded("REQUEST", "/v1/status?token=the-secret"))
	require.Equal(t, "TOKEN", values.findEmbedded("LD_LIBRARY_PATH", "/usr:"+directory+"/the-secret"))
	require.Equal(t, "TOKEN", values.findEmbedded("MAKEFLAGS", ` -- TOKEN+=the\-secret`))
	require.Contains(t, directory, t.Name())
	require.Empty(t, values.findEmbedded("OUTPUT", directory+"/absent/result"))
}

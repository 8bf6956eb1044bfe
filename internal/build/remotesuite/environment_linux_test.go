package remotesuite

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyVariablesThatCanHoldASecretAreMasked(t *testing.T) {
	environment := newNodeEnvironment([]string{
		"EMPTY=", "FLAG=True", "JOBS=128", "TOOL=sh", "DIRECTORIES=/usr::/etc", "EDITOR=vim -f", "ADDED=word", "ASAN_OPTIONS=a=1",
		"PIN=1234", "TOKEN=word", "KEY=/Qx7/absent", "MIXED=/usr:word", "LINES_OF_TEXT=1\nword",
	}, map[string]string{"ADDED": "word"})
	require.Equal(t, []string{"KEY", "LINES_OF_TEXT", "MIXED", "PIN", "TOKEN"}, environment.maskedNames)
	require.Subset(t, environment.private, []string{"TOKEN=" + maskedValue, "ADDED=word", "EDITOR=vim -f"})
	require.Equal(t, []string{"ASAN_OPTIONS=a=1"}, environment.tools)
}

func TestNamesAreFoundAcrossTheChunksOfAFile(t *testing.T) {
	search := &nameSearch{names: []string{"DEPLOY_TOKEN", "KEY", "PIN"}}
	for paddingSize := 64<<10 - 40; paddingSize < 64<<10+2; paddingSize++ {
		names, err := search.listMentions(strings.NewReader(strings.Repeat(" ", paddingSize) + "xDEPLOY_TOKENx ENOKEY KEYS $PIN"))
		require.NoError(t, err)
		require.Equal(t, []string{"DEPLOY_TOKEN", "PIN"}, names, paddingSize)
	}
}

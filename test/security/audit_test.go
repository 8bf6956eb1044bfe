//go:build linux

package security_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

func TestAuditRecordsSurviveACrashAfterTheirActions(t *testing.T) {
	t.Parallel()
	p := startPool(t)
	build, _ := p.submitIdleBuild(p.ConfigPath)
	expected := []string{"submit"}
	for _, calls := range [][][]string{
		{{"pause", build}, {"restart", build, "1"}, {"resume", build}},
		{{"share", build, "guest"}, {"share", build, "guest", "--remove"}, {"kill", build}},
	} {
		for _, arguments := range calls {
			p.RunAllstop(arguments...).RequireSuccess(t)
			expected = append(expected, arguments[0])
		}
		p.KillMember("controller-0")
		p.StartMembers()
	}
	var actions []string
	output := p.RunAllstop("audit", build, "--json").RequireSuccess(t)
	for _, record := range harness.DecodeJSON[struct{ Records []struct{ Action string } }](t, output).Records {
		actions = append(actions, record.Action)
	}
	require.Equal(t, expected, actions)
}

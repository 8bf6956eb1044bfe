package identity

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func FuzzIssuedSubjectSurvivesParsing(f *testing.F) {
	authority, err := CreateAuthority(f.TempDir())
	require.NoError(f, err)
	f.Add("user", "alice@example.com")
	f.Add("user", "alice,OU=administrator")
	f.Fuzz(func(t *testing.T, role, name string) {
		bundle, err := authority.IssueBundle(Role(role), name, time.Hour)
		if err != nil {
			return
		}
		credentials, err := ParseCredentials(bundle)
		require.NoError(t, err)
		require.Equal(t, Role(role), credentials.GetIdentity().Role)
		require.Equal(t, name, credentials.GetIdentity().Name)
	})
}

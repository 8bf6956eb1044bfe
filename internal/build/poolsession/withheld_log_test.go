//go:build linux

package poolsession

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWithheldLogIsRemovedOnlyAfterItsRetention(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	var expired, recent, current Session
	expired.withholdMessage("task", "text")
	recent.withholdMessage("task", "text")
	require.NoError(t, os.Chtimes(expired.withheldLog.path, time.Time{}, time.Now().Add(-withheldLogRetention-time.Hour)))
	current.withholdMessage("task", "text")
	require.NoFileExists(t, expired.withheldLog.path)
	require.FileExists(t, recent.withheldLog.path)
}

func TestWithheldLogWithoutAWritableCacheDirectory(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", os.DevNull)
	session := Session{Directory: t.TempDir()}
	require.Contains(t, session.withholdMessage("task", "secret"), "saved it in "+session.getStatePath(withheldDirectoryName))
	require.FileExists(t, session.withheldLog.path)

	notice := (&Session{Directory: os.DevNull}).withholdMessage("task", "secret")
	require.Contains(t, notice, "could not save it")
	require.NotContains(t, notice, "secret")
}

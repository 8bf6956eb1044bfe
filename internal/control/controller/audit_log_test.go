package controller

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

// The test replaces the default logger, so it is not parallel.
func TestRepeatedRequestLogsItsAuditRecord(t *testing.T) {
	c, record := startSoleController(t), &pb.AuditRecord{User: "ada", Action: "quota"}
	command := &pb.PoolCommand{Kind: &pb.PoolCommand_SetQuota{SetQuota: &pb.Quota{User: "bob"}}, AuditRecord: record}
	require.NoError(t, c.stampCommand(t.Context(), "quota bob", command))
	// The first controller fails before it logs the record.
	_, err := c.applyCommand(t.Context(), command)
	require.NoError(t, err)

	file, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	defer file.Close()
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(file, nil)))
	_, err = c.applyAuditedCommand(t.Context(), record, command)
	require.Error(t, err)
	log, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	require.Contains(t, string(log), "msg=audit user=ada action=quota")
	require.Len(t, c.state.ListAuditRecords(0), 1)
}

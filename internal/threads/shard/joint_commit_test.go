package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/threads/shard"
)

func TestRecordNeedsBothLogsUntilTheNewOneIsActive(t *testing.T) {
	s := shard.New(ids.MainShard, func(*pb.Record) {})
	s.ActivateLog()
	s.StartMain()
	s.SwitchLog()
	s.BeginJointCommits(0)
	for range 3 {
		s.RecordWait(ids.MainThread)
	}
	requireCommitted := func(expectedIndex uint64) {
		t.Helper()
		require.True(t, s.IsCommitted(expectedIndex))
		require.False(t, s.IsCommitted(expectedIndex+1))
	}
	requireCommitted(0)
	s.CommitPreviousRecords(2)
	requireCommitted(1)
	s.CommitRecords(3)
	requireCommitted(2)
	s.ActivateLog()
	requireCommitted(4)
}

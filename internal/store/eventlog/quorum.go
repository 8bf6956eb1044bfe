package eventlog

// BackupCount is the number of backups of a log, if the pool has as many nodes beside its writer. A log has one
// more if no BackupCount nodes let it survive both the loss of its writer's zone and that of the spot nodes.
const BackupCount = 3

// GetWriteQuorum returns how many of backupCount backups must hold an entry before it is committed. One slow or dead backup
// stalls nothing unless it is the only one.
// isCopy is pb.LogConfiguration.IsCopy. Such a log waits for all backups, so that any one of them can restore it.
func GetWriteQuorum(backupCount int, isCopy bool) int {
	if isCopy {
		return backupCount
	}
	return max(backupCount-1, 1)
}

// GetReadQuorum returns how many of backupCount backups include a member of every write quorum. Together they hold every
// committed entry, and once they are sealed no further entry commits.
func GetReadQuorum(backupCount int, isCopy bool) int {
	return backupCount - GetWriteQuorum(backupCount, isCopy) + 1
}

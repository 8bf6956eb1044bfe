package eventlog

// BackupCount is the number of backups of a log, if the pool has as many nodes beside its writer.
const BackupCount = 3

// GetWriteQuorum returns how many of backupCount backups must hold an entry before it is committed. One slow or dead backup
// stalls nothing unless it is the only one.
func GetWriteQuorum(backupCount int) int { return (backupCount + 1) / 2 }

// GetReadQuorum returns how many of backupCount backups include a member of every write quorum. Together they hold every
// committed entry, and once they are sealed no further entry commits.
func GetReadQuorum(backupCount int) int { return backupCount - GetWriteQuorum(backupCount) + 1 }

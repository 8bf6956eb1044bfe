package intercept

// FileStatus holds the fields of stat that differ between a test's client and its node.
type FileStatus struct {
	Device, Inode   uint64
	LinkCount       uint32
	UserID, GroupID uint32
	// Mode is st_mode.
	Mode uint32
}

// DirectoryEntry is a result of getdents.
type DirectoryEntry struct {
	Name  string
	Inode uint64
	// Mode has only the type of st_mode.
	Mode uint32
}

// StatusTranslator replaces the node's values in the results of a test's calls with those of its client. Its methods follow
// Handler.HandlePath for the same call. Their paths are as /proc shows them: without links, and with a suffix if the file is deleted.
type StatusTranslator interface {
	// TranslateStatus receives a file of the overlay if isInOverlay is set, and otherwise one of the kernel or the sandbox.
	// It returns false if the kernel's own result is right.
	TranslateStatus(tid int, path string, isInOverlay bool, status *FileStatus) (isTranslated bool, err error)
	// TranslateEntries receives a directory of the overlay.
	TranslateEntries(tid int, path string, entries []DirectoryEntry) error
}

// LayerInspector is a Handler that adds entries to the lower layer of the command's overlay while the command runs.
type LayerInspector interface {
	// IsUnchangedDirectory reports whether the directory at path, which is as in StatusTranslator, comes from the lower layer, and the
	// command has changed neither its attributes nor its entries.
	IsUnchangedDirectory(path string) bool
	// HasFinalVersion is false if a lookup of path could find a placeholder, or the file of an earlier command.
	HasFinalVersion(path string) bool
	// HandleStatusCall reports a call of the stat family for the file at path, which has mode. It returns the st_mode that the command must see.
	HandleStatusCall(path string, mode uint16) uint16
}

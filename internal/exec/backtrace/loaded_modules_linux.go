package backtrace

import (
	"debug/dwarf"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxRetainedModuleCount = 16
	// retentionTimeout bounds the time for which a mapping keeps the file system of an ended command allocated.
	retentionTimeout = 10 * time.Second
)

// loadedModule is a module with the tables that searches have parsed.
type loadedModule struct {
	*module
	files *debugFiles
	// matchedUnits has the units with code from the file of any query so far.
	matchedUnits map[*dwarf.Entry]*unitIndex
	// searches is indexed by the formatted result of SiteQuery.removeExpressions.
	searches map[string]*siteSearch
}

func (d *debugFiles) unmapFiles() {
	for _, file := range d.mappedFiles {
		_ = unix.Munmap(file.content) // It is a whole mapping.
	}
}

// moduleRetention keeps modules loaded while a user edits breakpoints, since every process waits for the sites after each edit.
// The users of a module hold mutex.
type moduleRetention struct {
	mutex sync.Mutex
	// modules is indexed by content.
	modules map[string]*retainedModule
}

type retainedModule struct {
	*loadedModule
	// descriptor is that of the mapped file, which had changeTime when it was retained.
	descriptor int
	changeTime unix.Timespec
	expiration *time.Timer
}

// findModule returns nil unless a module with contentKey is retained, and no command has written its file since.
func (r *moduleRetention) findModule(contentKey string) *loadedModule {
	retained := r.modules[contentKey]
	if retained == nil {
		return nil
	}
	var status unix.Stat_t
	if unix.Fstat(retained.descriptor, &status) != nil || status.Ctim != retained.changeTime {
		r.removeModule(contentKey)
		return nil
	}
	retained.expiration.Reset(retentionTimeout)
	return retained.loadedModule
}

// addModule takes over the mappings of loaded, which is mapped from file, unless it returns false.
func (r *moduleRetention) addModule(contentKey string, loaded *loadedModule, file *os.File) (isRetained bool) {
	var status unix.Stat_t
	if len(r.modules) == maxRetainedModuleCount || unix.Fstat(int(file.Fd()), &status) != nil {
		return false
	}
	descriptor, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return false
	}
	retained := &retainedModule{loadedModule: loaded, descriptor: descriptor, changeTime: status.Ctim}
	retained.expiration = time.AfterFunc(retentionTimeout, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.modules[contentKey] == retained {
			r.removeModule(contentKey)
		}
	})
	r.modules[contentKey] = retained
	return true
}

func (r *moduleRetention) removeModule(contentKey string) {
	retained := r.modules[contentKey]
	delete(r.modules, contentKey)
	retained.expiration.Stop()
	retained.files.unmapFiles()
	_ = unix.Close(retained.descriptor) // It is open for reading.
}

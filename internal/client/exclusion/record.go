package exclusion

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"allstop/internal/base/durablefile"
	"allstop/internal/base/filestamp"
)

const (
	stateDirectory = ".allstop"
	recordName     = stateDirectory + "/exclusions"
	recordHeader   = "allstop exclusions 1\n"
	entryFormat    = "%s %d %d %q\n"
)

// The kinds of entries, with the meanings of their two numbers. Times are Unix nanoseconds.
const (
	// kindTainted is a path that stays withheld until it is absent, or has one of the next two kinds.
	kindTainted = "tainted"
	// kindBuilt (inode, change time) is the output of a local command that has read no withheld file.
	kindBuilt = "built"
	// kindPublic (inode, change time) is a file whose content the pool has supplied, or gets with the command.
	kindPublic = "public"
	// kindWatched (inode, modification time) is a withheld file. It is tainted if a later invocation finds it at another path.
	kindWatched = "watched"
	// kindPeriod (start, end) taints each file whose change time it contains.
	kindPeriod = "period"
	// kindRunning (start, pid) is durable before a local command starts. Without a kindIdle of the same numbers, it is a period that lasts
	// until the next invocation, since the commands of a killed client may go on.
	kindRunning, kindIdle = "running", "idle"
)

type numberPair [2]int64

type entry struct {
	kind    string
	numbers numberPair
	path    string
}

// record is the append-only file that carries taint from one invocation to the next. Its paths are relative to the build directory.
type record struct {
	directory string
	// lock is shared by all invocations that append. Only its exclusive holder replaces the file.
	lock   *flock.Flock
	file   *os.File
	buffer []byte
	// err is the first error. Nothing is written after it.
	err error
}

func (r *record) getPath() string { return path.Join(r.directory, recordName) }

// readEntries must be followed by addEntry for all that is still needed, and then by openForAppending.
func (r *record) readEntries() (entries []entry) {
	r.lock = flock.New(r.getPath()+".lock", flock.SetPermissions(0o644))
	if r.err = durablefile.CreateDirectory(path.Dir(r.getPath()), 0o777); r.err != nil {
		return nil
	}
	if isLocked, _ := r.lock.TryLock(); !isLocked { // RLock reports the same errors.
		r.err = r.lock.RLock()
	}
	content, err := os.ReadFile(r.getPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	text, hasHeader := strings.CutPrefix(string(content), recordHeader)
	if err == nil && !hasHeader {
		err = fmt.Errorf("expected the header %q", recordHeader)
	}
	// A crash may have cut the last line.
	for line := range strings.Lines(text[:strings.LastIndexByte(text, '\n')+1]) {
		var e entry
		_, scanErr := fmt.Sscanf(line, entryFormat, &e.kind, &e.numbers[0], &e.numbers[1], &e.path)
		e.path = path.Join(r.directory, e.path)
		entries, err = append(entries, e), cmp.Or(err, scanErr)
	}
	if err != nil {
		r.err = fmt.Errorf("read %s: %w; remove it together with all files that were derived from excluded ones", r.getPath(), err)
	}
	return entries
}

func (r *record) openForAppending() {
	if r.err == nil && r.lock.Locked() {
		err := durablefile.ReplaceFile(r.getPath(), append([]byte(recordHeader), r.buffer...), 0o644)
		r.buffer, r.err = nil, errors.Join(err, r.lock.Unlock(), r.lock.RLock())
	}
	if r.err == nil {
		r.file, r.err = os.OpenFile(r.getPath(), os.O_WRONLY|os.O_APPEND, 0)
	}
}

func (r *record) addEntry(e entry) {
	relativePath, _ := filepath.Rel(r.directory, cmp.Or(e.path, r.directory)) // Both are absolute.
	r.buffer = fmt.Appendf(r.buffer, entryFormat, e.kind, e.numbers[0], e.numbers[1], relativePath)
}

func (r *record) flushEntries(isDurable bool) {
	if r.err == nil && len(r.buffer) > 0 {
		if _, r.err = r.file.Write(r.buffer); r.err == nil && isDurable {
			r.err = r.file.Sync()
		}
	}
	r.buffer = nil
}

// readClocks returns the earlier and the later of this machine's time and the change time that a file in the build directory gets now.
func (r *record) readClocks() (earlierNs, laterNs int64) {
	now := time.Now()
	if r.file == nil || os.Chtimes(r.getPath(), now, now) != nil {
		return now.Add(-filestamp.FineResolution).UnixNano(), now.UnixNano()
	}
	fileNs := cmp.Or(filestamp.ReadStamp(r.getPath()).ChangedNs, now.UnixNano())
	return min(fileNs, now.UnixNano()), max(fileNs, now.UnixNano())
}

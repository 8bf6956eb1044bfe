package exclusion

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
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
	// until the next invocation, since the commands of a killed client may go on. The path of a kindRunning is the address of a readQueryServer.
	kindRunning, kindIdle = "running", "idle"
	// kindUnexposed follows a kindRunning, with its numbers, if no withheld file exists. A kill then gives no period unless one exists later.
	kindUnexposed = "unexposed"
	// kindInvocation (start, end or 0) is a time in which all local commands of the build directory were observed.
	kindInvocation = "invocation"
	// kindLogged identifies a line of Ninja's log, or a version of the manifest, that needs no further period.
	kindLogged = "logged"
	// kindAudited (time, 0) is when the entries of kindLogged were complete.
	kindAudited = "audited"
)

type numberPair [2]int64

type entry struct {
	kind    string
	numbers numberPair
	path    string
}

// record is the append-only file that carries taint from one invocation to the next. Its paths are relative to directory.
type record struct {
	directory, path string
	// isReadOnly is set for a record that is neither locked nor written.
	isReadOnly bool
	// shared also get the entries that other build directories need. readOffset is that of readNewEntries.
	shared     []*record
	readOffset int64
	// lock is shared by all invocations that append. Only its exclusive holder replaces the file.
	lock   *flock.Flock
	file   *os.File
	buffer []byte
	// err is the first error. Nothing is written after it.
	err error
}

// readEntries must be followed by addEntry for all that is still needed, and then by openForAppending.
func (r *record) readEntries() (entries []entry) {
	r.lock = flock.New(r.path+".lock", flock.SetPermissions(0o644))
	if !r.isReadOnly {
		if r.err = durablefile.CreateDirectory(path.Dir(r.path), 0o777); r.err != nil {
			return nil
		}
		if isLocked, _ := r.lock.TryLock(); !isLocked { // RLock reports the same errors.
			r.err = r.lock.RLock()
		}
	}
	content, err := os.ReadFile(r.path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	text, hasHeader := strings.CutPrefix(string(content), recordHeader)
	if err == nil && !hasHeader {
		err = fmt.Errorf("expected the header %q", recordHeader)
	}
	return r.parseEntries(text, err)
}

// readNewEntries returns the entries that the open file has got since the last call, starting with its first.
func (r *record) readNewEntries() []entry {
	if r.err != nil || r.isReadOnly {
		return nil
	}
	r.readOffset = max(r.readOffset, int64(len(recordHeader)))
	content, err := io.ReadAll(io.NewSectionReader(r.file, r.readOffset, math.MaxInt64-r.readOffset))
	r.readOffset += int64(bytes.LastIndexByte(content, '\n') + 1)
	return r.parseEntries(string(content), err)
}

// parseEntries records err, which is that of the read, or else its own error.
func (r *record) parseEntries(text string, err error) (entries []entry) {
	// A crash may have cut the last line.
	for line := range strings.Lines(text[:strings.LastIndexByte(text, '\n')+1]) {
		var e entry
		_, scanErr := fmt.Sscanf(line, entryFormat, &e.kind, &e.numbers[0], &e.numbers[1], &e.path)
		e.path = path.Join(r.directory, e.path)
		entries, err = append(entries, e), cmp.Or(err, scanErr)
	}
	if err != nil {
		r.err = fmt.Errorf("read %s: %w; remove it together with all files that were derived from excluded ones", r.path, err)
	}
	return entries
}

func (r *record) openForAppending() {
	if r.isReadOnly {
		return
	}
	if r.err == nil && r.lock.Locked() {
		err := durablefile.ReplaceFile(r.path, append([]byte(recordHeader), r.buffer...), 0o644)
		r.buffer, r.err = nil, errors.Join(err, r.lock.Unlock(), r.lock.RLock())
	}
	if r.err == nil {
		r.file, r.err = os.OpenFile(r.path, os.O_RDWR|os.O_APPEND, 0)
	}
}

func (r *record) addEntry(e entry) {
	if r.isReadOnly {
		return
	}
	relativePath, _ := filepath.Rel(r.directory, cmp.Or(e.path, r.directory)) // Both are absolute.
	r.buffer = fmt.Appendf(r.buffer, entryFormat, e.kind, e.numbers[0], e.numbers[1], relativePath)
	if slices.Contains([]string{kindTainted, kindPeriod, kindRunning, kindUnexposed, kindIdle}, e.kind) {
		for _, shared := range r.shared {
			shared.addEntry(e)
		}
	}
}

func (r *record) flushEntries(isDurable bool) {
	if r.err == nil && len(r.buffer) > 0 {
		if _, r.err = r.file.Write(r.buffer); r.err == nil && isDurable {
			r.err = r.file.Sync()
		}
	}
	r.buffer = nil
	for _, shared := range r.shared {
		shared.flushEntries(isDurable)
	}
}

func (r *record) closeFiles() {
	for _, closed := range append(r.shared, r) {
		if closed.lock != nil {
			_, _ = closed.file.Close(), closed.lock.Close()
		}
	}
	r.err = fs.ErrClosed
}

// readClocks returns the earlier and the later of this machine's time and the change time that a file in the build directory gets now.
func (r *record) readClocks() (earlierNs, laterNs int64) {
	now := time.Now()
	if r.file == nil || os.Chtimes(r.path, now, now) != nil {
		return now.Add(-filestamp.FineResolution).UnixNano(), now.UnixNano()
	}
	fileNs := cmp.Or(filestamp.ReadStamp(r.path).ChangedNs, now.UnixNano())
	return min(fileNs, now.UnixNano()), max(fileNs, now.UnixNano())
}

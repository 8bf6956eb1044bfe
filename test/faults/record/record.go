// Package record defines the file in which the fault suite writes what it did and saw on one cluster:
// a JSON object on each line, in the order of completion. It contains observations, never conclusions.
package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"allstop/internal/base/ids"
	"allstop/test/dapclient"
	"allstop/test/faults/workload"
)

// FormatVersion is the version of the file format.
const FormatVersion = 1

// Entry is one observation, made between Start and End. One of the fields after IsCached is set.
type Entry struct {
	Start, End time.Time
	Build      string `json:",omitempty"`
	// IsCached marks a Snapshot that a debug adapter may have received before Start.
	IsCached bool `json:",omitempty"`

	Header     *Header             `json:",omitempty"`
	Submission *workload.Params    `json:",omitempty"`
	Request    *Request            `json:",omitempty"`
	Stopped    *dapclient.Stopped  `json:",omitempty"`
	Snapshot   *dapclient.Snapshot `json:",omitempty"`
	Inspection *Inspection         `json:",omitempty"`
	Download   *Download           `json:",omitempty"`
	Outcome    *Outcome            `json:",omitempty"`
	Fault      *Fault              `json:",omitempty"`
	LogProbe   *LogProbe           `json:",omitempty"`
	SyncProbe  *SyncProbe          `json:",omitempty"`
	// SilenceProbe is a thread of a stopped build whose node has been halted for 5 s.
	SilenceProbe *dapclient.Thread `json:",omitempty"`
	// NodeStates maps the names of nodes to their states in allstop nodes.
	NodeStates map[string]string `json:",omitempty"`
	// Console is the text of all output events that a debug adapter has sent during a build.
	Console string `json:",omitempty"`
	// IsClientSuspension says that the client of a Ninja build was halted from Start to End.
	IsClientSuspension bool `json:",omitempty"`
	// Timeout names something that did not happen although the suite waited for minutes.
	Timeout string `json:",omitempty"`
}

// Header is the first entry.
type Header struct {
	Version int
	Seed    uint64
	// IsExternal means that the record lacks the faults, because another process injected them.
	IsExternal bool
	// MaxClockSkew bounds the difference between the clocks of commands and of the recorder.
	MaxClockSkew time.Duration
}

// Actions of a Request.
const (
	ActionPause      = "pause"
	ActionBreakpoint = "breakpoint"
	ActionStep       = "step"
	ActionResume     = "resume"
	ActionRefresh    = "refresh"
	ActionRestart    = "restart"
	// ActionInspect is recorded only if it fails; otherwise the entry is a Snapshot.
	ActionInspect = "inspect"
)

// Request is a call of the command line or of the debug adapter.
type Request struct {
	Action string
	IsDAP  bool
	// Epoch is the last epoch that the caller had seen.
	Epoch  ids.Epoch
	Thread int    `json:",omitempty"`
	Error  string `json:",omitempty"`
}

// Inspection is what was read between two snapshots of the same epoch and revision.
type Inspection struct {
	Epoch    ids.Epoch
	Revision int
	// States holds, by thread id, the variable `state` as JSON, and Commands the Command scope.
	States, Commands map[int]string
	// Names holds the names of the response to the DAP request threads.
	Names map[int]string
	// Log summarizes each thread's lines. It is nil if the log was not read.
	Log map[int]LogSummary
	// Published records, by thread id, whether the output of a step that a task has not reached was downloadable.
	Published map[int]bool
	// Files has a digest of each file in the build directory of a Ninja build, by name.
	Files map[string]string `json:",omitempty"`
}

// LogLine is a line of allstop logs --json.
type LogLine struct {
	Thread     int    `json:"thread"`
	ThreadName string `json:"thread_name"`
	Node       string `json:"node"`
	Text       string `json:"text"`
}

// LogSummary identifies the first LineCount lines of a thread.
type LogSummary struct {
	LineCount int
	Digest    string
}

// AppendText returns the summary after one more line.
func (s LogSummary) AppendText(text string) LogSummary {
	return LogSummary{LineCount: s.LineCount + 1, Digest: workload.ComputeDigest(s.Digest + text)[:8]}
}

// Download is a download of an artifact whose sync had returned.
type Download struct{ Digest, ContentDigest, Error string }

// Outcome is the end of a build.
type Outcome struct {
	dapclient.Build
	Log   []LogLine
	Ticks []Ticks
	Ninja *NinjaOutcome `json:",omitempty"`
}

// NinjaOutcome is the build directory after a Ninja build: the content of its files by name, and the output of ninja -n.
type NinjaOutcome struct {
	Files  map[string]string
	DryRun string
}

// Ticks are the times, in Unix microseconds, at which one execution of a thread's command ran on Node.
type Ticks struct {
	Thread int
	Node   string
	Times  []int64
}

// Fault is an injected fault. The entry lasts from the injection until the cluster has healed.
type Fault struct {
	Kind, Target, Phase string
	Member              string
	IsNode              bool
	// IsCompanion is set in the entries of all but the first member of a group that has failed together.
	IsCompanion bool `json:",omitempty"`
	// Nobody heard from the member between DownStart and DownEnd, because it did not run or all that it
	// sent was dropped. Both are zero if there was no such time.
	DownStart, DownEnd time.Time
	// Failover and Repair are the times until a build had a new coordinator that answered, and until all
	// synced artifacts had three copies again. They are zero if they were not measured.
	Failover, Repair time.Duration
	Network          *NetworkFault `json:",omitempty"`
}

// NetworkFault is the part of a Fault that dropped or delayed packets between Start and End.
type NetworkFault struct {
	// Peers is the testnet selector of the hosts at the other end, and Direction is set for a cut.
	Peers, Direction string
	Start, End       time.Time
	// IsLasting means that the suite waited for builds to end before it removed the fault.
	IsLasting bool
	DropCount int64
}

// LogProbe holds the length of a build's log during one stop, before and after the return of Node,
// which was halted while its thread printed.
type LogProbe struct {
	Node                            string
	LineCountBefore, LineCountAfter int
}

// SyncProbe holds the number of nodes with a copy of an artifact when its sync was seen to have returned.
type SyncProbe struct {
	Digest    string
	CopyCount int
}

// Writer appends entries to a file. It is safe for concurrent use.
type Writer struct {
	mu   sync.Mutex
	file *os.File
	err  error
}

// CreateWriter starts the record at path.
func CreateWriter(path string, header Header) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	header.Version = FormatVersion
	writer := &Writer{file: file}
	writer.AppendEntry(Entry{Header: &header})
	return writer, nil
}

// AppendEntry writes entry. End defaults to the present time, and Start to End. Close returns any error.
func (w *Writer) AppendEntry(entry Entry) {
	if entry.End.IsZero() {
		entry.End = time.Now()
	}
	if entry.Start.IsZero() {
		entry.Start = entry.End
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.err = json.NewEncoder(w.file).Encode(entry)
	}
}

// Close ends the record.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.file.Close())
}

// Read returns the entries of the record at path, the first of which is the header.
func Read(path string) ([]Entry, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var entries []Entry
	for decoder := json.NewDecoder(file); ; {
		var entry Entry
		if err := decoder.Decode(&entry); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("read entry %d of %s: %w", len(entries)+1, path, err)
		}
		entries = append(entries, entry)
	}
	if len(entries) == 0 || entries[0].Header == nil || entries[0].Header.Version != FormatVersion {
		return nil, fmt.Errorf("%s does not start with a header of format version %d", path, FormatVersion)
	}
	return entries, nil
}

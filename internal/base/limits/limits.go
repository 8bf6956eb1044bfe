// Package limits states every limit that a user can reach, with its reason. A test checks that
// docs/limits.md gives the value of each.
package limits

// Limits on a build program. Each is several times what the largest known builds need.
const (
	// ValueSize bounds an encoded message, argument list or result, which is copied into event logs.
	ValueSize = 16 << 20
	// ValueDepth bounds the nesting of a value that crosses threads.
	ValueDepth = 200
	// ReadSize bounds read_artifact and write_artifact, whose content is a Starlark string.
	ReadSize = 64 << 20
	// LogLineSize bounds the text of one print.
	LogLineSize = 64 << 10
	// ThreadLogSize bounds the text of all prints of one thread, so that a flood of lines fails that thread alone.
	ThreadLogSize = 64 << 20
	// BuildLogSize bounds the text of all prints of a build.
	BuildLogSize = 256 << 20
	// LogpointSize bounds the messages of all logpoints of a build, which are stored with its log.
	LogpointSize = 256 << 20
	// TraceSize bounds the trace of a build: about 500,000 spans. Later ones are left out.
	TraceSize = 64 << 20
	// DiagnosticSize bounds the text of one warning or failure in a trace.
	DiagnosticSize = 64 << 10
	// TraceDiagnosticSize bounds all such texts of a build, so that they leave space for its other spans.
	TraceDiagnosticSize = 16 << 20
	// CommandOutputSize bounds each of a command's stdout and stderr, which are copied into event logs.
	CommandOutputSize = 4 << 20
	// SlotThreadCount and MinSlotThreadCount bound the share of a node's native threads that a command gets for each CPU slot.
	SlotThreadCount    = 4096
	MinSlotThreadCount = 128
	// CommandVolumeSize bounds the files that one command keeps in memory.
	CommandVolumeSize = 2 << 30
	// ShortageSeconds bounds how long a command that cannot move waits for the end of its node's shortage.
	ShortageSeconds = 120
	// BuildDiskSize bounds the files of one build's commands, and separately its artifacts, on a node whose disk is nearly full.
	BuildDiskSize = 32 << 30
	// ThreadDescriptionSize bounds the name and labels of a thread, which every stop reports.
	ThreadDescriptionSize = 8 << 10
	// LiveThreadCount bounds the threads of a build that have not ended.
	LiveThreadCount = 500_000
	// MessageWindow is the number of bytes that one thread may have sent to another without their
	// being received. Each message counts as its encoded size plus MessageOverhead.
	MessageWindow = 4 << 20
	// MessageOverhead approximates the memory that a pending message takes in addition to its value.
	MessageOverhead = 64
	// DefaultNodeCount is the number of nodes that a build spreads over unless it asks otherwise.
	DefaultNodeCount = 300
)

// Limits on the pool's replicated state, which every controller keeps in memory.
const (
	// NodeRecordSize bounds a node's name, address and labels, which every other node receives.
	NodeRecordSize = 16 << 10
	// SubmissionSize bounds a build's Starlark modules, parameters and options, which Raft replicates.
	SubmissionSize = 16 << 20
	// TotalProgramSize bounds the programs of all queued and running builds, which every Raft snapshot holds.
	// One of up to SmallProgramSize is accepted beyond it, so that large builds cannot lock out all others.
	TotalProgramSize = 256 << 20
	SmallProgramSize = 128 << 10
	// DefaultRunningBuildCount is the number of unended builds past which new ones queue.
	DefaultRunningBuildCount = 128
	// ClientSilenceHours is the default time for which the pool keeps the build or the debug session of a silent client,
	// and the time for which an attached client waits for the controllers.
	ClientSilenceHours = 2
	// QueuedBuildCount bounds the builds that wait for others to end.
	QueuedBuildCount = 1000
	// ReservationCount bounds the workspace uploads of one user that have no submitted build.
	ReservationCount = 1000
	// SharedUserCount bounds the users with whom one build is shared.
	SharedUserCount = 1000
	// InlineOutcomeSize bounds the result and error in the record of an ended build. Nodes store larger ones.
	InlineOutcomeSize = 8 << 10
	// AuditRecordCount is the number of recent audit records that can be listed. The logs have all.
	AuditRecordCount = 100_000
)

// Limits on what one thread can take from its node. A thread that exceeds one fails alone.
const (
	// SourceSize bounds one file of a build program.
	SourceSize = 4 << 20
	// SyntaxDepth bounds the depth of its syntax tree, to which each operator of a chain adds one.
	SyntaxDepth = 100_000
	// CallDepth bounds the call stack of a thread, which takes about 1.5 KB of Go stack for each call.
	CallDepth = 10_000
	// NestingDepth bounds the nesting of a value that is printed, compared, hashed or converted.
	NestingDepth = 1000
	// ObjectSize bounds one string or collection, and thereby the time of an operation that copies it.
	ObjectSize = 256 << 20
	// SearchSize bounds the bytes that one search in a list or tuple compares, since it cannot be cancelled.
	SearchSize = 4 << 30
	// ThreadMemory bounds the values that one thread can reach.
	ThreadMemory = 1 << 30
	// IntegerBits bounds a product of integers, whose multiplication and printing take superlinear time.
	IntegerBits = 1 << 20
	// TopLevelSteps bounds the top-level code of a build program, which every node of the build runs.
	TopLevelSteps = 500_000_000
	// EvaluationSteps bounds a debugger's expression or breakpoint condition.
	EvaluationSteps = 5_000_000
)

// Limits on artifacts and the workspace.
const (
	// ArtifactSize bounds one artifact, so that one output cannot fill the disks of several nodes.
	ArtifactSize = 16 << 30
	// WorkspaceSize bounds the sum of the sizes of a workspace's files.
	WorkspaceSize = 16 << 30
	// WorkspaceFileCount bounds the files of a workspace, whose manifest nodes hold in memory.
	WorkspaceFileCount = 400_000
)

// Limits on what is kept for replay.
const (
	// ArchiveSize bounds the recordings of the threads that have ended in one shard. Those of failed threads may take twice that.
	ArchiveSize = 256 << 20
	// ArchivedMailboxSize bounds the unreceived messages in the recording of a failed thread.
	ArchivedMailboxSize = 4 << 20
	// RecordedOutputSize bounds each of stdout and stderr of the frozen or failed command in a recording.
	RecordedOutputSize = 128 << 10
	// RecordedErrorSize bounds the failure in a recording, since every thread that joins a failed one repeats it.
	RecordedErrorSize = 8 << 10
	// NodeDumpSize bounds one node's part of a dump, or of the cut of a failed build, without what the node has spilled.
	NodeDumpSize = ReadSize
	// ClientDumpSize bounds the part of a client agent, which the coordinator stores together with the rest of the cut.
	ClientDumpSize = 16 << 20
	// CutFailureCount bounds the failed threads that the cut of a failed build lists.
	CutFailureCount = 1000
	// DumpFieldSize bounds each recording, and each element of the snapshot and the program, in a dump file. It exceeds the frame or part in which each arrives.
	DumpFieldSize = 2 * NodeDumpSize
	// DumpSize bounds a dump file.
	DumpSize = 16 << 30
)

// Limits on commands that have a tree or use the action cache.
const (
	// ObservedPathCount bounds the different paths that one command looks up, which its agent holds in memory.
	ObservedPathCount = 1_000_000
	// TreeChangeCount bounds the paths that one command writes or removes in its tree, which go into event logs.
	TreeChangeCount = 50_000
	// ViewCacheSize bounds the files that a node keeps for the views of later commands.
	ViewCacheSize = 8 << 30
	// CacheEntrySize bounds the compressed dependencies, stdout and stderr of a cached run.
	CacheEntrySize = 4 << 20
	// CachedRunCount is the number of runs of one command that the cache keeps. One message carries them all.
	CachedRunCount = 8
	// SharedRunCount is that number for a Ninja edge, over all users and versions of its declared inputs.
	SharedRunCount = 32
)

// Limits on debugging, which keep stops fast and the state that a coordinator saves in Raft small.
const (
	// DebugSessionCount bounds the debug sessions of one build, vanished ones included.
	DebugSessionCount = 128
	// BreakpointSetSize bounds the encoded breakpoints of one session: about 2,000 plain ones.
	BreakpointSetSize = 64 << 10
	// QuerySize bounds one request for variables, with its expression.
	QuerySize = 64 << 10
	// ReportedFrameCount bounds the innermost frames that a debugger is shown.
	ReportedFrameCount = 2000
	// DebugRequestSize bounds one Debug Adapter Protocol request. A full set of breakpoints takes a small fraction of it.
	DebugRequestSize = 4 << 20
	// BreakpointCount bounds the breakpoints of one client, unverified ones included.
	BreakpointCount = 2000
)

// Limits on the inspection of native commands, which bound its memory and the disk space of failures.
const (
	// NativeThreadCount bounds the threads of one command whose stacks are shown.
	NativeThreadCount = 2000
	// NativeFrameCount bounds the innermost frames of a native thread.
	NativeFrameCount = 256
	// NativeSourceSize bounds the source files that accompany the stacks of one command.
	NativeSourceSize = 4 << 20
	// CoreFileSize bounds the core file of a crash.
	CoreFileSize = 2 << 30
	// SavedMemorySize bounds the memory of a timed-out command whose core files are written, which delays the end of its thread.
	SavedMemorySize = 256 << 20
	// RetainedCommandCount and RetainedSize bound the commands of failed threads whose files one node keeps.
	RetainedCommandCount = 16
	RetainedSize         = 4 << 30
	// RetainedStackSize bounds the stacks and sources that one node keeps of the commands beyond those limits.
	RetainedStackSize = 64 << 20
	// RetainedTreeCount bounds the builds among them that have source trees, whose indexes stay in memory.
	RetainedTreeCount = 2
	// CommandSessionCount bounds the shells, GDB sessions and exports on one node.
	CommandSessionCount = 32
)

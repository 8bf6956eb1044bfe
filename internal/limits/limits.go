// Package limits states every limit that a user can reach. docs/limits.md lists them.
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
	// BuildLogSize bounds the text of all prints of a build.
	BuildLogSize = 256 << 20
	// LiveThreadCount bounds the threads of a build that have not ended.
	LiveThreadCount = 500_000
	// MessageWindow is the number of bytes that one thread may have sent to another without their
	// being received. Each message counts as its encoded size plus MessageOverhead.
	MessageWindow = 4 << 20
	// MessageOverhead approximates the memory that a pending message takes beside its value.
	MessageOverhead = 64
	// DefaultNodeCount is the number of nodes that a build spreads over unless it asks otherwise.
	DefaultNodeCount = 300
)

// Package workload holds the build program of the fault suite, and computes what a clean run of it
// produces without running it.
package workload

import (
	"crypto/sha256"
	_ "embed" // for Source
	"fmt"
	"strconv"
	"strings"
)

// Source is the build program.
//
//go:embed build.star
var Source string

// ProbeSource is the program of the probes.
//
//go:embed probes.star
var ProbeSource string

// These values repeat constants of Source.
const (
	RoundsPerLine      = 20
	RoundsPerSecond    = 40
	ReadsPerReader     = 2
	StepsPerCheckpoint = 3
	InitialChain       = "0"
)

// UnreachedStepOffset is the distance from a task's present step to one that no earlier attempt has reached.
// A restart goes back by at most the steps between two checkpoints.
const UnreachedStepOffset = StepsPerCheckpoint + 1

var outputSizes = []int{100, 4000, 40000, 300, 150000}

// Params are the parameters of one build.
type Params struct {
	// Nonce makes the build's artifacts differ from those of all other builds.
	Nonce                              string
	PeerCount, RoundCount, TickerCount int
	MessagesPerRound                   int
	TaskCount, StepCount               int
	// ChainCount is positive for a Ninja build, which uses only it, StepCount and Nonce.
	ChainCount int `json:",omitempty"`
	// SamplerCount is the number of threads that collect random command results.
	SamplerCount int
	// TickFile, unless empty, is where commands also append their timestamps, so that commands whose
	// results are discarded are observed too.
	TickFile string
}

// FormatArguments returns the parameters as arguments of allstop run.
func (p Params) FormatArguments() []string {
	return []string{
		"--param=nonce=" + p.Nonce, "--param=tick_file=" + p.TickFile,
		"--param=peer_count=" + strconv.Itoa(p.PeerCount), "--param=round_count=" + strconv.Itoa(p.RoundCount),
		"--param=task_count=" + strconv.Itoa(p.TaskCount), "--param=step_count=" + strconv.Itoa(p.StepCount),
		"--param=ticker_count=" + strconv.Itoa(p.TickerCount), "--param=messages_per_round=" + strconv.Itoa(p.MessagesPerRound),
		"--param=sampler_count=" + strconv.Itoa(p.SamplerCount),
	}
}

// Step is the outcome of one step of a task.
type Step struct{ Label, SyncedDigest, FlushedDigest string }

// ComputeSteps returns the steps of the task with the given index in a clean run.
func (p Params) ComputeSteps(index int) []Step {
	steps := make([]Step, p.StepCount)
	digest := ComputeDigest(fmt.Sprintf("%s %d", p.Nonce, index))
	for step := range steps {
		label, size := fmt.Sprintf("%d.%d", index, step), outputSizes[(index+step)%len(outputSizes)]
		digest = ComputeDigest(digest + "  -\n" + strings.Repeat(label+"\n", size/len(label))[:size])
		steps[step] = Step{Label: label, SyncedDigest: digest, FlushedDigest: ComputeDigest(digest + "  -\n")}
	}
	return steps
}

// ComputeDigest returns the hexadecimal SHA-256 of content.
func ComputeDigest(content string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(content))) }

// ExtendChain returns a peer's hash of its receive order after one more message.
func ExtendChain(chain string, sender, sequence int) string {
	return ComputeDigest(fmt.Sprintf("%s %d %d", chain, sender, sequence))[:8]
}

// IsPeer reports whether the thread called name exchanges numbered messages.
func IsPeer(name string) bool { return name == "main" || strings.HasPrefix(name, "peer-") }

// GetTaskIndex returns the index of the task called name, and false for any other thread.
func GetTaskIndex(name string) (int, bool) {
	suffix, isTask := strings.CutPrefix(name, "task-")
	index, err := strconv.Atoi(suffix)
	return index, isTask && err == nil
}

// IsRestartable reports whether the suite may restart the thread called name.
func IsRestartable(name string) bool {
	_, isTask := GetTaskIndex(name)
	return isTask || IsPeer(name) && name != "main" && !strings.HasPrefix(name, "peer-plain-")
}

// State is the variable `state` of a peer, task or sampler. The maps count messages by thread id. Attempted
// rises before a send, Sent after it, and Received after a receive.
type State struct {
	Round                     int
	Attempted, Sent, Received map[int]int
	Samples                   []string
}

// PeerResult is what a peer returns. An element of History is a received message, as
// "SENDER SEQUENCE SENDER_RECEIVE_COUNT SENDER_CHAIN".
type PeerResult struct {
	ID      int
	Sent    map[int]int
	History []string
}

// Result is what main returns.
type Result struct {
	Peers     []PeerResult
	Outputs   []struct{ Digest string }
	Collected []string
	// Samples holds each sampler's command results by its thread id.
	Samples map[int][]string
}

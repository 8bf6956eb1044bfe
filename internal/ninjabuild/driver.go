// Package ninjabuild runs a Ninja manifest on a pool.
//
// The client decides which edges are out of date, from the state file in the build directory. It uploads the source
// and build trees with a plan of those edges, and submits ninja.star, whose main thread schedules the plan. While
// that build runs, the client writes the outputs that it publishes and records what each command has read.
//
// Edges that need the user's machine run on the client, before or after such a round. journal/ninja.md has the reasons.
package ninjabuild

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"allstop/internal/client"
	"allstop/internal/ninja"
	"allstop/internal/pb"
)

// maxRegenerationCount is Ninja's limit.
const maxRegenerationCount = 100

// Options describe one invocation.
type Options struct {
	// Directory is the build directory. File is relative to it.
	Directory, File string
	Targets         []string
	// FailureLimit is the number of failures after which no edge starts; 0 for no limit.
	FailureLimit int
	// JobCount limits the edges that run at once. If it is 0, the size of the pool does.
	JobCount int
	// Roots lists directories to upload beside those that the manifest names.
	Roots []string
	// Env adds to the environment of commands on nodes.
	Env                               map[string]string
	IsVerbose, Explains, IgnoresCache bool
	// RepeatsRounds promises another round after an incomplete one, so that an upload may leave out unused directories.
	RepeatsRounds bool

	// Announce receives text for the user.
	Announce func(text string)
	// The streams of local commands. Each may be nil.
	Stdin          io.Reader
	Stdout, Stderr io.Writer
}

type outcome int

const (
	outcomeChanged outcome = iota
	// outcomeUnchanged is that of an edge with restat that left its outputs untouched.
	outcomeUnchanged
	outcomeFailed
)

// Driver is one invocation in a build directory, which it locks. It is not safe for concurrent use.
type Driver struct {
	options Options
	state   *state
	// outcomes holds, by its name, each edge that has run.
	outcomes map[string]outcome
	// scanTime is when the present generation began.
	scanTime               time.Time
	loadCount, cachedCount int

	// The rest is replaced when the manifest is regenerated.
	graph *ninja.Graph
	// fileIndexes is parallel to the graph's nodes, and commandHashes to its edges.
	fileIndexes   []int
	commandHashes [][]byte
	// dyndepUsers lists the edges of each dyndep file that has not been loaded.
	dyndepUsers map[*ninja.Node][]*ninja.Edge
}

// IsManifest reports whether the name of file is that of a Ninja manifest.
func IsManifest(file string) bool { return strings.HasSuffix(file, ".ninja") }

// NewDriver returns a driver, which the caller must close. Every error is a *client.ProgramError.
func NewDriver(options Options) (*Driver, error) {
	if runtime.GOOS != "linux" {
		return nil, &client.ProgramError{Err: fmt.Errorf("a build directory on %s is not supported, because nodes run its commands on Linux", runtime.GOOS)}
	}
	options.FailureLimit = cmp.Or(options.FailureLimit, math.MaxInt32)
	d := &Driver{options: options}
	directory, err := resolveDirectory(options.Directory)
	if err == nil {
		_, err = os.Stat(ninja.ResolvePath(directory, options.File))
	}
	if err == nil {
		d.state, err = openState(directory, (*flock.Flock).TryLock)
	}
	if err != nil {
		return nil, &client.ProgramError{Err: err}
	}
	if !slices.Equal(options.Roots, d.state.AddedRoots) {
		d.state.AddedRoots = options.Roots
		clear(d.state.LocalEdges)
	}
	return d, nil
}

func resolveDirectory(directory string) (string, error) {
	absolute, err := filepath.Abs(directory)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(absolute)
}

// Close saves the state and unlocks the build directory.
func (d *Driver) Close() error { return d.state.Close() }

// CountEdges returns the number of edges that have run, not counting those that regenerated the manifest, and the cache hits among them.
func (d *Driver) CountEdges() (edgeCount, cachedCount int) { return len(d.outcomes), d.cachedCount }

// ListFailures returns the sorted names of the edges that have failed.
func (d *Driver) ListFailures() (names []string) {
	for name, result := range d.outcomes {
		if result == outcomeFailed {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// PrepareRound regenerates the manifest, runs the local edges that are ready, and returns the next build for the
// pool, or nil if nothing more can run. It needs no pool. Every error but that of ctx is a *client.ProgramError.
func (d *Driver) PrepareRound(ctx context.Context) (*Round, error) {
	round, err := d.advanceToRound(ctx)
	if err != nil && ctx.Err() == nil {
		err = &client.ProgramError{Err: err}
	}
	return round, err
}

func (d *Driver) advanceToRound(ctx context.Context) (*Round, error) {
	canStartEdges := func() bool { return len(d.ListFailures()) < d.options.FailureLimit }
	for canStartEdges() {
		request := append([]string{d.options.File}, d.options.Targets...)
		if d.beginGeneration(); !d.state.isModified && slices.Equal(request, d.state.UpToDateRequest) {
			break
		}
		d.state.UpToDateRequest = nil
		p, err := d.planNextTargets()
		if err == nil {
			err = p.exportRecords()
		}
		if err != nil {
			return nil, err
		}
		if len(p.pending) == 0 && !slices.ContainsFunc(p.steps, p.wouldRunAgain) {
			d.state.UpToDateRequest, d.state.isModified = request, true
		}
		previousCount := len(d.outcomes)
		for _, s := range p.pending {
			if s.isLocal && len(s.dependencies) == 0 && canStartEdges() {
				if err := d.runLocalEdge(ctx, s); err != nil {
					return nil, err
				}
			}
		}
		if len(d.outcomes) == previousCount {
			return p.newRound()
		}
	}
	return nil, nil
}

// planNextTargets plans the manifest until that is up to date, and then the user's targets.
func (d *Driver) planNextTargets() (*planner, error) {
	if d.graph == nil {
		if err := d.loadGraph(); err != nil {
			return nil, err
		}
	}
	p := d.newPlanner()
	if manifest := d.graph.FindNode(d.options.File); manifest != nil && manifest.Producer != nil {
		if result, hasRun := d.outcomes[manifest.Producer.GetName()]; hasRun && result == outcomeChanged {
			d.graph = nil
			return d.planNextTargets()
		}
		if err := p.planTargets([]*ninja.Node{manifest}); err != nil || len(p.pending) > 0 {
			return p, err
		}
	}
	targets, err := d.graph.ResolveTargets(d.options.Targets)
	if err != nil {
		return nil, err
	}
	return p, p.planTargets(targets)
}

// beginGeneration examines every file that an edge depends on.
func (d *Driver) beginGeneration() {
	d.state.Generation++
	d.scanTime = time.Now()
	d.state.examineFiles(slices.DeleteFunc(slices.Clone(d.state.Files), func(file *pb.NinjaFile) bool { return !file.IsDependency }), false)
}

func (d *Driver) loadGraph() (err error) {
	if d.loadCount++; d.loadCount > maxRegenerationCount {
		return fmt.Errorf("%s is still out of date after %d regenerations; an input may have a modification time in the future", d.options.File, maxRegenerationCount)
	}
	d.graph, err = ninja.ParseManifest(d.options.File, func(file string) (string, error) {
		file = ninja.ResolvePath(d.state.directory, file)
		d.state.appendDependency(nil, file, time.Time{})
		text, err := os.ReadFile(file)
		return string(text), err
	})
	if err != nil {
		return err
	}
	d.outcomes, d.fileIndexes, d.dyndepUsers = map[string]outcome{}, nil, map[*ninja.Node][]*ninja.Edge{}
	for _, edge := range d.graph.Edges {
		if edge.Dyndep != nil {
			d.dyndepUsers[edge.Dyndep] = append(d.dyndepUsers[edge.Dyndep], edge)
		}
	}
	d.commandHashes = make([][]byte, len(d.graph.Edges))
	forEachIndex(len(d.graph.Edges), func(index int) { d.commandHashes[index] = hashCommand(d.graph.Edges[index]) })
	d.state.examineFiles(d.indexNewNodes(), false)
	d.examineInterfaces()
	return nil
}

func hashCommand(edge *ninja.Edge) []byte {
	const hashSize = 16
	text := slices.Concat([]byte(edge.GetVariable("command")), []byte{0}, []byte(edge.GetVariable("rspfile_content")))
	for _, input := range slices.Concat(edge.Inputs, edge.ImplicitInputs) {
		text = append(append(text, 0), input.Path...)
	}
	digest := sha256.Sum256(text)
	return digest[:hashSize]
}

// indexNewNodes extends fileIndexes to all nodes, and returns the files that have thereby become dependencies.
func (d *Driver) indexNewNodes() (files []*pb.NinjaFile) {
	for _, node := range d.graph.Nodes[len(d.fileIndexes):] {
		filePath, isOutput := ninja.ResolvePath(d.state.directory, node.Path), node.Producer != nil && !node.Producer.IsPhony()
		if isOutput {
			filePath = d.state.resolveOutput(filePath)
		}
		d.fileIndexes = append(d.fileIndexes, d.state.addFile(filePath))
		file := d.getFile(node)
		file.IsGenerated = file.IsGenerated || isOutput
		if !file.IsDependency {
			file.IsDependency, files = true, append(files, file)
		}
	}
	return files
}

func (d *Driver) getFile(node *ninja.Node) *pb.NinjaFile {
	return d.state.Files[d.fileIndexes[node.Index]]
}

func (d *Driver) listAbsolutePaths(nodes []*ninja.Node) []string {
	paths := make([]string, len(nodes))
	for index, node := range nodes {
		paths[index] = d.getFile(node).Path
	}
	return paths
}

func (d *Driver) summarizeEdge(edge *ninja.Edge) *pb.NinjaEdge {
	return &pb.NinjaEdge{
		Outputs: ninja.ListPaths(edge.Outputs), CommandHash: d.commandHashes[edge.Index], Restat: edge.HasVariable("restat"),
		Depfile: d.resolveVariable(edge, "depfile"), RemovesDepfile: edge.HasVariable("deps"), ResponseFile: d.resolveVariable(edge, "rspfile"),
		LinkedLibraries: d.listLinkedLibraries(edge),
	}
}

package ninjabuild

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"allstop/internal/client"
	"allstop/internal/interpreter"
	"allstop/internal/limits"
	"allstop/internal/ninja"
	"allstop/internal/pb"
)

//go:embed ninja.star
var programSource []byte

const (
	programFile = "ninja.star"
	// chunkSize is the number of edges whose commands main reads at once.
	chunkSize = 256
	// minimumQueuedCount is the least number of edges that wait on nodes, so that a free slot need not wait for main.
	minimumQueuedCount = 8
	lockRetryDelay     = 50 * time.Millisecond
)

// forwardedVariables are those of the user's environment that select tools and their inputs. Others may hold secrets, or differ in every shell.
var forwardedVariables = []string{
	"PATH", "LANG", "LC_ALL", "LC_COLLATE", "LC_CTYPE", "LC_MESSAGES", "TZ", "SOURCE_DATE_EPOCH", "CPATH", "C_INCLUDE_PATH", "CPLUS_INCLUDE_PATH",
	"LIBRARY_PATH", "LD_LIBRARY_PATH", "PKG_CONFIG_PATH", "PYTHONPATH", "PERL5LIB",
}

// Pool is the part of *client.Client that a Round uses.
type Pool interface {
	ListNodes(ctx context.Context) ([]*pb.NodeStatus, error)
	FindReplacedFiles(ctx context.Context, files []*pb.HostFile) ([]*pb.HostFile, error)
	SubmitBuild(ctx context.Context, build *client.PreparedBuild) (*pb.BuildStatus, error)
	WatchBuild(ctx context.Context, request *pb.WatchBuildRequest, handle func(*pb.BuildProgress)) (*pb.BuildStatus, error)
	ReadArtifacts(ctx context.Context, refs []*pb.ArtifactRef, describeArtifact func(index int) string) ([][]byte, error)
	DownloadArtifact(ctx context.Context, ref *pb.ArtifactRef, path string) error
}

// Round is one build on the pool, with every edge that waits for no local one.
type Round struct {
	// Build may have its options changed until SubmitBuild.
	Build *client.PreparedBuild
	// NextLocalEdge names an edge that the client must run after this round, or is empty.
	NextLocalEdge string

	driver  *Driver
	summary *pb.NinjaRound
	plan    *plan
	// unusedDirectories were left out of the upload because no command is expected to use them.
	unusedDirectories []string
}

// newRound returns nil if the pool has nothing to run.
func (p *planner) newRound() (*Round, error) {
	steps := slices.DeleteFunc(slices.Clone(p.pending), func(s *step) bool { return s.isBlocked || s.isLocal })
	if len(steps) == 0 {
		return nil, nil
	}
	p.state.DetachedRound, p.state.isModified = nil, true
	r := &Round{driver: p.Driver, summary: &pb.NinjaRound{ScanTimeNs: p.scanTime.UnixNano(), Generation: p.state.Generation}}
	if index := slices.IndexFunc(p.pending, func(s *step) bool { return s.isLocal }); index >= 0 {
		r.NextLocalEdge = p.pending[index].GetName()
	}
	p.sortByCriticalPath(steps)
	indexes := make(map[*ninja.Edge]int, len(steps))
	for index, s := range steps {
		indexes[s.Edge], r.summary.Edges = index, append(r.summary.Edges, p.summarizeEdge(s.Edge))
	}
	err := p.createOutputDirectories(steps)
	if err == nil {
		r.summary.Roots, err = p.findRoots(steps)
	}
	if err != nil {
		return nil, err
	}
	tree, smallFiles, err := p.scanTree(r, steps)
	if err != nil {
		return nil, err
	}
	program, err := p.newProgram()
	if err != nil {
		return nil, err
	}
	p.addTargets(program, steps, indexes)
	files := &upload{}
	r.plan = p.newPlan(steps, indexes)
	if err := cmp.Or(files.addPacks(tree, smallFiles, p.state), files.addTree(tree), p.addPlan(files, steps, r.plan), p.addManifests(files, program.TargetMap, steps)); err != nil {
		return nil, err
	}
	r.Build = client.NewPreparedBuild(program, p.state.directory, files)
	return r, nil
}

func (p *planner) newProgram() (*pb.Program, error) {
	program, err := interpreter.CompileProgram(programFile, func(string) ([]byte, error) { return programSource, nil })
	if err != nil {
		return nil, err
	}
	// Python's bytecode would be an undeclared output of whichever edge comes first, and an input of all others.
	env := map[string]string{"PYTHONDONTWRITEBYTECODE": "1"}
	for _, name := range forwardedVariables {
		if value, isSet := os.LookupEnv(name); isSet {
			env[name] = value
		}
	}
	maps.Copy(env, p.options.Env)
	force := ""
	if p.options.IgnoresCache {
		force = "--no-cache is set"
	}
	settings, err := json.Marshal(map[string]any{
		"directory": p.state.directory, "env": env, "force": force, "explain": p.options.Explains, "failure_limit": p.options.FailureLimit,
		"adapts_job_count": p.options.JobCount == 0, "chunk_size": chunkSize, "line_size": limits.LogLineSize,
	})
	program.Params = map[string]string{"settings": string(settings)}
	return program, err
}

func (p *planner) addPlan(files *upload, steps []*step, schedule *plan) error {
	encoded, err := json.Marshal(schedule)
	if err != nil {
		return err
	}
	files.addContent("plan", encoded)
	for _, dyndep := range slices.Concat(slices.Collect(maps.Values(schedule.Dyndeps))...) {
		// The build reads this version if the producer leaves it untouched.
		if text, err := os.ReadFile(dyndep.Path); err == nil {
			files.addContent("dyndep"+dyndep.Path, text)
		}
	}
	for index, s := range steps {
		if s.hasCommand() && s.HasVariable("rspfile") {
			files.addContent("responses/"+strconv.Itoa(index), []byte(s.GetVariable("rspfile_content")))
		}
	}
	chunks := slices.Collect(slices.Chunk(steps, chunkSize))
	encodedChunks, errs := make([][]byte, len(chunks)), make([]error, len(chunks))
	forEachIndex(len(chunks), func(index int) { encodedChunks[index], errs[index] = p.encodeEdges(chunks[index]) })
	for index, encoded := range encodedChunks {
		files.addContent("edges/"+strconv.Itoa(index), encoded)
	}
	return cmp.Or(errs...)
}

func (p *planner) encodeEdges(steps []*step) (encoded []byte, err error) {
	edges := make([]*plannedEdge, len(steps))
	for index, s := range steps {
		if edges[index], err = p.newPlannedEdge(s); err != nil {
			return nil, err
		}
	}
	return json.Marshal(edges)
}

// addManifests uploads the text that debuggers show.
func (p *planner) addManifests(files *upload, targets *pb.TargetMap, steps []*step) error {
	isNeeded := map[string]bool{p.graph.Files[0]: true}
	for _, s := range steps {
		isNeeded[s.File], isNeeded[s.Rule.File] = true, true
	}
	for index, name := range p.graph.Files {
		if !isNeeded[name] {
			continue
		}
		delete(isNeeded, name)
		text, err := os.ReadFile(ninja.ResolvePath(p.state.directory, name))
		if err != nil {
			return err
		}
		targets.Files = append(targets.Files, &pb.WorkspaceFile{Path: name, Artifact: files.addContent("manifests/"+strconv.Itoa(index), text)})
	}
	return nil
}

// SubmitBuild starts the build of the round, with as many jobs as the pool has room for.
func (r *Round) SubmitBuild(ctx context.Context, pool Pool) (*pb.BuildStatus, error) {
	nodes, err := pool.ListNodes(ctx)
	if err != nil {
		return nil, err
	}
	nodes = slices.DeleteFunc(nodes, func(node *pb.NodeStatus) bool { return node.Health == pb.NodeHealth_NODE_HEALTH_DEAD })
	slotCount, maxSlotCount := 0, 1
	for _, node := range nodes[:min(len(nodes), cmp.Or(int(r.Build.Options.MaxNodes), limits.DefaultNodeCount))] {
		slotCount, maxSlotCount = slotCount+int(node.Record.Slots), max(maxSlotCount, int(node.Record.Slots))
	}
	jobCount := cmp.Or(r.driver.options.JobCount, slotCount+max(slotCount/4, minimumQueuedCount))
	r.Build.Program.Params["jobs"], r.Build.Program.Params["max_cpus"] = strconv.Itoa(jobCount), strconv.Itoa(maxSlotCount)
	status, err := pool.SubmitBuild(ctx, r.Build)
	r.summary.Build, r.summary.SubmitTimeUnixMs = status.GetBuild(), status.GetSubmitTimeUnixMs()
	return status, err
}

// DetachBuild leaves the outputs of the submitted build to WriteDetachedOutputs.
func (r *Round) DetachBuild() { r.driver.state.DetachedRound = r.summary }

// WriteDetachedOutputs is Round.WriteOutputs for a build that was detached from a directory on this machine, unless another build
// has started there since. For any other build it does nothing.
func WriteDetachedOutputs(ctx context.Context, pool Pool, status *pb.BuildStatus, announce func(text string)) (err error) {
	directory, isNinjaBuild := strings.CutPrefix(status.Name, buildNamePrefix)
	if _, err := os.Stat(ninja.ResolvePath(directory, stateDirectory)); !isNinjaBuild || err != nil {
		return nil
	}
	s, err := openState(directory, func(lock *flock.Flock) (bool, error) { return lock.TryLockContext(ctx, lockRetryDelay) })
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, s.Close()) }()
	if s.DetachedRound.GetBuild() != status.Build || s.DetachedRound.SubmitTimeUnixMs != status.SubmitTimeUnixMs || s.DetachedRound.Generation != s.Generation {
		return nil
	}
	r := &Round{driver: &Driver{state: s, options: Options{Announce: announce}, outcomes: map[string]outcome{}}, summary: s.DetachedRound}
	isComplete, err := r.WriteOutputs(ctx, pool)
	if err != nil {
		return err
	}
	if s.DetachedRound, s.isModified = nil, true; !isComplete {
		return fmt.Errorf("some edges need another build; run `allstop ninja -C %s`", directory)
	}
	return nil
}

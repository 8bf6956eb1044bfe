package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"allstop/internal/base/wakeup"
	"allstop/test/dapclient"
)

// buildPollInterval is how often a session looks for the build that it is to attach to.
const buildPollInterval = 200 * time.Millisecond

// compileRun builds generated C++ projects with real compilers, for targets 16 and 17.
type compileRun struct {
	// poolRun holds the settings and figures of the debug sessions.
	*poolRun
	directory, ninjaFlags                 string
	fileCount, libraryCount, editCount    int
	seed                                  uint64
	hasDebuggers, usesCache, comparesCold bool
}

func defineCompile(flags *flag.FlagSet) func(context.Context, *environment) error {
	setDefaults(flags, map[string]string{"nodes": "8"})
	run := &compileRun{poolRun: &poolRun{figures: newPoolFigures(), operationTimeout: 10 * time.Second}}
	flags.StringVar(&run.directory, "directory", "", "where to generate the projects, and keep them (default: a temporary directory)")
	flags.IntVar(&run.buildCount, "builds", 1, "projects that are built at once")
	flags.IntVar(&run.fileCount, "files", 4000, "source files of a project")
	flags.IntVar(&run.libraryCount, "libraries", 40, "shared libraries of a project")
	flags.Uint64Var(&run.seed, "seed", 0, "the seed of the first project; a new one gives a cold cache (default: random)")
	flags.IntVar(&run.editCount, "edits", 0, "rebuilds after an edit of one source file, each followed by one with ninja")
	flags.BoolVar(&run.usesCache, "warm", false, "also time a clean build from the cache, and compare its outputs")
	flags.BoolVar(&run.comparesCold, "ninja", false, "also time a cold build with ninja on this machine, and compare the outputs")
	flags.StringVar(&run.ninjaFlags, "flags", "", "further flags of allstop ninja, separated by spaces")
	flags.BoolVar(&run.hasDebuggers, "debug", false, "attach a session to each cold build, which pauses it and lists its stacks")
	flags.DurationVar(&run.stopInterval, "stop-interval", 2*time.Second, "the mean time for which a session lets its build run")
	flags.IntVar(&run.stackCount, "stacks", 4000, "threads whose stacks a session requests at each stop")
	flags.DurationVar(&run.timeout, "timeout", 10*time.Minute, "the time after which the run fails")
	return func(ctx context.Context, env *environment) error {
		run.env = env
		return run.measureProjects(ctx)
	}
}

func (r *compileRun) measureProjects(ctx context.Context) error {
	if r.libraryCount > r.fileCount {
		return fmt.Errorf("--libraries is %d, expected at most the %d of --files", r.libraryCount, r.fileCount)
	}
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	r.seed = cmp.Or(r.seed, uint64(rand.Uint32()))
	fmt.Printf("%d projects of %d files, from seed %d\n", r.buildCount, r.fileCount, r.seed)
	projects := make([]*project, r.buildCount)
	for index := range projects {
		directory := filepath.Join(cmp.Or(r.directory, r.env.directory), fmt.Sprintf("project-%d", r.seed+uint64(index)))
		projects[index] = &project{directory: directory, fileCount: r.fileCount, libraryCount: r.libraryCount}
		if err := cmp.Or(os.RemoveAll(directory), projects[index].generateFiles(r.seed+uint64(index))); err != nil {
			return err
		}
	}
	r.startTime, r.duration = time.Now(), r.timeout
	err := runConcurrently(projects, func(p *project) error { return r.measureProject(ctx, p) })
	if r.hasDebuggers {
		err = cmp.Or(err, r.figures.printStops())
	}
	return err
}

func (r *compileRun) measureProject(ctx context.Context, p *project) error {
	var session sync.WaitGroup
	sessionCtx, endSession := context.WithCancel(ctx)
	if r.hasDebuggers {
		session.Go(func() { r.debugBuild(sessionCtx, p.getBuildDirectory()) })
	}
	digest, err := r.buildProject(ctx, p, "allstop, cold", r.newAllstopCommand(ctx, p))
	endSession()
	session.Wait()
	if err != nil {
		return err
	}
	rebuild := func(label string, command *exec.Cmd) error {
		if err := p.cleanBuildDirectory(); err != nil {
			return err
		}
		otherDigest, err := r.buildProject(ctx, p, label, command)
		if err == nil && otherDigest != digest {
			err = fmt.Errorf("%s: the digest of the outputs is %s, expected %s", label, otherDigest, digest)
		}
		return err
	}
	if r.usesCache {
		if err := rebuild("allstop, warm cache", r.newAllstopCommand(ctx, p)); err != nil {
			return err
		}
	}
	for range r.editCount {
		if digest, err = r.editProject(ctx, p, "allstop, one edit", r.newAllstopCommand(ctx, p)); err == nil {
			digest, err = r.editProject(ctx, p, "ninja, one edit", newNinjaCommand(ctx, p))
		}
		if err != nil {
			return err
		}
	}
	if r.comparesCold {
		return rebuild("ninja, cold", newNinjaCommand(ctx, p))
	}
	return nil
}

func (r *compileRun) newAllstopCommand(ctx context.Context, p *project) *exec.Cmd {
	return r.env.newCommand(ctx, append([]string{"ninja", "-C", p.getBuildDirectory()}, strings.Fields(r.ninjaFlags)...)...)
}

func newNinjaCommand(ctx context.Context, p *project) *exec.Cmd {
	return exec.CommandContext(ctx, "ninja", "-C", p.getBuildDirectory())
}

func (r *compileRun) editProject(ctx context.Context, p *project, label string, command *exec.Cmd) (digest string, err error) {
	if err := p.editSource(); err != nil {
		return "", err
	}
	return r.buildProject(ctx, p, label, command)
}

// buildProject times command, checks the sum that the program prints, and returns the digest of all outputs.
// The output of command goes to a file beside the build directory.
func (r *compileRun) buildProject(ctx context.Context, p *project, label string, command *exec.Cmd) (string, error) {
	start := time.Now()
	log, err := command.CombinedOutput()
	elapsed := time.Since(start)
	if err := cmp.Or(err, os.WriteFile(filepath.Join(p.directory, label+".log"), log, 0o644)); err != nil {
		return "", fmt.Errorf("%s, after %.1f s: %w\n%s", label, elapsed.Seconds(), err, log[max(len(log)-2000, 0):])
	}
	program := exec.CommandContext(ctx, "./app")
	program.Dir = p.getBuildDirectory()
	output, err := program.CombinedOutput()
	if expected := strconv.FormatUint(p.expectedSum, 10); err != nil || strings.TrimSpace(string(output)) != expected {
		return "", fmt.Errorf("%s: the program printed %q with the error %w, expected %s", label, output, err, expected)
	}
	digest, size, err := p.hashOutputs()
	fmt.Printf("16 %-20s %7.2f s; CPU time on this machine %6.1f s; %d MB of outputs with digest %s\n",
		label, elapsed.Seconds(), (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds(), size/1e6, digest)
	return digest, err
}

// debugBuild attaches to the build whose name ends with nameSuffix, and pauses it at intervals until ctx ends.
func (r *poolRun) debugBuild(ctx context.Context, nameSuffix string) {
	s := &poolSession{poolRun: r}
	for s.build == "" {
		if !wakeup.SleepFor(ctx, buildPollInterval) {
			return
		}
		s.build = r.findRunningBuild(ctx, nameSuffix)
	}
	var err error
	if s.client, err = dapclient.StartClient(r.env.newCommand(ctx, "dap")); err == nil {
		defer s.client.Close()
		err = s.runOperation(ctx, attachLabel, func(ctx context.Context) error {
			return s.client.BeginSession(ctx, "attach", dapclient.Object{"build": s.build}, func() error { return nil })
		})
	}
	for err == nil {
		if err = s.letBuildRun(ctx); err == nil {
			err = s.pauseBuild(ctx)
		}
	}
	if !s.hasBuildEnded(ctx) {
		r.figures.recordSessionError(err)
	}
}

// findRunningBuild returns "" unless the pool lists a build with nameSuffix that has not ended.
func (r *poolRun) findRunningBuild(ctx context.Context, nameSuffix string) string {
	builds, _ := r.env.listBuilds(ctx)
	index := slices.IndexFunc(builds, func(build buildStatus) bool {
		return strings.HasSuffix(build.Name, nameSuffix) && build.isActive()
	})
	if index < 0 {
		return ""
	}
	return builds[index].Build
}

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"allstop/test/dapclient"
	"allstop/test/faults/record"
	"allstop/test/faults/workload"
)

// ninjaProject is the source directory of one Ninja build.
type ninjaProject string

func (t *trial) getNinjaProject(params workload.Params) ninjaProject {
	return ninjaProject(filepath.Join(t.directory, "projects", params.Nonce))
}

func (p ninjaProject) getBuildDirectory() string { return filepath.Join(string(p), "out") }

func (p ninjaProject) getManifestPath() string {
	return filepath.Join(p.getBuildDirectory(), "build.ninja")
}

// writeFiles replaces the project with one that has no outputs. The nonce in its programs keeps the cache from answering.
func (p ninjaProject) writeFiles(params workload.Params) error {
	script := fmt.Appendf(nil, "%s# %s\n", workload.StepScript, params.Nonce)
	return errors.Join(
		os.RemoveAll(string(p)),
		writeProgram(p.getManifestPath(), params.FormatManifest()),
		writeProgram(filepath.Join(string(p), workload.SeedFile), ""),
		os.WriteFile(filepath.Join(string(p), workload.LocalProgram), script, 0o755),
		os.WriteFile(filepath.Join(string(p), workload.RemoteProgram), script, 0o755),
	)
}

func (p ninjaProject) formatArguments() []string {
	return []string{"ninja", "-C", p.getBuildDirectory(), "--remote", workload.RemoteProgram, "--detach"}
}

// readFiles returns the content of the files directly in the build directory, by name.
func (p ninjaProject) readFiles() map[string]string {
	files := map[string]string{}
	entries, _ := os.ReadDir(p.getBuildDirectory()) // The checker reports files that are missing.
	for _, entry := range entries {
		if content, err := os.ReadFile(filepath.Join(p.getBuildDirectory(), entry.Name())); err == nil {
			files[entry.Name()] = string(content)
		}
	}
	return files
}

// computeFileDigests identifies the outputs and Ninja's logs.
func (p ninjaProject) computeFileDigests() map[string]string {
	files := p.readFiles()
	for name, content := range files {
		files[name] = workload.ComputeDigest(content)[:8]
	}
	return files
}

func (p ninjaProject) readOutcome(ctx context.Context) *record.NinjaOutcome {
	dryRun, err := exec.CommandContext(ctx, "ninja", "-C", p.getBuildDirectory(), "-n").CombinedOutput()
	if err != nil {
		dryRun = fmt.Append(dryRun, err)
	}
	files := p.readFiles()
	delete(files, ".ninja_deps") // It is not text.
	return &record.NinjaOutcome{Files: files, DryRun: string(dryRun)}
}

// findClient returns the pid of the process that --detach has left for the project, or 0 if it has exited.
func (p ninjaProject) findClient() int {
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline") // The pattern is valid.
	for _, path := range paths {
		if commandLine, _ := os.ReadFile(path); strings.Contains(string(commandLine), "\x00ninja\x00-C\x00"+p.getBuildDirectory()+"\x00") {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			return pid
		}
	}
	return 0
}

// suspendClient halts the client as Ctrl-Z does, while its commands run on. It returns a function that lets it continue.
func (s *session) suspendClient() (continueClient func()) {
	pid := s.getNinjaProject(s.params).findClient()
	if pid == 0 || haltProcess(pid, syscall.SIGSTOP) != nil {
		return func() {}
	}
	start := time.Now()
	return func() {
		s.recorder.AppendEntry(record.Entry{Start: start, Build: s.build, IsClientSuspension: true})
		_ = syscall.Kill(pid, syscall.SIGCONT) // If the client has died, its build fails.
	}
}

// stopWithSuspendedClient holds a stop that the client cannot confirm, for a short time or beyond the promised 5 s.
func (s *session) stopWithSuspendedClient(ctx context.Context) {
	continueClient, previousEpoch := s.suspendClient(), s.snapshot.Epoch
	isStopped := s.stopBuild(ctx, nil)
	if isStopped && s.inspectBuild(ctx) {
		// The checker cannot tell when a stop was requested if a failover has skipped epochs.
		localThreads := s.listThreads(func(thread dapclient.Thread) bool { return thread.Node == workload.ClientNode })
		s.hasSuspendedLocalEdge = s.hasSuspendedLocalEdge || len(localThreads) > 0 && s.snapshot.Epoch == previousEpoch+1
		sleepFor(ctx, drawElement(s.random, []time.Duration{0, 300 * time.Millisecond, holdTimeout}))
		s.inspectBuild(ctx)
	}
	continueClient()
	if isStopped {
		s.holdStop(ctx, 0)
		s.resumeBuild(ctx, nil)
	}
}

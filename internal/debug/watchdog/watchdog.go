// Package watchdog cleans up after a client that has died, whatever the cause.
//
// A client starts a second process in a session of its own, and keeps it informed through a pipe of what
// would be left behind. The kernel closes that pipe when the client dies, also after SIGKILL, and only
// then: unlike a coordinator, the watchdog cannot mistake a suspended or disconnected client for a dead one.
// While the client is suspended, the watchdog tells that to the coordinator of its build.
// If the controllers are unavailable, the watchdog waits for them, also for a client that has given up and exited normally.
package watchdog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/client"
	"allstop/internal/client/localcluster"
	"allstop/internal/debug/debugger"
)

// CommandName is the hidden subcommand that calls AwaitClientExit.
const CommandName = "watchdog"

// tasks is the whole state of a watchdog. Each message on the pipe replaces the previous one.
type tasks struct {
	// Config is nil until a temporary cluster has started.
	Config *client.Config
	// Submission, Build, Detach and IsOverdue are the fields of a client.Cleanup. Submission is encoded.
	Submission []byte
	Build      ids.Build
	Detach     *pb.DetachRequest
	IsOverdue  bool

	ClusterDirectory     string
	TemporaryDirectories []string
}

// watchdog is the client's handle of the process.
type watchdog struct {
	process *exec.Cmd
	pipe    io.WriteCloser

	mutex sync.Mutex
	tasks tasks
}

// startWatchdog gives the process no output, so that it keeps no pipeline or terminal open.
func startWatchdog(config *client.Config) (*watchdog, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, fmt.Errorf("find the allstop executable: %w", err)
	}
	process := exec.Command(executable, CommandName)
	// The executable may be a copy that is named ninja.
	process.Args[0], process.SysProcAttr = "allstop", NewDetachedAttributes()
	pipe, err := process.StdinPipe()
	if err == nil {
		err = process.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start the watchdog process: %w", err)
	}
	return &watchdog{process: process, pipe: pipe, tasks: tasks{Config: config}}, nil
}

func (w *watchdog) updateTasks(change func(*tasks)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	change(&w.tasks)
	_ = json.NewEncoder(w.pipe).Encode(w.tasks) // A client whose watchdog was killed still cleans up when it exits normally.
}

func (w *watchdog) recordCleanup(cleanup client.Cleanup) {
	w.updateTasks(func(t *tasks) {
		t.Submission, _ = proto.Marshal(cleanup.Submission) // It fails only for required fields and validated strings, and no schema has either.
		t.Build, t.Detach, t.IsOverdue = cleanup.Build, cleanup.Detach, cleanup.IsOverdue
	})
}

// stopProcess ends the watchdog without any cleanup, unless one is overdue on a pool that outlives the client.
func (w *watchdog) stopProcess() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.tasks.IsOverdue && w.tasks.ClusterDirectory == "" {
		_ = w.pipe.Close()
		go w.process.Wait() //nolint:errcheck // It only reaps the process if this one outlives it.
		return
	}
	_ = w.process.Process.Kill()
	_ = w.process.Wait()
}

// AwaitClientExit reads the messages of a client until input ends, and then executes the last complete one.
func AwaitClientExit(ctx context.Context, input io.Reader) (err error) {
	releaseInheritedFiles()
	var last tasks
	for decoder := json.NewDecoder(input); ; {
		reporting, stopReporting := context.WithCancel(ctx)
		go reportSuspensions(reporting, last)
		var next tasks
		err := decoder.Decode(&next)
		if stopReporting(); err != nil {
			break
		}
		last = next
	}
	for _, directory := range last.TemporaryDirectories {
		err = errors.Join(err, os.RemoveAll(directory))
	}
	if last.ClusterDirectory != "" {
		// Its builds end with it.
		err = errors.Join(err, localcluster.RemoveTemporary(ctx, last.ClusterDirectory))
	} else if last.Config != nil {
		err = errors.Join(err, releaseBuild(ctx, last))
	}
	return err
}

func releaseBuild(ctx context.Context, last tasks) error {
	pool, err := client.New(last.Config)
	if err != nil {
		return err
	}
	defer pool.Close()
	pool.AssumeContact()
	_ = os.Chdir(string(filepath.Separator)) // After an error, a long wait keeps the client's working directory busy.
	// The removal of the configuration, as with a local cluster, withdraws the credentials.
	ctx = client.WithConditionalOutageTimeout(ctx, func() bool {
		_, err := os.Stat(last.Config.Path)
		return err == nil
	})
	if last.Detach != nil {
		return debugger.DetachSession(ctx, pool, last.Detach)
	}
	// The client's request may still be in flight. Only its repetition is certain to name the build.
	if last.Submission != nil {
		request := &pb.SubmitBuildRequest{}
		if err := proto.Unmarshal(last.Submission, request); err != nil {
			return err
		}
		status, err := pool.SendSubmission(ctx, request)
		if err != nil {
			return err
		}
		last.Build = status.Build
	}
	if last.Build != 0 {
		_, err = pool.SendKill(ctx, &pb.BuildRequest{Build: last.Build, HasClientExited: true})
	}
	return err
}

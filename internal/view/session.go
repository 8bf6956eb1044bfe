package view

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"allstop/internal/command"
	"allstop/internal/filetree"
	"allstop/internal/intercept"
	"allstop/internal/pb"
	"allstop/internal/removal"
)

// Session serves and observes one run of a command. It is safe for concurrent use.
type Session struct {
	store *Store
	// tree is nil for a command that has a private working directory instead.
	tree *filetree.Tree
	// ctx bounds the transfers of files.
	ctx           context.Context
	cancel        context.CancelFunc
	killProcesses func()
	isHostPath    func(path string) bool
	// directory holds the command's own layers. It and sharedLayer are empty without a tree.
	directory, sharedLayer string
	isClosed               atomic.Bool

	mutex sync.Mutex
	top   *entry
	// entries lists all that the command has used.
	entries   []*entry
	pathCount int
	// groupUseCounts counts the files of the tree that the command has looked up.
	groupUseCounts map[siblingGroup]int
	// failure is why the command was killed.
	failure error
	// sideEffect describes the first thing that the command did which its dependencies and outputs do not cover.
	sideEffect string
}

// StartSession adds to process what shows it tree, which may be nil, and observes it. killProcesses must kill
// the command. The command closes the session once StartProcess has got process. inputs come from ListInputs.
func (s *Store) StartSession(ctx context.Context, tree *filetree.Tree, process *command.Process, killProcesses func(), inputs ...*pb.CommandFile) (*Session, error) {
	session := &Session{store: s, tree: tree, killProcesses: killProcesses, isHostPath: s.Sandbox.NewHostFilter(process.Argv, process.Env)}
	session.ctx, session.cancel = context.WithCancel(ctx)
	session.top = &entry{zone: zoneAncestor, isDirectory: true}
	session.top.parent = session.top
	process.Observer, process.HandleClose = session, session.Close
	if tree == nil {
		return session, nil
	}
	s.sessionCount.Add(1)
	session.groupUseCounts = map[siblingGroup]int{}
	process.CopyOverlay = session.startCopy
	session.top.node, session.top.base = tree.Top, tree.Base
	var err error
	if process.Overlay, err = session.createLayers(); err == nil {
		err = session.materializeProgram(process)
	}
	if err == nil {
		err = session.materializeInputs(inputs)
	}
	if err != nil {
		session.Close()
		return nil, err
	}
	return session, nil
}

// startCopy implements command.Process.CopyOverlay. The copy records nothing in s.
func (s *Session) startCopy(ctx context.Context, process *command.Process, killProcesses func()) error {
	copied, err := s.store.StartSession(ctx, s.tree, process, killProcesses)
	if err != nil {
		return err
	}
	// Only the kernel knows the links that the command of s has made.
	copied.top.isRelinked = true
	process.Overlay.LowerDirectories = slices.Insert(process.Overlay.LowerDirectories, 0, s.getUpperLayer(), s.getPrivateLayer())
	return nil
}

// materializeProgram fetches what the first execve needs, because a freeze waits for that call.
func (s *Session) materializeProgram(process *command.Process) error {
	if directory, err := s.resolvePath(0, process.WorkPath, true); err != nil {
		return err
	} else if directory == nil || !directory.isDirectory {
		return fmt.Errorf("cwd %q is not a directory", process.WorkPath)
	}
	candidates := []string{process.Argv[0]}
	if !strings.Contains(process.Argv[0], "/") {
		candidates = nil
		for _, directory := range process.ListSearchPath() {
			candidates = append(candidates, cmp.Or(directory, ".")+"/"+process.Argv[0])
		}
	}
	for _, candidate := range candidates {
		if !path.IsAbs(candidate) {
			candidate = process.WorkPath + "/" + candidate
		}
		if program, err := s.usePath(0, candidate, intercept.FollowsLink|intercept.Reads|intercept.Executes); err != nil || program.isExecutable() {
			return err
		}
	}
	return nil
}

// HandlePath implements intercept.Handler.
func (s *Session) HandlePath(tid int, name string, effect intercept.Effect) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure != nil {
		return s.failure
	}
	_, err := s.usePath(tid, name, effect)
	if err != nil && s.ctx.Err() == nil {
		s.failCommand(err)
	}
	return err
}

// HandleNetwork implements intercept.Handler.
func (s *Session) HandleNetwork() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.noteSideEffect("it opened a network socket")
}

// HandleUnobservable implements intercept.Handler.
func (s *Session) HandleUnobservable(cause error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.noteSideEffect(cause.Error()); s.tree != nil {
		s.failCommand(fmt.Errorf("the command cannot be shown its source and build directories, because %w", cause))
	}
	return s.failure
}

func (s *Session) noteSideEffect(description string) {
	s.sideEffect = cmp.Or(s.sideEffect, description)
}

func (s *Session) failCommand(err error) {
	s.failure = cmp.Or(s.failure, err)
	s.killProcesses()
}

// EndTransfers must follow the end of the command. It returns why the session has killed it, if it has.
func (s *Session) EndTransfers() error {
	s.cancel()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.failure
}

// Close removes the command's layers. It may be repeated.
func (s *Session) Close() {
	_ = s.EndTransfers() // The caller that needs the error has had it.
	if s.tree == nil || s.isClosed.Swap(true) {
		return
	}
	if err := errors.Join(removal.RemoveTree(s.directory), s.store.releaseFiles()); err != nil {
		slog.Warn("cannot remove the view of a command", "error", err)
	}
}

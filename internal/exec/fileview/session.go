package fileview

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"allstop/internal/base/filetree"
	"allstop/internal/base/keyvalue"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/exec/intercept"
)

// Interception adds about 20 µs to a system call. A command that makes fallbackCallCount calls
// within fallbackPeriod spends most of its time in them, and would finish sooner on its client.
// fallbackPeriod also bounds the work that is lost by killing it.
const (
	fallbackCallCount = 100_000
	fallbackPeriod    = 20 * time.Second
)

// source provides the paths of zoneProvided.
type source interface {
	// findFile returns nil if the path of e, whose parent is a directory, is absent. remainingPath will be looked up below it.
	findFile(ctx context.Context, e *entry, remainingPath string) (*pb.FileFact, error)
	listDirectory(ctx context.Context, e *entry) ([]*pb.DirectoryEntry, error)
	// provideFile caches the regular file of fact. linkPath is as in fileRequest. It is safe for concurrent use.
	provideFile(ctx context.Context, fact *pb.FileFact, linkPath string) (*cachedFile, error)
}

// Session serves and observes one run of a command. It is safe for concurrent use.
type Session struct {
	store *Store
	owner string
	// source provides the files of tree or of userFiles. All three fields are nil for
	// a command that has a private working directory instead.
	source    source
	tree      *filetree.Tree
	userFiles *UserFiles
	// ctx bounds the transfers of files.
	ctx           context.Context
	cancel        context.CancelFunc
	killProcesses func()
	isHostPath    func(path string) bool
	// directory holds the upper layer. It is empty without a source.
	directory string
	// ownsDirectory is false if directory ends with the command's volume.
	ownsDirectory bool
	isClosed      atomic.Bool
	startTime     time.Time

	mutex sync.Mutex
	// layer is nil without a source, and if the session only replays a trace.
	layer *layer
	// isLayerDamaged is set if the nodes of layer may not mirror its files.
	isLayerDamaged bool
	top            *entry
	// entries lists all that the command has used.
	entries              []*entry
	pathCount, callCount int
	// debugEntries lists those that only OpenProjectFile has used.
	debugEntries []*entry
	// directories caches the results of walkPath, by the path with its final slash. isWalkRepeatable is true while the
	// current walk has passed no entry that is relinked or in zonePrivate, so that its result may be cached.
	directories      map[string]*entry
	isWalkRepeatable bool
	// tracer is nil unless the command runs on userFiles.
	tracer *tracer
	// failure is why the command was killed.
	failure error
	// sideEffect describes the command's first action that neither its dependencies nor its outputs account for.
	sideEffect  string
	usedNetwork bool
	timeZones   timeZones
	// executionID is as in pb.TestQuery.
	executionID uint64
	// toolEnvironment is as in pb.TestAnswer.
	toolEnvironment []string
	// statuses is nil unless the command is a test.
	statuses *testStatuses
	// renamedEntry is the source of a rename whose destination is the next path, or nil.
	renamedEntry *entry
	// aliasedEntries are the user's files that the command may have open under another name, or under none.
	aliasedEntries map[*entry]bool
	// separatedEntries have copies in layer, which end with the session.
	separatedEntries []*entry
	// touchedDirectories is as in pb.FileReport. ScanChanges sets it.
	touchedDirectories []*pb.FileFact
}

func (s *Store) newSession(ctx context.Context) *Session {
	session := &Session{store: s, startTime: time.Now(), directories: map[string]*entry{}, aliasedEntries: map[*entry]bool{},
		top: &entry{zone: zoneAncestor, isDirectory: true}}
	session.ctx, session.cancel = context.WithCancel(ctx)
	session.top.parent = session.top
	return session
}

func (s *Store) newTreeSession(ctx context.Context, owner string, tree *filetree.Tree) *Session {
	session := s.newSession(ctx)
	session.owner, session.tree, session.top.node = owner, tree, tree.Top
	session.source = &treeSource{store: s, owner: owner, tree: tree, groupUseCounts: map[siblingGroup]int{}}
	return session
}

func (u *UserFiles) newSession(ctx context.Context) *Session {
	session := u.store.newSession(ctx)
	session.owner, session.userFiles, session.source = u.owner, u, u
	session.top.zone, session.top.fact = zoneProvided, &pb.FileFact{Kind: pb.FileKind_FILE_KIND_DIRECTORY}
	return session
}

// StartSession sets the fields of process that show tree to the command and observe its system calls. tree
// may be nil. killProcesses must kill the command. inputs is a result of ListInputs. Once process has been
// passed to Command.StartProcess, closing the command closes the session.
func (s *Store) StartSession(ctx context.Context, tree *filetree.Tree, process *command.Process, killProcesses func(), inputs ...*pb.CommandFile) (*Session, error) {
	config, err := s.getConfig()
	if err != nil {
		return nil, err
	}
	if tree == nil {
		session := s.newSession(ctx)
		return session, session.attachProcess(process, killProcesses)
	}
	session, files := s.newTreeSession(ctx, config.GetOwner(), tree), make([]*pb.FileFact, len(inputs))
	for index, input := range inputs {
		files[index] = describeNode(input.Path, tree.FindNode(input.Path))
	}
	if err := fetchFiles(ctx, session.source, files); err != nil {
		session.Close()
		return nil, err
	}
	return session, session.attachProcess(process, killProcesses)
}

// StartSession is Store.StartSession for the files of u. It returns the session
// even with an error, so that the caller can call ListUses.
func (u *UserFiles) StartSession(ctx context.Context, process *command.Process, killProcesses func()) (*Session, error) {
	session := u.newSession(ctx)
	var err error
	if u.Hints.IsTest {
		err = session.prepareTest(process)
	}
	if session.tracer = newTracer(u.Hints.Roots, process.ListSearchPath()); err != nil {
		session.Close()
		return session, err
	} else if u.HasSearchMarker() {
		process.Env = keyvalue.SetEntries(process.Env, "PATH="+SearchMarker+":"+strings.Join(session.tracer.searchPath, ":"))
	} else {
		session.tracer.usesSearchPath = true
	}
	if !keyvalue.HasKey(process.Env, "TMPDIR") && u.Hints.ActionOptions == nil {
		// In this view, /tmp is the directory of the user's machine.
		process.Env = append(process.Env, "TMPDIR="+command.SandboxPath+"/tmp")
	}
	if err := session.attachProcess(process, killProcesses); err != nil {
		return session, err
	}
	// Known compilers, linkers and archivers compare devices only to identify a file.
	process.Overlay.UnifiesDevices = !u.Hints.IsTest && !u.Hints.IsRelocatable
	return session, nil
}

// fetchFiles adds files to the file cache concurrently, without marking them as used.
func fetchFiles(ctx context.Context, from source, files []*pb.FileFact) error {
	var transfers errgroup.Group
	transfers.SetLimit(maxTransferCount)
	for _, fact := range files {
		transfers.Go(func() error {
			if _, err := from.provideFile(ctx, fact, ""); err != nil {
				return &InputError{Path: fact.Path, cause: err}
			}
			return nil
		})
	}
	return transfers.Wait()
}

// attachProcess closes the session if it fails.
func (s *Session) attachProcess(process *command.Process, killProcesses func()) (err error) {
	s.killProcesses, s.isHostPath = killProcesses, s.store.Sandbox.NewHostFilter(process.Argv, process.Env)
	process.Observer, process.HandleClose = s, s.Close
	if s.source == nil {
		return nil
	}
	process.CopyOverlay = s.startCopy
	if process.Overlay, err = s.createOverlay(process.LayerDirectory); err == nil {
		err = s.materializeProgram(process)
	}
	if err != nil {
		s.Close()
	}
	return err
}

// materializeProgram fetches what the first execve needs, because a freeze waits for that call.
func (s *Session) materializeProgram(process *command.Process) error {
	directory, err := s.resolvePath(0, process.WorkPath, true)
	if err != nil {
		return err
	} else if directory == nil || !directory.isDirectory {
		return fmt.Errorf("cwd %q is not a directory", process.WorkPath)
	}
	if err := s.materializeCorePath(directory); err != nil {
		return err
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
		if program, err := s.observePath(0, candidate, intercept.FollowsLink|intercept.Reads|intercept.Executes); err != nil || program.isExecutable() {
			return err
		}
	}
	return nil
}

// materializeCorePath materializes the path of the core file in directory, which the
// supervisor is about to look up. It records no dependency.
func (s *Session) materializeCorePath(directory *entry) error {
	name, _, _ := strings.Cut(strings.TrimPrefix(s.store.Sandbox.GetCorePath("/"), "/"), "/")
	if name == "" || directory.zone != zoneProvided || directory.children[name] != nil {
		return nil
	}
	e, err := s.addChild(directory, name, "")
	if err != nil || e.fact.GetKind() == pb.FileKind_FILE_KIND_WITHHELD {
		return err
	}
	return s.materializeEntry(e)
}

// HandlePath implements intercept.Handler.
func (s *Session) HandlePath(tid int, name string, effect intercept.Effect) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Once s.ctx has ended, Close may have passed the layer to another command.
	if err := cmp.Or(s.failure, s.ctx.Err()); err != nil {
		return err
	}
	e, err := s.observePath(tid, name, effect)
	err = cmp.Or(err, s.countCall(), s.checkRename(e, effect), s.checkDirectoryMode(e), s.checkProcessPath(tid, e, effect), s.checkFirstWrite(tid, e, effect),
		s.checkTerminalUse(e, effect))
	if err == nil {
		err = cmp.Or(s.trackOriginal(tid, e, effect), s.prepareDirectoryRename(tid, e, effect))
	}
	if err != nil && s.ctx.Err() == nil {
		s.failCommand(err)
	}
	return err
}

// countCall returns an error if the command should run on its client instead. That applies only to a command
// that has not used the network, because killing any other could leave side effects.
func (s *Session) countCall() error {
	if s.callCount++; s.callCount != fallbackCallCount || s.userFiles == nil || !s.userFiles.Hints.HasClientSlot || s.usedNetwork {
		return nil
	}
	if elapsed := time.Since(s.startTime); elapsed < fallbackPeriod {
		return fmt.Errorf("it made %d file system calls in %v, and a node intercepts each", s.callCount, elapsed.Round(time.Millisecond))
	}
	return nil
}

// observePath is usePath for a path that the command itself has passed to a system call.
func (s *Session) observePath(tid int, name string, effect intercept.Effect) (*entry, error) {
	// Reading the clock takes no system call. But a program that formats a date, as for __DATE__, __TIME__ or
	// __TIMESTAMP__, first looks up the time zone.
	if s.source != nil && s.timeZones.isZoneFile(name) {
		s.recordSideEffect("it looked up the time zone, and so may have written a date")
	}
	if s.tracer == nil {
		return s.usePath(tid, name, effect)
	}
	return s.tracePath(tid, name, effect)
}

// HandleNetwork implements intercept.Handler.
func (s *Session) HandleNetwork() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.checkNetworkUse(); err != nil {
		s.failCommand(err)
		return err
	}
	s.usedNetwork = true
	s.recordSideEffect("it opened a network socket")
	return nil
}

// HasUsedNetwork reports whether the command has opened a network socket.
func (s *Session) HasUsedNetwork() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.usedNetwork
}

// HandleMachineState implements intercept.Handler.
func (s *Session) HandleMachineState(cause error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.tracer == nil {
		return nil
	} else if s.getActionOptions().GetHasNoFallback() {
		s.recordSideEffect(cause.Error())
		return nil
	}
	s.failCommand(cause)
	return cause
}

// HandleUnobservable implements intercept.Handler.
func (s *Session) HandleUnobservable(cause error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.recordSideEffect(cause.Error()); s.source != nil {
		s.failCommand(fmt.Errorf("the command cannot be shown its source and build directories, because %w", cause))
	}
	return s.failure
}

func (s *Session) recordSideEffect(description string) {
	s.sideEffect = cmp.Or(s.sideEffect, description)
}

func (s *Session) failCommand(err error) {
	s.failure = cmp.Or(s.failure, err)
	s.killProcesses()
}

// EndTransfers must follow the end of the command. It returns the error for which the session has killed the command, or
// one that wraps ErrDamagedInput, or nil.
func (s *Session) EndTransfers() error {
	s.cancel()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.statuses.closeFiles(); s.failure != nil {
		return s.failure
	}
	return s.verifyInputs()
}

// Close removes the command's upper layer, and returns its lower layer to the pool. It may be called more than once.
func (s *Session) Close() {
	s.cancel()
	if s.isClosed.Swap(true) {
		return
	}
	s.mutex.Lock()
	s.statuses.closeFiles()
	s.removeSeparatedFiles()
	released, isIntact := s.layer, !s.isLayerDamaged
	s.layer = nil
	s.mutex.Unlock()
	if released != nil {
		s.store.layers.releaseLayer(released, isIntact)
	}
	if released != nil && s.ownsDirectory {
		removeDirectory(s.directory)
	}
}

package command

import (
	"bytes"
	"encoding/gob"
	"errors"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// The agent and a supervisor run the same executable, so their protocol has no version. The agent sends a
// supervisorConfig, and then for each command a request to prepare it and one to start it. Each gets a
// supervisorReply. If the reply to the start does not have HasEnded, a second one follows that has.

type supervisorConfig struct {
	// Cgroup is empty with the signal freezer.
	Cgroup                cgroup
	IsIsolated, IsInPlace bool
	Sandbox               sandbox
}

// supervisorRequest prepares, starts or signals a command. The zero value kills or discards it.
type supervisorRequest struct {
	Prepare *prepareRequest
	Start   bool
	Signal  unix.Signal
}

// prepareRequest is accompanied by the descriptors of stdout and stderr, and then by that of stdin or, with
// AwaitsOutputEnd, by the reading end of stdout.
type prepareRequest struct {
	// IsPreferred selects preferredNice.
	IsPreferred bool
	// AwaitsOutputEnd makes the command last until no process has stdout open.
	AwaitsOutputEnd bool
	// ProcessGroupID is the group that the first process joins, or 0 for a new one.
	ProcessGroupID int
	Argv, Env      []string
	Directory      commandDirectory
	// WorkPath is the working directory, as the command sees it.
	WorkPath     string
	Account      *account
	MemoryLimit  int64
	ThreadLimits threadLimits
	Overlay      *Overlay
	CorePattern  corePattern
	// IsObserved requests the interception of all calls that name a path.
	IsObserved bool
	// Session is nil for a command of a build.
	Session *sessionView
}

type supervisorReply struct {
	// Error is accompanied by Exit.Code if it is a ProgramError.
	Error string
	// IsUnobservable accompanies the Error of a preparation if the host has refused the overlay or the filter.
	IsUnobservable bool
	// LauncherTID, unless 0, asks the agent for a watcher. With HasListener, the last descriptor of the reply is a seccomp listener.
	LauncherTID                     int
	HasListener, NeedsCrashRecorder bool
	// PID is that of the first process, in the supervisor's PID namespace.
	PID      int
	HasEnded bool
	Exit     Exit
	// Notice, unless empty, is why the supervisor has killed the command.
	Notice string
	// HasSurvivors is set if killed processes have not exited.
	HasSurvivors bool
	// HasDaemons is set if an in-place command has left processes.
	HasDaemons bool
	// IsUnusable is set if the supervisor must not run another command.
	IsUnusable bool
}

// messageSocket exchanges gob messages and descriptors over a Unix stream socket. Any goroutines may
// send while one receives.
type messageSocket struct {
	connection *net.UnixConn
	sendMutex  sync.Mutex
	sendBuffer bytes.Buffer
	encoder    *gob.Encoder
	decoder    *gob.Decoder
	// receivedFiles holds the descriptors that have arrived and were not yet taken.
	receivedFiles []*os.File
}

// newMessageSocket consumes file.
func newMessageSocket(file *os.File) (*messageSocket, error) {
	defer file.Close()
	connection, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	unixConnection, isUnix := connection.(*net.UnixConn)
	if !isUnix {
		connection.Close()
		return nil, errors.New("descriptor is not a Unix socket")
	}
	socket := &messageSocket{connection: unixConnection}
	socket.encoder = gob.NewEncoder(&socket.sendBuffer)
	socket.decoder = gob.NewDecoder(socket)
	return socket, nil
}

func (s *messageSocket) sendMessage(message any, files ...*os.File) error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	s.sendBuffer.Reset()
	if err := s.encoder.Encode(message); err != nil {
		return err
	}
	if len(files) > 0 {
		descriptors := make([]int, len(files))
		for index, file := range files {
			descriptors[index] = int(file.Fd())
		}
		sentSize, _, err := s.connection.WriteMsgUnix(s.sendBuffer.Bytes(), unix.UnixRights(descriptors...), nil)
		if err != nil {
			return err
		}
		s.sendBuffer.Next(sentSize)
	}
	_, err := s.sendBuffer.WriteTo(s.connection)
	return err
}

func (s *messageSocket) receiveMessage(message any) error {
	return s.decoder.Decode(message)
}

// takeFiles returns the descriptors that accompanied the messages received so far.
func (s *messageSocket) takeFiles() []*os.File {
	files := s.receivedFiles
	s.receivedFiles = nil
	return files
}

// takeLastFile is takeFiles for the newest descriptor, and returns nil if there is none.
func (s *messageSocket) takeLastFile() (file *os.File) {
	if last := len(s.receivedFiles) - 1; last >= 0 {
		file, s.receivedFiles = s.receivedFiles[last], s.receivedFiles[:last]
	}
	return file
}

// Read implements io.Reader for the decoder, and keeps the descriptors that arrive with the bytes.
func (s *messageSocket) Read(buffer []byte) (int, error) {
	var control [64]byte
	size, controlSize, _, _, err := s.connection.ReadMsgUnix(buffer, control[:])
	if err != nil {
		return 0, err
	}
	messages, err := unix.ParseSocketControlMessage(control[:controlSize])
	if err != nil {
		return 0, err
	}
	for index := range messages {
		descriptors, err := unix.ParseUnixRights(&messages[index])
		if err != nil {
			return 0, err
		}
		for _, descriptor := range descriptors {
			s.receivedFiles = append(s.receivedFiles, os.NewFile(uintptr(descriptor), "received descriptor"))
		}
	}
	return size, nil
}

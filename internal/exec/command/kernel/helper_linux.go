package kernel

import (
	"bytes"
	"encoding/gob"
	"errors"
	"net"
	"os"
	"os/exec"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// MessageSocket exchanges gob messages and descriptors over a Unix stream socket. Any goroutines may
// send while one receives.
type MessageSocket struct {
	Connection *net.UnixConn
	sendMutex  sync.Mutex
	sendBuffer bytes.Buffer
	encoder    *gob.Encoder
	decoder    *gob.Decoder
	// receivedFiles holds the descriptors that have arrived and were not yet taken.
	receivedFiles []*os.File
}

// NewMessageSocket duplicates the descriptor of file, and closes file.
func NewMessageSocket(file *os.File) (*MessageSocket, error) {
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
	socket := &MessageSocket{Connection: unixConnection}
	socket.encoder = gob.NewEncoder(&socket.sendBuffer)
	socket.decoder = gob.NewDecoder(socket)
	return socket, nil
}

// SendMessage sends message, and with it the descriptors of files.
func (s *MessageSocket) SendMessage(message any, files ...*os.File) error {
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
		sentSize, _, err := s.Connection.WriteMsgUnix(s.sendBuffer.Bytes(), unix.UnixRights(descriptors...), nil)
		if err != nil {
			return err
		}
		s.sendBuffer.Next(sentSize)
	}
	_, err := s.sendBuffer.WriteTo(s.Connection)
	return err
}

// ReceiveMessage decodes the next message into message.
func (s *MessageSocket) ReceiveMessage(message any) error {
	return s.decoder.Decode(message)
}

// TakeFiles returns the descriptors that accompanied the messages received so far.
func (s *MessageSocket) TakeFiles() []*os.File {
	files := s.receivedFiles
	s.receivedFiles = nil
	return files
}

// TakeLastFile is TakeFiles for the newest descriptor, and returns nil if there is none.
func (s *MessageSocket) TakeLastFile() (file *os.File) {
	if last := len(s.receivedFiles) - 1; last >= 0 {
		file, s.receivedFiles = s.receivedFiles[last], s.receivedFiles[:last]
	}
	return file
}

// Read implements io.Reader for the decoder, and keeps the descriptors that arrive with the bytes.
func (s *MessageSocket) Read(buffer []byte) (int, error) {
	var control [64]byte
	size, controlSize, _, _, err := s.Connection.ReadMsgUnix(buffer, control[:])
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

// StartHelper runs this executable with name as argv[0], and returns the process and the agent's
// end of a socket. The helper's end is its stdin, because an in-place command must inherit the
// agent's descriptors from 3 on, such as those of a jobserver.
func StartHelper(name string, attributes *syscall.SysProcAttr, env ...string) (*exec.Cmd, *MessageSocket, error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	helperEnd := os.NewFile(uintptr(moveAboveInheritedDescriptors(descriptors[1])), "agent socket")
	defer helperEnd.Close()
	socket, err := NewMessageSocket(os.NewFile(uintptr(descriptors[0]), name+" socket"))
	if err != nil {
		return nil, nil, err
	}
	process := &exec.Cmd{
		// This path stays valid when an upgrade replaces the executable.
		Path:        "/proc/self/exe",
		Args:        []string{name},
		Env:         env,
		Dir:         "/",
		Stderr:      os.Stderr,
		Stdin:       helperEnd,
		SysProcAttr: attributes,
	}
	if err := process.Start(); err != nil {
		socket.Connection.Close()
		return nil, nil, err
	}
	return process, socket, nil
}

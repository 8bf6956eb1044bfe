package command

import (
	"bytes"
	"encoding/gob"
	"errors"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// The agent and a supervisor run the same executable, so their protocol has no version. The supervisor
// sends an empty supervisorReply when it is ready. A startRequest gets one once the program is executing
// or cannot be, and in the first case another when every process has exited.

// supervisorRequest starts a command, or kills the running one if Start is nil.
type supervisorRequest struct {
	Start *startRequest
}

// startRequest is accompanied by the descriptors of stdout and stderr.
type startRequest struct {
	Argv, Env []string
	Directory string
	Account   *account
}

type supervisorReply struct {
	StartError string
	PID        int
	// ExitCode accompanies StartError if that is a ProgramError.
	ExitCode int
}

// messageSocket exchanges gob messages and descriptors over a Unix stream socket. One goroutine may
// send while another receives.
type messageSocket struct {
	connection *net.UnixConn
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

package exclusion

import (
	"crypto/rand"
	"io"
	"net"
	"time"
)

// Only the invocation that runs a local command can learn whether that has read a withheld file, and it records this only when its last
// command ends. The scan of a workspace needs the verdict at once, and so connects to that invocation's abstract Unix socket.

const (
	// readQueryTimeout expires if the other invocation is suspended.
	readQueryTimeout = 10 * time.Second
	// noReadAnswer is the whole answer if no running command has read a withheld file, and all earlier periods are in the shared records.
	noReadAnswer = "no read\n"
)

// readQueryServer answers for the running commands of one invocation.
type readQueryServer struct {
	listener *net.UnixListener
	// address has the form of an absolute path, for the entries of kindRunning.
	address string
}

func getSocketAddress(address string) *net.UnixAddr {
	return &net.UnixAddr{Net: "unix", Name: "@" + address}
}

// startReadQueryServer calls hasNoRead for each query. If it cannot listen, queries fail, which counts as a read.
func startReadQueryServer(hasNoRead func() bool) *readQueryServer {
	s := &readQueryServer{address: "/allstop-exclusions-" + rand.Text()}
	var err error
	if s.listener, err = net.ListenUnix("unix", getSocketAddress(s.address)); err == nil {
		go s.serveQueries(hasNoRead)
	}
	return s
}

func (s *readQueryServer) serveQueries(hasNoRead func() bool) {
	defer s.close()
	for {
		connection, err := s.listener.AcceptUnix()
		if err != nil {
			return
		}
		if hasOwnUserID(connection) && hasNoRead() {
			_, _ = io.WriteString(connection, noReadAnswer) // The scan may have ended.
		}
		connection.Close()
	}
}

// close does nothing if s is nil.
func (s *readQueryServer) close() {
	if s != nil && s.listener != nil {
		s.listener.Close()
	}
}

// queryNoRead reports whether the invocation at address gives noReadAnswer. Another user could take the address of a killed one.
func queryNoRead(address string) bool {
	connection, err := net.DialUnix("unix", nil, getSocketAddress(address))
	if err != nil {
		return false
	}
	defer connection.Close()
	if !hasOwnUserID(connection) || connection.SetDeadline(time.Now().Add(readQueryTimeout)) != nil {
		return false
	}
	answer, err := io.ReadAll(connection)
	return err == nil && string(answer) == noReadAnswer
}

// hasNoRead gives the verdict that the running commands would get if they ended now.
func (t *Tracker) hasNoRead() (hasNoRead bool) {
	t.refreshIfTracking()
	err := t.updateTaints(func() {
		t.watchExcludedFiles()
		t.record.flushEntries(false)
		hasNoRead = t.running.taintStartNs == 0 && t.record.getSharedError() == nil
	})
	return hasNoRead && err == nil
}

// queryForeignInvocations asks each invocation with a running command once, and reports whether it has asked any. An answer holds only
// for content that was read before the query.
func (t *Tracker) queryForeignInvocations() (hasQueried bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for numbers := range t.taints.foreignCommands {
		address := t.taints.foreignAddresses[numbers]
		if _, isKnown := t.taints.noReadAnswers[address]; !isKnown {
			t.taints.noReadAnswers[address], hasQueried = queryNoRead(address), true
		}
	}
	return hasQueried
}

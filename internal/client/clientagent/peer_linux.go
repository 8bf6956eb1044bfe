package clientagent

import (
	"errors"
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// checkPeer fails unless the other end of a Unix socket has the account and the PID namespace of this process. The
// namespace keeps out the sandboxed commands of a node on the same machine, which may have the same account.
func checkPeer(connection net.Conn) error {
	socket, err := connection.(*net.UnixConn).SyscallConn()
	if err != nil {
		return err
	}
	var peer *unix.Ucred
	controlErr := socket.Control(func(descriptor uintptr) {
		peer, err = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
	})
	if err := errors.Join(controlErr, err); err != nil {
		return err
	}
	if int(peer.Uid) != os.Geteuid() {
		return fmt.Errorf("the peer has the user id %d, expected %d", peer.Uid, os.Geteuid())
	}
	ownNamespace, ownErr := os.Readlink("/proc/self/ns/pid")
	peerNamespace, peerErr := os.Readlink(fmt.Sprintf("/proc/%d/ns/pid", peer.Pid))
	if err := errors.Join(ownErr, peerErr); err != nil {
		return err
	}
	if peerNamespace != ownNamespace {
		return fmt.Errorf("the peer is in the namespace %s, expected %s", peerNamespace, ownNamespace)
	}
	return nil
}

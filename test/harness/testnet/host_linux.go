package testnet

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// Host is a network namespace. It outlives the programs on it, so a killed server's port answers with a reset.
type Host struct {
	// Name is what selectors match, and Address is the IPv4 address.
	Name, Address string

	// owner is the process that has created the namespace. See runOwner.
	owner *exec.Cmd
	// wire is a packet socket at the far end of the host's interface.
	wire *os.File

	mu      sync.Mutex
	control *net.UnixConn
}

// needsUserNamespace is true if this process cannot create a network namespace directly.
var needsUserNamespace = os.Geteuid() != 0

func startHost(name string, address netip.Addr) (*Host, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	localEnd, ownerEnd := os.NewFile(uintptr(pair[0]), "control"), os.NewFile(uintptr(pair[1]), "control")
	defer localEnd.Close()
	defer ownerEnd.Close()
	control, err := net.FileConn(localEnd)
	if err != nil {
		return nil, err
	}
	var stderr bytes.Buffer
	h := &Host{Name: name, Address: address.String(), control: control.(*net.UnixConn), owner: &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{ownerProgramName, address.String()}, Stdin: ownerEnd, Stderr: &stderr,
		// A process group of its own keeps the host available for cleanup after a Ctrl-C.
		SysProcAttr: &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET, Setpgid: true},
	}}
	if attributes := h.owner.SysProcAttr; needsUserNamespace {
		attributes.Cloneflags |= unix.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{ContainerID: os.Geteuid(), HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{ContainerID: os.Getegid(), HostID: os.Getegid(), Size: 1}}
		attributes.AmbientCaps = []uintptr{unix.CAP_NET_ADMIN, unix.CAP_NET_RAW}
	}
	if err := h.owner.Start(); err != nil {
		return nil, errors.Join(err, control.Close())
	}
	ownerEnd.Close()
	descriptor, err := h.receiveSocket()
	if err != nil {
		h.close()
		return nil, fmt.Errorf("%w: %s", err, &stderr)
	}
	h.wire = os.NewFile(uintptr(descriptor), "wire")
	return h, nil
}

func (h *Host) close() {
	h.wire.Close()
	h.control.Close()
	_ = h.owner.Wait() // It has reported any error before the host was returned.
}

func (h *Host) receiveSocket() (descriptor int, err error) {
	buffer := make([]byte, unix.CmsgSpace(4))
	_, size, _, _, err := h.control.ReadMsgUnix(make([]byte, 1), buffer)
	if err != nil {
		return 0, err
	}
	messages, err := unix.ParseSocketControlMessage(buffer[:size])
	if err != nil || len(messages) == 0 {
		return 0, cmp.Or(err, errors.New("the owner of the namespace sent no socket"))
	}
	descriptors, err := unix.ParseUnixRights(&messages[0])
	if err != nil {
		return 0, err
	}
	return descriptors[0], nil
}

// WrapCommand changes command, which has not been started, to run on the host, and returns it. The process
// of the command is the program itself, so signals reach it. A nil Host leaves command unchanged.
func (h *Host) WrapCommand(command *exec.Cmd) *exec.Cmd {
	if h == nil {
		return command
	}
	arguments := []string{"nsenter", "--target", strconv.Itoa(h.owner.Process.Pid), "--net"}
	if needsUserNamespace {
		arguments = append(arguments, "--user", "--preserve-credentials")
	}
	path, err := exec.LookPath(arguments[0])
	command.Args = slices.Concat(arguments, []string{"--", command.Path}, command.Args[1:])
	command.Path, command.Err = path, cmp.Or(command.Err, err)
	return command
}

// Dial opens a TCP connection from the host to address, which is IP:PORT. It blocks for as long as the kernel tries.
func (h *Host) Dial(address string) (net.Conn, error) {
	destination, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	descriptor, err := h.requestSocket()
	if err != nil {
		return nil, err
	}
	socket := os.NewFile(uintptr(descriptor), "socket")
	defer socket.Close()
	if err := unix.Connect(descriptor, &unix.SockaddrInet4{Addr: destination.Addr().As4(), Port: int(destination.Port())}); err != nil {
		return nil, fmt.Errorf("connect from %s to %s: %w", h.Name, address, err)
	}
	return net.FileConn(socket)
}

// Listen accepts TCP connections to port on the host.
func (h *Host) Listen(port int) (net.Listener, error) {
	descriptor, err := h.requestSocket()
	if err != nil {
		return nil, err
	}
	socket := os.NewFile(uintptr(descriptor), "socket")
	defer socket.Close()
	if err = unix.Bind(descriptor, &unix.SockaddrInet4{Port: port}); err == nil {
		err = unix.Listen(descriptor, unix.SOMAXCONN)
	}
	if err != nil {
		return nil, fmt.Errorf("listen on port %d of %s: %w", port, h.Name, err)
	}
	return net.FileListener(socket)
}

// requestSocket returns a new TCP socket of the host's namespace.
func (h *Host) requestSocket() (descriptor int, err error) { return h.sendRequest([]byte{0}) }

// sendRequest returns the answer of runOwner.
func (h *Host) sendRequest(request []byte) (descriptor int, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if _, err := h.control.Write(request); err != nil {
		return 0, err
	}
	return h.receiveSocket()
}

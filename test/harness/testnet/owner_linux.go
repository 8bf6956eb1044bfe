package testnet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// ownerProgramName is the argv[0] that makes any program with this package the owner of a namespace.
	ownerProgramName = "testnet-owner"
	wireBufferSize   = 8 << 20
)

// hardwareAddress belongs to the interface of every host. An interface without ARP sends its frames to its
// own hardware address, so any host accepts them unchanged.
var hardwareAddress = net.HardwareAddr{2, 0, 0, 0, 0, 1}

func init() {
	if len(os.Args) != 2 || os.Args[0] != ownerProgramName {
		return
	}
	if err := runOwner(os.Args[1]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// runOwner configures the network namespace of this process. Its standard input is a Unix socket, over which it
// sends the wire, and then a TCP socket for each request: one byte, or an IPv4 address that replaces the host's. This takes a process of its own,
// because a process with several threads can neither create nor enter a user namespace.
func runOwner(address string) error {
	socket, err := createWire(address)
	for err == nil {
		if err := errors.Join(unix.Sendmsg(unix.Stdin, []byte{0}, unix.UnixRights(socket), nil, 0), unix.Close(socket)); err != nil {
			return err
		}
		request := make([]byte, net.IPv4len)
		if size, _ := os.Stdin.Read(request); size == 0 {
			return nil
		} else if size == net.IPv4len {
			if err := replaceAddress(request); err != nil {
				return err
			}
		}
		socket, err = unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	}
	return err
}

// createWire gives the namespace a veth pair with address at one end, and returns a packet socket at the other.
// Unlike a TUN device, this needs no access to a device file.
func createWire(address string) (socket int, err error) {
	attributes := netlink.NewLinkAttrs()
	attributes.Name, attributes.HardwareAddr, attributes.MTU = "eth0", hardwareAddress, mtu
	attributes.GSOMaxSegs = 1 // Each frame is one packet.
	device := netlink.NewVeth(attributes)
	device.PeerName = "wire0"
	if err := netlink.LinkAdd(device); err != nil {
		return 0, fmt.Errorf("create veth pair: %w", err)
	}
	peer, peerErr := netlink.LinkByName(device.PeerName)
	loopback, loopbackErr := netlink.LinkByName("lo")
	if err := errors.Join(peerErr, loopbackErr); err != nil {
		return 0, err
	}
	subnet := &net.IPNet{IP: net.ParseIP(address), Mask: net.CIDRMask(prefixLength, 32)}
	if err := errors.Join(netlink.LinkSetARPOff(device), netlink.AddrAdd(device, &netlink.Addr{IPNet: subnet}),
		netlink.LinkSetUp(loopback), netlink.LinkSetUp(peer), netlink.LinkSetUp(device)); err != nil {
		return 0, fmt.Errorf("configure interfaces: %w", err)
	}
	if socket, err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_NONBLOCK, 0); err != nil {
		return 0, fmt.Errorf("create packet socket: %w", err)
	}
	protocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_IP))
	return socket, errors.Join(
		// The virtio header tells the receiver that the sender has left the checksum to its interface.
		unix.SetsockoptInt(socket, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1),
		unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUF, wireBufferSize),
		unix.Bind(socket, &unix.SockaddrLinklayer{Protocol: protocol, Ifindex: peer.Attrs().Index}))
}

func replaceAddress(address net.IP) error {
	device, err := netlink.LinkByName("eth0")
	if err != nil {
		return err
	}
	previous, err := netlink.AddrList(device, unix.AF_INET)
	if err != nil {
		return err
	}
	return errors.Join(netlink.AddrDel(device, &previous[0]), netlink.AddrAdd(device, &netlink.Addr{IPNet: &net.IPNet{IP: address, Mask: previous[0].Mask}}))
}

package testnet

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

const (
	// prefixLength and firstAddress describe the subnet, which RFC 2544 reserves for tests.
	prefixLength = 16
	firstAddress = "198.18.0.1"
	mtu          = 1500
	// ipOffset is the size of the virtio header and the Ethernet header that precede a packet in a frame.
	ipOffset = 10 + 14
	// firstEphemeralPort is where the ports of outgoing connections start in a new network namespace.
	firstEphemeralPort = 32768
)

// Network is safe for concurrent use.
type Network struct {
	forwarders sync.WaitGroup
	closed     chan struct{}
	dropCount  atomic.Int64

	mu          sync.Mutex
	nextAddress netip.Addr
	hosts       map[netip.Addr]*Host
	links       map[[2]*Host]*link
}

// New returns a network without hosts.
func New() *Network {
	return &Network{
		closed: make(chan struct{}), nextAddress: netip.MustParseAddr(firstAddress),
		hosts: map[netip.Addr]*Host{}, links: map[[2]*Host]*link{},
	}
}

// AddHost creates a host that reaches all others.
func (n *Network) AddHost(name string) (*Host, error) {
	n.mu.Lock()
	address := n.nextAddress
	n.nextAddress = address.Next()
	n.mu.Unlock()
	host, err := startHost(name, address)
	if err != nil {
		return nil, fmt.Errorf("create network namespace for %s: %w", name, err)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.hosts[address] = host
	n.forwarders.Go(func() { n.forwardFrames(host) })
	return host, nil
}

// ChangeAddress moves the host called name to a new address, as a laptop joins another network. Its connections die silently.
func (n *Network) ChangeAddress(name string) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	host, address := n.selectHostsLocked(name)[0], n.nextAddress
	descriptor, err := host.sendRequest(address.AsSlice())
	if err != nil {
		return fmt.Errorf("change the address of %s to %s: %w", name, address, err)
	}
	delete(n.hosts, netip.MustParseAddr(host.Address))
	n.hosts[address], host.Address, n.nextAddress = host, address.String(), address.Next()
	return syscall.Close(descriptor)
}

// Close disconnects all hosts. It does not end the programs on them.
func (n *Network) Close() {
	close(n.closed)
	n.mu.Lock()
	for _, host := range n.hosts {
		host.close()
	}
	n.mu.Unlock()
	n.forwarders.Wait()
}

// CutTraffic drops all packets between the hosts of two selectors.
func (n *Network) CutTraffic(first, second string) {
	n.CutOneWay(first, second)
	n.CutOneWay(second, first)
}

// CutOneWay drops all packets from sources to destinations. TCP's acknowledgements are among them, so
// data in the other direction arrives only until the sender's window is full.
func (n *Network) CutOneWay(sources, destinations string) {
	n.updateLinks(sources, destinations, func(f *faults) { f.isCut = true })
}

// BlockDials drops the packets from dialers to the ports of listeners below 32768, as a firewall does. That
// also stalls connections that are open already. Connections that the listeners have dialled still work.
func (n *Network) BlockDials(dialers, listeners string) {
	n.updateLinks(dialers, listeners, func(f *faults) { f.blocksDials = true })
}

// SetConditions replaces the conditions between each host of first and each host of second.
func (n *Network) SetConditions(first, second string, conditions Conditions) {
	update := func(f *faults) { f.Conditions = conditions }
	n.updateLinks(first, second, update)
	n.updateLinks(second, first, update)
}

// HealFaults removes all cuts, blocks and conditions.
func (n *Network) HealFaults() {
	n.updateLinks("*", "*", func(f *faults) { *f = faults{} })
}

// GetDropCount returns the number of packets that faults have dropped, which shows that a fault met traffic.
func (n *Network) GetDropCount() int64 { return n.dropCount.Load() }

func (n *Network) updateLinks(sources, destinations string, update func(*faults)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	destinationHosts := n.selectHostsLocked(destinations)
	for _, source := range n.selectHostsLocked(sources) {
		for _, destination := range destinationHosts {
			update(&n.getLinkLocked(source, destination).faults)
		}
	}
}

func (n *Network) selectHostsLocked(selector string) (selected []*Host) {
	for field := range strings.FieldsSeq(selector) {
		pattern, isExcluded := strings.CutPrefix(field, "!")
		var matches []*Host
		for _, host := range n.hosts {
			if isMatch, _ := path.Match(pattern, host.Name); isMatch {
				matches = append(matches, host)
			}
		}
		if len(matches) == 0 {
			panic(fmt.Sprintf("testnet: pattern %q of selector %q matches no host", pattern, selector))
		}
		if isExcluded {
			selected = slices.DeleteFunc(selected, func(host *Host) bool { return slices.Contains(matches, host) })
		} else {
			selected = append(selected, matches...)
		}
	}
	if len(selected) == 0 {
		panic(fmt.Sprintf("testnet: selector %q selects no host", selector))
	}
	return selected
}

func (n *Network) getLinkLocked(source, destination *Host) *link {
	key := [2]*Host{source, destination}
	if n.links[key] == nil {
		l := newLink(uint64(len(n.links)))
		n.links[key] = l
		n.forwarders.Go(func() { l.deliverFrames(destination.wire, n.closed) })
	}
	return n.links[key]
}

// forwardFrames passes each frame that source sends to the link to its destination, until the network closes.
func (n *Network) forwardFrames(source *Host) {
	buffer := make([]byte, ipOffset+mtu)
	for {
		size, err := source.wire.Read(buffer)
		if err != nil {
			return
		}
		frame := slices.Clone(buffer[:size])
		address, isToListener := parsePacket(frame[ipOffset:])
		n.mu.Lock()
		if destination := n.hosts[address]; destination != nil && !n.getLinkLocked(source, destination).enqueueFrame(frame, isToListener) {
			n.dropCount.Add(1)
		}
		n.mu.Unlock()
	}
}

// parsePacket reads an IPv4 header, and the destination port at the same offset of a TCP or UDP header.
func parsePacket(packet []byte) (destination netip.Addr, isToListener bool) {
	transport := packet[int(packet[0]&0x0f)*4:]
	return netip.AddrFrom4([4]byte(packet[16:20])), len(transport) >= 4 && binary.BigEndian.Uint16(transport[2:]) < firstEphemeralPort
}

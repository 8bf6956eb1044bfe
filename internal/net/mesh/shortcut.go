package mesh

import (
	"context"
	"sync/atomic"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
)

const (
	// maxShortcutCount bounds the shortcuts of a node, whichever side has asked for them. A node that
	// has reached it talks to many peers, and sends everything to its router, where frames share packets.
	maxShortcutCount = 8
	// A shortcut lasts until it has carried no frame for shortcutTimeout. So does a request that the peer
	// has ignored, which bounds a node's requests and handshakes to maxShortcutCount in that time.
	shortcutTimeout = 10 * time.Second
)

// shortcut is a direct link between two nodes, which avoids the hops through routers. Both nodes must have capacity for it.
type shortcut struct {
	ctx context.Context
	// channel is nil until the link is up.
	channel           atomic.Pointer[channel]
	isUsed, isDialled atomic.Bool
}

// EnableShortcuts lets the node have shortcuts until ctx ends. address is where other nodes dial it.
// The server must not be serving yet.
func (m *Mesh) EnableShortcuts(ctx context.Context, address string) {
	m.requestShortcut = func(to ids.Node) {
		m.mutex.RLock()
		isSettled := m.shortcuts[to] != nil || len(m.shortcuts) == maxShortcutCount
		m.mutex.RUnlock()
		if isSettled {
			return
		}
		if _, isNew := m.reserveShortcut(ctx, to); isNew {
			m.SendMessage(to, protocolShortcut, transport.RawMessage(address))
		}
	}
	m.HandleFrames(protocolShortcut, func(from Sender, peerAddress []byte) {
		// If both nodes have sent a request, the one with the lower name dials.
		if s, isNew := m.reserveShortcut(ctx, from.Name); s != nil && (isNew || m.name < from.Name) && !s.isDialled.Swap(true) {
			go m.dialShortcut(s, transport.Target{Address: string(peerAddress), Role: identity.RoleNode, Name: string(from.Name)})
		}
	})
}

// reserveShortcut returns the shortcut to the node name, or nil if there is none and no capacity for one.
func (m *Mesh) reserveShortcut(ctx context.Context, name ids.Node) (s *shortcut, isNew bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if s = m.shortcuts[name]; s != nil || len(m.shortcuts) == maxShortcutCount {
		return s, false
	}
	ctx, cancel := context.WithCancel(ctx)
	s = &shortcut{ctx: ctx}
	m.shortcuts[name] = s
	go func() {
		defer cancel()
		for isUsed := true; isUsed; {
			isUsed = wakeup.SleepFor(ctx, shortcutTimeout) && s.isUsed.Swap(false) && s.channel.Load().isWorking()
		}
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.shortcuts, name)
	}()
	return s, true
}

// dialShortcut makes one attempt. If that fails, the frames stay with the routers.
func (m *Mesh) dialShortcut(s *shortcut, target transport.Target) {
	if link, err := m.dialer.DialLink(s.ctx, target, transport.LaneShortcut); err == nil {
		m.serveShortcut(link)
	}
}

// serveShortcut serves link as the reserved shortcut to its peer, or closes it.
func (m *Mesh) serveShortcut(link *transport.Link) {
	defer link.Close()
	m.mutex.RLock()
	s, c := m.shortcuts[ids.Node(link.GetPeer().Name)], newChannel(link, m.throttle)
	m.mutex.RUnlock()
	if s == nil || !s.channel.CompareAndSwap(nil, c) {
		return
	}
	defer context.AfterFunc(s.ctx, link.Close)()
	handle := m.newHandler(c)
	c.serveFrames(m.tickOrigin, func(header frameHeader, payload []byte) {
		s.isUsed.Store(true)
		handle(header, payload)
	})
}

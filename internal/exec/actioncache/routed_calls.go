package actioncache

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/mesh"
)

// Each command asks another node, which it may never ask again. A connection would cost both more than the call does, and its
// first packet can take seconds. Calls therefore go through the routers, and only large or lost ones directly.
const (
	maxRoutedSize = 96 << 10
	// routedTimeout is about what the failure of a router costs.
	routedTimeout = time.Second
)

// message is a request or a response of the service.
type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// routedCalls makes and serves the calls of one node over its mesh.
type routedCalls struct {
	mesh *mesh.Mesh
	// responses maps the id of a call to the channel on which it waits.
	responses sync.Map
}

func newRoutedCalls(m *mesh.Mesh, c *Cache) *routedCalls {
	r := &routedCalls{mesh: m}
	m.HandleFrames(mesh.ProtocolCache, func(from mesh.Sender, payload []byte) {
		call := &pb.CacheCall{}
		if call.UnmarshalVT(payload) != nil {
			return
		}
		if call.Request != nil {
			go r.serveCall(c, from.Name, call)
		} else if response, isAwaited := r.responses.LoadAndDelete(call.Id); isAwaited {
			response.(chan *pb.CacheCall) <- call
		}
	})
	return r
}

func (r *routedCalls) serveCall(c *Cache, caller ids.Node, call *pb.CacheCall) {
	var result message
	var err error
	switch request := call.Request.(type) {
	case *pb.CacheCall_ListEntries:
		result, err = c.listEntries(request.ListEntries)
	case *pb.CacheCall_AddEntry:
		result, err = c.addEntry(request.AddEntry)
	case *pb.CacheCall_ClaimOutputs:
		result, err = c.claimOutputs(request.ClaimOutputs)
	}
	response := &pb.CacheCall{Id: call.Id}
	if err == nil {
		response.Response, err = result.MarshalVT()
	}
	if err != nil {
		response.Code, response.Error = uint32(status.Code(err)), status.Convert(err).Message()
	} else if len(response.Response) > maxRoutedSize {
		response.Response, response.IsTooLarge = nil, true
	}
	r.mesh.SendMessage(caller, mesh.ProtocolCache, response)
}

// callNode waits for the response of the node name for up to timeout. isAnswered is false if the caller must ask directly.
func (r *routedCalls) callNode(ctx context.Context, name ids.Node, call *pb.CacheCall, timeout time.Duration, result message) (isAnswered bool, err error) {
	if call.Id = rand.Uint64(); call.SizeVT() > maxRoutedSize {
		return false, nil
	}
	responses := make(chan *pb.CacheCall, 1)
	r.responses.Store(call.Id, responses)
	defer r.responses.Delete(call.Id)
	r.mesh.SendMessage(name, mesh.ProtocolCache, call)
	select {
	case response := <-responses:
		if response.Code != 0 {
			return true, status.Error(codes.Code(response.Code), response.Error)
		}
		return !response.IsTooLarge, result.UnmarshalVT(response.Response)
	case <-time.After(timeout):
		return false, nil
	case <-ctx.Done():
		return true, ctx.Err()
	}
}

func newCall(request any) *pb.CacheCall {
	switch request := request.(type) {
	case *pb.ListEntriesRequest:
		return &pb.CacheCall{Request: &pb.CacheCall_ListEntries{ListEntries: request}}
	case *pb.AddEntryRequest:
		return &pb.CacheCall{Request: &pb.CacheCall_AddEntry{AddEntry: request}}
	default:
		return &pb.CacheCall{Request: &pb.CacheCall_ClaimOutputs{ClaimOutputs: request.(*pb.OutputClaim)}}
	}
}

// Package client is the client of a pool's API, shared by the command line and the debugger.
//
// Callers never choose a controller. CallPool and CallBuild find one that can serve the request,
// and repeat the request after a failover, so every request passed to them must be idempotent.
// Errors from the pool keep their gRPC status code. A Client is safe for concurrent use.
package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport"
	"allstop/internal/store/artifact"
)

// Client holds the connections to the controllers of one pool.
type Client struct {
	config *Config
	dialer *transport.Dialer
	router *router
	user   identity.Identity
	// observeCleanup is nil until ObserveCleanups.
	observeCleanup func(Cleanup)
}

// New returns a client for config. It connects on first use.
func New(config *Config) (*Client, error) {
	credentials, err := identity.ParseRenewableCredentials([]byte(config.Credentials), config.Path, func(path string) []byte {
		return []byte(reloadConfig(path).Credentials)
	})
	if err != nil {
		return nil, fmt.Errorf("credentials of the client configuration: %w", err)
	}
	dialer := transport.NewDialer(credentials)
	dialer.UseControllerTunnels(config.Controllers)
	fetcher := newRevocationFetcher(dialer, credentials, config.Controllers)
	router := newRouter(config.Controllers, fetcher.connectController, dialer.CountTraffic())
	router.callEarly, router.reloadControllers, router.isTemporary = fetcher.callEarly, config.reloadControllers, config.IsTemporary
	router.isOwnRevocation = credentials.IsOwnRevocation
	router.poolIdentity = cmp.Or(config.PoolIdentity, router.poolIdentity)
	fetcher.recordContact = func() { router.hasContact.Store(true) }
	return &Client{config: config, dialer: dialer, router: router, user: credentials.GetIdentity()}, nil
}

// AddControllerAddress lets later requests fail over to address. It has no effect before a controller has answered.
func (c *Client) AddControllerAddress(address string) { c.router.addControllers(address) }

// Clone returns a client with its own connections, on which the transfers of c cause no delay.
// It begins to connect at once, and shares what c knows: the routes, and whether a failure to connect is an outage or a wrong address.
func (c *Client) Clone() (*Client, error) {
	clone, err := New(c.config)
	if err != nil {
		return nil, err
	}
	clone.router.poolKnowledge = c.router.poolKnowledge
	if controllers := clone.router.listControllers(); len(controllers) > 0 {
		go clone.router.connect(controllers[0]) //nolint:errcheck // The first request meets the error again.
	}
	return clone, nil
}

// DropConnections fails the calls in progress as a failover does. Later calls connect again.
func (c *Client) DropConnections() { c.dialer.DropConnections() }

// Close closes all connections.
func (c *Client) Close() { c.dialer.Close() }

// AnnounceWaits passes announce a line with the reason whenever a call takes long because of the pool or
// the network. It must precede the first call.
func (c *Client) AnnounceWaits(announce func(text string)) { c.router.announceWait = announce }

// GetIdentity returns the identity in the client's credentials.
func (c *Client) GetIdentity() identity.Identity { return c.user }

// Call is a request, or a stream from its start to its end, on a connection to a controller.
type Call = func(ctx context.Context, connection grpc.ClientConnInterface) error

// CallPool runs call against a live controller, again after each failover.
func (c *Client) CallPool(ctx context.Context, call Call) error {
	return c.router.routeRequest(ctx, request{build: noBuild, call: call})
}

// CallBuild runs call against the coordinator of build, again after each failover. For a build that
// has ended it chooses any live controller.
func (c *Client) CallBuild(ctx context.Context, build ids.Build, call Call) error {
	return c.router.routeRequest(ctx, request{build: build, call: call})
}

// callTransfer is CallPool for a call that moves artifacts, and therefore needs a controller that reaches
// the nodes. description names the transfer in messages.
func (c *Client) callTransfer(ctx context.Context, description string, call Call) error {
	return c.router.routeRequest(ctx, request{build: noBuild, transfer: description, call: call})
}

// CallMethod is CallPool for one unary method, given as a method expression of the client that newService returns.
func CallMethod[Service, Request, Response any](ctx context.Context, c *Client, newService func(grpc.ClientConnInterface) Service,
	method func(Service, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (response Response, err error) {
	err = c.CallPool(ctx, func(ctx context.Context, connection grpc.ClientConnInterface) (err error) {
		response, err = method(newService(connection), ctx, request)
		return err
	})
	return response, err
}

// GetBuild returns the status of build.
func (c *Client) GetBuild(ctx context.Context, build ids.Build) (*pb.BuildStatus, error) {
	status, err := CallMethod(ctx, c, pb.NewPoolServiceClient, pb.PoolServiceClient.GetBuild, &pb.BuildRequest{Build: build})
	if err != nil {
		return nil, err
	}
	return c.completeStatus(ctx, status)
}

// completeStatus fetches the result and error of an ended build if they were too large for its record.
func (c *Client) completeStatus(ctx context.Context, status *pb.BuildStatus) (*pb.BuildStatus, error) {
	if status.GetEnd().GetStoredOutcome() == nil {
		return status, nil
	}
	return c.WatchBuild(ctx, &pb.WatchBuildRequest{Build: status.Build}, nil)
}

// ListBuilds returns the builds of all users, without their results.
func (c *Client) ListBuilds(ctx context.Context) (builds []*pb.BuildStatus, err error) {
	err = c.CallPool(ctx, func(ctx context.Context, connection grpc.ClientConnInterface) error {
		var received []*pb.BuildStatus
		stream, err := pb.NewPoolServiceClient(connection).ListBuilds(ctx, &pb.Empty{})
		for err == nil {
			var page *pb.BuildList
			page, err = stream.Recv()
			received = append(received, page.GetBuilds()...)
		}
		if errors.Is(err, io.EOF) {
			builds, err = received, nil
		}
		return err
	})
	return builds, err
}

// ListNodes returns all registered nodes.
func (c *Client) ListNodes(ctx context.Context) ([]*pb.NodeStatus, error) {
	list, err := CallMethod(ctx, c, pb.NewPoolServiceClient, pb.PoolServiceClient.ListNodes, &pb.Empty{})
	return list.GetNodes(), err
}

// KillBuild cancels build, and returns once it has ended and its commands are dead.
func (c *Client) KillBuild(ctx context.Context, build ids.Build) (*pb.BuildStatus, error) {
	return c.SendKill(ctx, &pb.BuildRequest{Build: build})
}

// SendKill is KillBuild with the whole request.
func (c *Client) SendKill(ctx context.Context, request *pb.BuildRequest) (status *pb.BuildStatus, err error) {
	err = c.CallBuild(ctx, request.Build, func(ctx context.Context, connection grpc.ClientConnInterface) (err error) {
		status, err = pb.NewBuildServiceClient(connection).KillBuild(ctx, request)
		return err
	})
	if err != nil {
		return nil, err
	}
	return c.completeStatus(ctx, status)
}

// WatchBuild passes the progress of a build to handle, which may be nil, and returns the last
// status. No log line is passed twice, also across failovers.
func (c *Client) WatchBuild(ctx context.Context, request *pb.WatchBuildRequest, handle func(*pb.BuildProgress)) (*pb.BuildStatus, error) {
	lineCounts := map[uint32]uint64{}
	maps.Copy(lineCounts, request.ReceivedLineCounts)
	request = proto.CloneOf(request)
	request.ReceivedLineCounts = lineCounts
	var lastStatus *pb.BuildStatus
	err := c.CallBuild(ctx, request.Build, func(ctx context.Context, connection grpc.ClientConnInterface) error {
		stream, err := pb.NewBuildServiceClient(connection).WatchBuild(ctx, proto.CloneOf(request))
		if err != nil {
			return err
		}
		for lastStatus.GetEnd() == nil {
			progress, err := stream.Recv()
			if err != nil {
				return classifyStreamEnd(err, request.Follow)
			}
			progress.Lines = selectNewLines(progress.Lines, lineCounts)
			if progress.Status != nil {
				lastStatus = progress.Status
			}
			if handle != nil {
				handle(progress)
			}
		}
		return nil
	})
	return lastStatus, err
}

// selectNewLines filters lines in place, keeping those above lineCounts, which it advances.
func selectNewLines(lines []*pb.LogLine, lineCounts map[uint32]uint64) []*pb.LogLine {
	selected := lines[:0]
	for _, line := range lines {
		if line.Sequence > lineCounts[line.Shard] {
			lineCounts[line.Shard] = line.Sequence
			selected = append(selected, line)
		}
	}
	return selected
}

// ReadArtifact is DownloadArtifact for content that is to stay in memory. description names it in messages.
func (c *Client) ReadArtifact(ctx context.Context, ref *pb.ArtifactRef, description string) ([]byte, error) {
	var content bytes.Buffer
	err := c.callTransfer(ctx, "the download of "+description, func(ctx context.Context, connection grpc.ClientConnInterface) error {
		content.Reset()
		return artifact.DownloadToWriter(ctx, connection, ref, &content)
	})
	return content.Bytes(), err
}

// DownloadArtifact verifies the synced artifact with the digest of ref and atomically writes it to path.
func (c *Client) DownloadArtifact(ctx context.Context, ref *pb.ArtifactRef, path string) error {
	call := func(ctx context.Context, connection grpc.ClientConnInterface) error {
		return artifact.DownloadFile(ctx, connection, ref, path)
	}
	return c.router.routeRequest(ctx, request{build: noBuild, affinity: uint64(crc32.ChecksumIEEE(ref.GetDigest())), transfer: "the download of " + path, call: call})
}

package client

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
	"allstop/internal/net/identity"
	"allstop/internal/net/membership"
	"allstop/internal/net/transport"
)

// revocationFetcher makes its dialer refuse each controller that another knows to be revoked. A revoked controller does not
// say so itself, so no request but those of callEarly precedes the answers of two controllers of one pool, or of all configured addresses.
// Later answers still apply.
type revocationFetcher struct {
	dialer              *transport.Dialer
	credentials         *identity.Credentials
	configuredAddresses []string
	// recordContact runs when a controller has accepted a connection.
	recordContact func()
	// requests has the requests in progress, by address.
	requests singleflight.Group
	// confirmed closes once there are enough answers.
	confirmed chan struct{}

	mutex       sync.Mutex
	revocations []*pb.Revocation
	// hasAnswered is indexed by address.
	hasAnswered map[string]bool
	// informedNames holds, by pool id, the name of a controller that has answered from a state.
	informedNames map[uint64]string
	// memberAddresses is from the latest answer. The controllers at configuredAddresses may have been replaced.
	memberAddresses []string
}

func newRevocationFetcher(dialer *transport.Dialer, credentials *identity.Credentials, addresses []string) *revocationFetcher {
	return &revocationFetcher{
		dialer: dialer, credentials: credentials, configuredAddresses: addresses, confirmed: make(chan struct{}),
		hasAnswered: map[string]bool{}, informedNames: map[uint64]string{},
	}
}

// connectController returns the connection to the controller at address, or the reason why it cannot be used yet.
func (f *revocationFetcher) connectController(address string) (grpc.ClientConnInterface, error) {
	if !wakeup.IsClosed(f.confirmed) {
		if err := f.fetchRevocations(address); err != nil {
			return nil, err
		}
	}
	return f.getConnection(address)
}

// earlyCall is a request without effects, which reveals at most the id of a build. It returns who has answered, and its error.
type earlyCall = func(grpc.ClientConnInterface) (*peer.Peer, error)

// callEarly is connectController followed by call, but saves a round trip: call runs while the revocations are fetched. It runs
// again unless its controller has answered and is not revoked. After an error, the caller must discard the results of call.
func (f *revocationFetcher) callEarly(address string, call earlyCall) error {
	connection, err := f.getConnection(address)
	if err != nil {
		return err
	}
	if !wakeup.IsClosed(f.confirmed) {
		confirmation := make(chan error, 1)
		go func() { confirmation <- f.fetchRevocations(address) }()
		controller, callErr := call(connection)
		if err := <-confirmation; err != nil {
			return err
		}
		if status.Code(callErr) != codes.Unavailable && (controller.AuthInfo == nil || !f.credentials.IsRevoked(transport.GetServerIdentity(controller))) {
			return nil
		}
	}
	_, _ = call(connection) // The caller keeps both results.
	return nil
}

// getConnection resolves address first, so that the timeout of a request does not include the lookup.
func (f *revocationFetcher) getConnection(address string) (grpc.ClientConnInterface, error) {
	transport.WaitForFirstLookup(address)
	return f.dialer.GetConnection(transport.Target{Address: address, Role: identity.RoleController})
}

// fetchRevocations asks all known controllers, and returns nil as soon as there are enough answers. Its error concerns address.
func (f *revocationFetcher) fetchRevocations(address string) error {
	results := make(chan error, 1)
	go func() {
		var others sync.WaitGroup
		startRequests := func(addresses []string) {
			for _, other := range addresses {
				others.Go(func() { _ = f.requestRevocations(other) })
			}
		}
		startRequests(f.configuredAddresses)
		err := f.requestRevocations(address)
		if err == nil {
			startRequests(f.listUnconfiguredAddresses())
			others.Wait()
			err = status.Errorf(codes.Unavailable, "%v: no second controller confirms that this one is not revoked; "+
				"if the pool has only this one, remove the others from the client configuration", membership.ErrUnconfirmedController)
		}
		results <- err
	}()
	select {
	case <-f.confirmed:
	case err := <-results:
		if !wakeup.IsClosed(f.confirmed) {
			return err
		}
	}
	return nil
}

func (f *revocationFetcher) listUnconfiguredAddresses() []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(f.memberAddresses), func(address string) bool { return slices.Contains(f.configuredAddresses, address) })
}

// requestRevocations adds the answer of the controller at address. Concurrent calls share one request.
func (f *revocationFetcher) requestRevocations(address string) error {
	_, err, _ := f.requests.Do(address, func() (any, error) {
		connection, err := f.getConnection(address)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(context.Background(), defaultTimeouts.silence)
		defer cancel()
		var controller peer.Peer
		list, err := pb.NewPoolServiceClient(connection).ListRevokedControllers(ctx, &pb.Empty{}, grpc.Peer(&controller))
		if controller.Addr != nil {
			f.recordContact()
		}
		if status.Code(err) == codes.DeadlineExceeded {
			err = fmt.Errorf("%w for %s", errSilent, defaultTimeouts.silence)
		}
		if err == nil && len(f.configuredAddresses) == 1 {
			err = checkKnownPool(f.credentials, address, list)
		}
		if err == nil {
			f.addAnswer(address, transport.GetServerIdentity(&controller).Name, list)
		}
		return nil, err
	})
	return err
}

func (f *revocationFetcher) addAnswer(address, controllerName string, list *pb.RevocationList) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	revocations := membership.MergeRevocations(f.revocations, list.Revocations)
	f.revocations, f.hasAnswered[address], f.memberAddresses = revocations, true, list.ControllerAddresses
	f.credentials.SetRevocationCheck(func(peer identity.Identity) bool { return membership.IsRevoked(revocations, peer) })
	f.dialer.CloseRevoked()
	hasSecondController := false
	if !list.HasNoState {
		earlierName := f.informedNames[list.PoolId]
		hasSecondController, f.informedNames[list.PoolId] = earlierName != "" && earlierName != controllerName, controllerName
	}
	lacksAnswer := slices.ContainsFunc(f.configuredAddresses, func(address string) bool { return !f.hasAnswered[address] })
	if (hasSecondController || !lacksAnswer) && !wakeup.IsClosed(f.confirmed) {
		close(f.confirmed)
	}
}

package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/membership"
	"allstop/internal/net/transport"
)

// fetchRevocations makes dialer refuse each controller that one at addresses knows to be revoked. A revoked controller
// does not say so itself, so it returns after two answers, unless the others fail or are late. Later answers still apply.
func fetchRevocations(dialer *transport.Dialer, credentials *identity.Credentials, addresses []string) {
	if len(addresses) < 2 {
		return
	}
	var mutex sync.Mutex
	var revocations []*pb.Revocation
	results := make(chan error, len(addresses))
	for _, address := range addresses {
		go func() {
			list, err := listRevokedControllers(dialer, address)
			mutex.Lock()
			defer mutex.Unlock()
			known := slices.Concat(revocations, list.GetRevocations())
			revocations = known
			credentials.SetRevocationCheck(func(peer identity.Identity) bool { return membership.IsRevoked(known, peer) })
			dialer.CloseRevoked()
			results <- err
		}()
	}
	var timeout <-chan time.Time
	for range addresses {
		select {
		case <-timeout:
			return
		case err := <-results:
			if err == nil && timeout != nil {
				return
			} else if err == nil {
				timeout = time.After(membership.SecondAnswerTimeout)
			}
		}
	}
}

func listRevokedControllers(dialer *transport.Dialer, address string) (*pb.RevocationList, error) {
	connection, err := dialer.GetConnection(transport.Target{Address: address, Role: identity.RoleController})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), defaultTimeouts.silence)
	defer cancel()
	return pb.NewPoolServiceClient(connection).ListRevokedControllers(ctx, &pb.Empty{})
}

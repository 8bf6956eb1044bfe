package identity

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// reloadInterval is the shortest time between two reads of a daemon's credentials file.
const reloadInterval = time.Second

// Credentials prove one identity and verify those of peers. They are safe for concurrent use.
type Credentials struct {
	current   atomic.Pointer[parsedBundle]
	isRevoked atomic.Pointer[func(Identity) bool]

	path string // Empty unless loaded from a file.
	// readBundle returns the bundle in the file at path.
	readBundle func(path string) ([]byte, error)
	// isClient has the file read for each handshake. A client gives up when its certificate is refused, while a daemon tries again.
	isClient bool

	reloadMutex sync.Mutex
	reloadTime  time.Time
	content     []byte // As last read, valid or not.
}

type parsedBundle struct {
	identity    Identity
	certificate tls.Certificate
	roots       *x509.CertPool
}

// ParseCredentials parses a bundle that Authority.IssueBundle returned.
func ParseCredentials(bundle []byte) (*Credentials, error) {
	parsed, err := parseBundle(bundle)
	if err != nil {
		return nil, fmt.Errorf("parse credentials: %w", err)
	}
	credentials := &Credentials{}
	credentials.current.Store(parsed)
	return credentials, nil
}

// LoadCredentials reads the bundle at path, which other users must be unable to access. When the file
// is replaced by a valid bundle for the same role and name, connections made from one second later use it.
func LoadCredentials(path string) (*Credentials, error) {
	bundle, err := readPrivateFile(path)
	if err != nil {
		return nil, fmt.Errorf("read credentials: %w", err)
	}
	credentials, err := ParseCredentials(bundle)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	credentials.path, credentials.content, credentials.readBundle = path, bundle, readPrivateFile
	return credentials, nil
}

// ParseRenewableCredentials is ParseCredentials for a bundle that readBundle has extracted from the file at path.
// The credentials follow that file whenever it has a bundle of the same holder and authority, and otherwise ignore it.
func ParseRenewableCredentials(bundle []byte, path string, readBundle func(path string) []byte) (*Credentials, error) {
	readRenewal := func() []byte {
		if candidate := readBundle(path); !bytes.Equal(candidate, bundle) && IsRenewalOf(candidate, bundle) {
			bundle = candidate
		}
		return bundle
	}
	credentials, err := ParseCredentials(readRenewal())
	if err != nil {
		return nil, err
	}
	credentials.path, credentials.content, credentials.isClient = path, bundle, true
	credentials.readBundle = func(string) ([]byte, error) { return readRenewal(), nil }
	return credentials, nil
}

// IsRenewalOf reports whether candidate is a valid bundle with the holder and authority of previous, which may have expired.
func IsRenewalOf(candidate, previous []byte) bool {
	renewed, err := parseBundle(candidate)
	pair, previousErr := tls.X509KeyPair(previous, previous)
	if err != nil || previousErr != nil {
		return false
	}
	_, err = pair.Leaf.Verify(x509.VerifyOptions{Roots: renewed.roots, CurrentTime: pair.Leaf.NotAfter})
	return err == nil && bytes.Equal(pair.Leaf.RawSubject, renewed.certificate.Leaf.RawSubject)
}

func parseBundle(bundle []byte) (*parsedBundle, error) {
	if findBlock(bundle, "CERTIFICATE") != nil && !bytes.Contains(bundle, []byte("PRIVATE KEY")) {
		return nil, errors.New("there is no private key; `allstop credentials accept` adds it to the answer to a request")
	}
	pair, err := tls.X509KeyPair(bundle, bundle)
	if err != nil {
		return nil, err
	}
	if len(pair.Certificate) != 2 {
		return nil, fmt.Errorf("bundle has %d certificates, expected 2: the holder's and the authority's", len(pair.Certificate))
	}
	authority, err := x509.ParseCertificate(pair.Certificate[1])
	if err != nil {
		return nil, err
	}
	// Peers have the authority's certificate, so handshakes omit it.
	pair.Certificate = pair.Certificate[:1]
	parsed := &parsedBundle{certificate: pair, roots: x509.NewCertPool()}
	parsed.roots.AddCert(authority)
	parsed.identity, err = parsed.verifyCertificate(pair.Leaf)
	return parsed, err
}

func (b *parsedBundle) verifyCertificate(certificate *x509.Certificate) (Identity, error) {
	holder, err := parseIdentity(certificate)
	if err != nil {
		return Identity{}, err
	}
	if time.Now().After(certificate.NotAfter) {
		return Identity{}, fmt.Errorf("certificate of %s expired at %s", holder, certificate.NotAfter.Format(time.RFC3339))
	}
	_, err = certificate.Verify(x509.VerifyOptions{Roots: b.roots})
	if errors.As(err, &x509.UnknownAuthorityError{}) {
		return Identity{}, fmt.Errorf("certificate of %s was issued by the authority of another pool", holder)
	}
	if err != nil {
		return Identity{}, fmt.Errorf("certificate of %s: %w", holder, err)
	}
	return holder, nil
}

// GetIdentity returns the identity that the credentials prove.
func (c *Credentials) GetIdentity() Identity {
	return c.current.Load().identity
}

// GetExpiryTime returns the time after which peers refuse the current certificate.
func (c *Credentials) GetExpiryTime() time.Time {
	return c.GetCertificate().Leaf.NotAfter
}

// GetCertificate returns the current certificate and key, for a TLS handshake.
func (c *Credentials) GetCertificate() *tls.Certificate {
	if err := c.reloadFile(); err != nil {
		slog.Warn("keeping the previous credentials", "path", c.path, "error", err)
	}
	return &c.current.Load().certificate
}

func (c *Credentials) reloadFile() error {
	switch {
	case c.path == "":
		return nil
	case c.isClient:
		c.reloadMutex.Lock()
	case !c.reloadMutex.TryLock():
		// A daemon's handshake does not wait for the disk read of another.
		return nil
	}
	defer c.reloadMutex.Unlock()
	if !c.isClient && time.Since(c.reloadTime) < reloadInterval {
		return nil
	}
	c.reloadTime = time.Now()
	content, err := c.readBundle(c.path)
	if err != nil || bytes.Equal(content, c.content) {
		return err
	}
	c.content = content
	parsed, err := parseBundle(content)
	if err != nil {
		return err
	}
	if expected := c.GetIdentity(); parsed.identity.Role != expected.Role || parsed.identity.Name != expected.Name {
		return fmt.Errorf("renewed certificate is for %s, expected %s", parsed.identity, expected)
	}
	c.current.Store(parsed)
	return nil
}

// SetRevocationCheck makes VerifyPeer refuse the peers for which isRevoked returns true.
// isRevoked is called from any goroutine.
func (c *Credentials) SetRevocationCheck(isRevoked func(Identity) bool) {
	c.isRevoked.Store(&isRevoked)
}

// IsRevoked applies the revocation check to peer.
func (c *Credentials) IsRevoked(peer Identity) bool {
	isRevoked := c.isRevoked.Load()
	return isRevoked != nil && (*isRevoked)(peer)
}

// VerifyPeer returns the identity in certificate if the pool's authority issued it and it has
// neither expired nor been revoked.
func (c *Credentials) VerifyPeer(certificate *x509.Certificate) (Identity, error) {
	peer, err := c.current.Load().verifyCertificate(certificate)
	if err != nil {
		return Identity{}, err
	}
	if c.IsRevoked(peer) {
		return Identity{}, fmt.Errorf("certificate %s of %s has been revoked", peer.Serial, peer)
	}
	return peer, nil
}

// IsOwnRevocation reports whether errorText contains the error of a peer's VerifyPeer for the revocation of the current certificate.
// It skips the name, whose quotes gRPC escapes.
func (c *Credentials) IsOwnRevocation(errorText string) bool {
	_, reason, _ := strings.Cut(errorText, "certificate "+c.GetIdentity().Serial+" of ")
	return strings.Contains(reason, "has been revoked")
}

package identity

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net/url"
	"path/filepath"
	"time"

	"allstop/internal/base/durablefile"
)

const (
	authorityFileName = "authority.pem"
	authorityValidity = 20 * 365 * 24 * time.Hour
	// clockSkew backdates certificates, so that a machine whose clock is behind accepts them.
	clockSkew = time.Hour
)

// Authority signs the certificates of one pool.
type Authority struct {
	pair tls.Certificate
}

// CreateAuthority stores a new authority in directory, which it creates if needed.
// If directory already holds one, the error matches fs.ErrExist.
func CreateAuthority(directory string) (*Authority, error) {
	bundle, err := createBundle(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Allstop pool authority"},
		NotAfter:              time.Now().Add(authorityValidity),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}, nil)
	if err == nil {
		err = writePrivateFile(filepath.Join(directory, authorityFileName), bundle, durablefile.CreateFile)
	}
	if err != nil {
		return nil, fmt.Errorf("create authority in %s: %w", directory, err)
	}
	return OpenAuthority(directory)
}

// OpenAuthority reads the authority in directory. If there is none, the error matches fs.ErrNotExist.
func OpenAuthority(directory string) (*Authority, error) {
	path := filepath.Join(directory, authorityFileName)
	pair, err := tls.LoadX509KeyPair(path, path)
	if err == nil {
		err = checkFormatVersion(pair.Leaf)
	}
	if err != nil {
		return nil, fmt.Errorf("open authority in %s: %w", directory, err)
	}
	return &Authority{pair: pair}, nil
}

// IssueBundle returns a PEM bundle of a new private key, its certificate and the authority's certificate.
func (a *Authority) IssueBundle(role Role, name string, validity time.Duration) ([]byte, error) {
	return a.IssueBundleFor(Identity{Role: role, Name: name}, validity)
}

// IssueBundleFor is IssueBundle for all that holder states, except its serial number.
func (a *Authority) IssueBundleFor(holder Identity, validity time.Duration) ([]byte, error) {
	role, name := holder.Role, holder.Name
	if err := ValidateSubject(role, name); err != nil {
		return nil, err
	}
	var permissions []*url.URL
	if holder.MayRoute {
		if role != RoleNode {
			return nil, fmt.Errorf("a router has the role %s, not %s", RoleNode, role)
		}
		permissions = append(permissions, &routingURI)
	}
	if validity <= 0 {
		return nil, fmt.Errorf("validity %v is invalid: expected a positive duration", validity)
	}
	bundle, err := createBundle(&x509.Certificate{
		Subject:     pkix.Name{CommonName: name, OrganizationalUnit: []string{string(role)}},
		URIs:        permissions,
		NotAfter:    time.Now().Add(validity),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}, &a.pair)
	if err != nil {
		return nil, fmt.Errorf("issue certificate for %s %q: %w", role, name, err)
	}
	return append(bundle, encodeCertificate(a.pair.Leaf.Raw)...), nil
}

// createBundle returns a new key and its certificate in PEM. A nil issuer makes it self-signed.
func createBundle(template *x509.Certificate, issuer *tls.Certificate) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-clockSkew)
	template.URIs = append(template.URIs, newFormatURI())
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return append(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), encodeCertificate(certificate)...), nil
}

func encodeCertificate(certificate []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
}

package identity

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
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
	bundle, err := createRootBundle(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Allstop pool authority"},
		NotAfter:              time.Now().Add(authorityValidity),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	})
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
	key, encodedKey, err := createKey()
	if err != nil {
		return nil, err
	}
	certificates, err := a.issueCertificates(holder, key.Public(), validity)
	if err != nil {
		return nil, err
	}
	return append(encodedKey, certificates...), nil
}

// issueCertificates returns the certificate of publicKey and that of the authority in PEM.
func (a *Authority) issueCertificates(holder Identity, publicKey crypto.PublicKey, validity time.Duration) ([]byte, error) {
	role, name := holder.Role, holder.Name
	if err := ValidateSubject(role, name); err != nil {
		return nil, err
	}
	if holder.Groups != "" && role != RoleUser && role != RoleAdministrator {
		return nil, fmt.Errorf("a member of a group has the role %s or %s, not %s", RoleUser, RoleAdministrator, role)
	}
	permissions := holder.Groups.listURIs()
	if holder.MayRoute {
		if role != RoleNode {
			return nil, fmt.Errorf("a router has the role %s, not %s", RoleNode, role)
		}
		permissions = append(permissions, &routingURI)
	}
	if validity <= 0 {
		return nil, fmt.Errorf("validity %v is invalid: expected a positive duration", validity)
	}
	certificate, err := createCertificate(&x509.Certificate{
		Subject:     pkix.Name{CommonName: name, OrganizationalUnit: []string{string(role)}},
		URIs:        permissions,
		NotAfter:    time.Now().Add(validity),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}, publicKey, &a.pair)
	if err != nil {
		return nil, fmt.Errorf("issue certificate for %s %q: %w", role, name, err)
	}
	return append(certificate, encodeCertificate(a.pair.Leaf.Raw)...), nil
}

// createRootBundle returns a new key and its self-signed certificate in PEM.
func createRootBundle(template *x509.Certificate) ([]byte, error) {
	key, encodedKey, err := createKey()
	if err != nil {
		return nil, err
	}
	certificate, err := createCertificate(template, key.Public(), &tls.Certificate{Leaf: template, PrivateKey: key})
	return append(encodedKey, certificate...), err
}

// createKey also returns the key in PEM.
func createKey() (*ecdsa.PrivateKey, []byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	return key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), err
}

// createCertificate returns the certificate in PEM.
func createCertificate(template *x509.Certificate, publicKey crypto.PublicKey, issuer *tls.Certificate) ([]byte, error) {
	template.NotBefore = time.Now().Add(-clockSkew)
	template.URIs = append(template.URIs, newFormatURI())
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, publicKey, issuer.PrivateKey)
	return encodeCertificate(certificate), err
}

func encodeCertificate(certificate []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
}

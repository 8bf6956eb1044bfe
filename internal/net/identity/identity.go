// Package identity issues and verifies the certificates of a pool's members and users.
//
// A pool has one authority, which signs every certificate directly. A certificate states a role
// and a name. Peers are verified by authority, role and name, never by host name, so a member
// keeps its credentials when its address changes. Keys are ECDSA P-256.
package identity

import (
	"crypto/x509"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Role determines which services the holder of a certificate may use.
type Role string

// The roles that an authority issues.
const (
	RoleController    Role = "controller"
	RoleNode          Role = "node"
	RoleUser          Role = "user"
	RoleAdministrator Role = "administrator"
)

// Identity is what a verified certificate states about its holder.
type Identity struct {
	Role Role
	Name string
	// Serial is the certificate's serial number in lowercase hexadecimal. Renewal changes it.
	Serial string
	// MayRoute lets a node be a dedicated router, which reads the messages of all builds and names their senders.
	MayRoute bool
	// Groups is empty unless the holder is a user or an administrator.
	Groups GroupSet
}

// String returns the role and the quoted name.
func (i Identity) String() string {
	return fmt.Sprintf("%s %q", i.Role, i.Name)
}

// formatVersion is the version of the certificate layout. Every certificate, the authority's
// included, carries it in the URI allstop://format/VERSION.
const formatVersion = 1

// routingURI is in the certificates of identities with MayRoute.
var routingURI = url.URL{Scheme: "allstop", Host: "permission", Path: "/route"}

var namePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9._@+-]{0,63}$`)

// ValidateSubject returns an error unless an authority can issue a certificate for role and name.
func ValidateSubject(role Role, name string) error {
	switch role {
	case RoleController, RoleNode, RoleUser, RoleAdministrator:
	default:
		return fmt.Errorf("role %q is unknown: expected controller, node, user or administrator", role)
	}
	if !namePattern.MatchString(name) {
		return fmt.Errorf("name %q is invalid: expected 1 to 64 letters, digits or characters of \"._@+-\", starting with a letter, digit or underscore", name)
	}
	return nil
}

func newFormatURI() *url.URL {
	return &url.URL{Scheme: "allstop", Host: "format", Path: "/" + strconv.Itoa(formatVersion)}
}

func checkFormatVersion(certificate *x509.Certificate) error {
	for _, uri := range certificate.URIs {
		if uri.Scheme != "allstop" || uri.Host != "format" {
			continue
		}
		if version := strings.TrimPrefix(uri.Path, "/"); version != strconv.Itoa(formatVersion) {
			return fmt.Errorf("certificate has format version %q, expected %d", version, formatVersion)
		}
		return nil
	}
	return fmt.Errorf("certificate %q was not issued by allstop: it has no format version", certificate.Subject.CommonName)
}

func parseIdentity(certificate *x509.Certificate) (Identity, error) {
	if err := checkFormatVersion(certificate); err != nil {
		return Identity{}, err
	}
	subject := certificate.Subject
	if len(subject.OrganizationalUnit) != 1 {
		return Identity{}, fmt.Errorf("certificate %q has %d roles, expected 1", subject.CommonName, len(subject.OrganizationalUnit))
	}
	holder := Identity{Role: Role(subject.OrganizationalUnit[0]), Name: subject.CommonName, Serial: certificate.SerialNumber.Text(16)}
	holder.MayRoute = slices.ContainsFunc(certificate.URIs, func(uri *url.URL) bool { return *uri == routingURI })
	holder.Groups = parseGroups(certificate.URIs)
	return holder, ValidateSubject(holder.Role, holder.Name)
}

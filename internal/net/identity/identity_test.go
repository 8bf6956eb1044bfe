package identity

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func createTestAuthority(t *testing.T) *Authority {
	authority, err := CreateAuthority(t.TempDir())
	require.NoError(t, err)
	return authority
}

func issueBundle(t *testing.T, authority *Authority, role Role, name string) []byte {
	bundle, err := authority.IssueBundle(role, name, time.Hour)
	require.NoError(t, err)
	return bundle
}

func issueCredentials(t *testing.T, authority *Authority, role Role, name string) *Credentials {
	credentials, err := ParseCredentials(issueBundle(t, authority, role, name))
	require.NoError(t, err)
	return credentials
}

func TestAuthorityIsNeverReplaced(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "authority")
	_, err := OpenAuthority(directory)
	require.ErrorIs(t, err, fs.ErrNotExist)
	created, err := CreateAuthority(directory)
	require.NoError(t, err)
	_, err = CreateAuthority(directory)
	require.ErrorIs(t, err, fs.ErrExist)
	opened, err := OpenAuthority(directory)
	require.NoError(t, err)

	user := issueCredentials(t, opened, RoleUser, "ada@example.com")
	peer, err := issueCredentials(t, created, RoleController, "controller-1").VerifyPeer(user.GetCertificate().Leaf)
	require.NoError(t, err)
	require.Equal(t, Identity{Role: RoleUser, Name: "ada@example.com", Serial: user.GetIdentity().Serial}, peer)
}

func TestKeysAreReadableOnlyByOwner(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows has no file modes")
	}
	directory := t.TempDir()
	authority, err := CreateAuthority(directory)
	require.NoError(t, err)
	path := filepath.Join(directory, "node.pem")
	require.NoError(t, os.WriteFile(path, nil, 0o644))
	require.NoError(t, WriteCredentials(path, issueBundle(t, authority, RoleNode, "node-1")))
	files, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, files, 2)
	for _, file := range files {
		info, err := file.Info()
		require.NoError(t, err)
		require.Equal(t, fs.FileMode(0o600), info.Mode(), file.Name())
	}
}

func TestIssueRefusesInvalidArguments(t *testing.T) {
	authority := createTestAuthority(t)
	for _, name := range []string{"", "../node", "a b", "a\n", "-flag", strings.Repeat("a", 65)} {
		_, err := authority.IssueBundle(RoleNode, name, time.Hour)
		require.ErrorContains(t, err, "is invalid", "name %q", name)
	}
	_, err := authority.IssueBundle("root", "node-1", time.Hour)
	require.ErrorContains(t, err, `role "root" is unknown`)
	_, err = authority.IssueBundle(RoleNode, "node-1", 0)
	require.ErrorContains(t, err, "validity 0s is invalid")
}

func TestParseRefusesInvalidBundles(t *testing.T) {
	authority := createTestAuthority(t)
	bundle := string(issueBundle(t, authority, RoleNode, "node-1"))
	withoutAuthority := bundle[:strings.LastIndex(bundle, "-----BEGIN")]
	for expected, content := range map[string]string{
		"failed to find any PEM data": "text",
		"bundle has 1 certificates":   withoutAuthority,
		"authority of another pool":   withoutAuthority + string(encodeCertificate(createTestAuthority(t).pair.Leaf.Raw)),
	} {
		_, err := ParseCredentials([]byte(content))
		require.ErrorContains(t, err, expected)
	}
}

func TestVerifyPeerRefusesCertificates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := createTestAuthority(t)
		verifier := issueCredentials(t, authority, RoleController, "controller-1")
		verify := func(certificate *x509.Certificate) error {
			_, err := verifier.VerifyPeer(certificate)
			return err
		}
		revoked, renewed := issueCredentials(t, authority, RoleNode, "node-1"), issueCredentials(t, authority, RoleNode, "node-1")
		verifier.SetRevocationCheck(func(peer Identity) bool { return peer.Serial == revoked.GetIdentity().Serial })
		require.ErrorContains(t, verify(revoked.GetCertificate().Leaf), "has been revoked")
		require.NoError(t, verify(renewed.GetCertificate().Leaf))

		require.ErrorContains(t, verify(authority.pair.Leaf), "has 0 roles")
		require.ErrorContains(t, verify(&x509.Certificate{Subject: pkix.Name{CommonName: "web"}}), "was not issued by allstop")
		require.ErrorContains(t, verify(&x509.Certificate{URIs: []*url.URL{{Scheme: "allstop", Host: "format", Path: "/2"}}}), `format version "2", expected 1`)

		time.Sleep(2 * time.Hour)
		require.ErrorContains(t, verify(renewed.GetCertificate().Leaf), "expired at")
	})
}

func TestLoadedCredentialsFollowOnlyValidRenewals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := createTestAuthority(t)
		path := filepath.Join(t.TempDir(), "node.pem")
		require.NoError(t, WriteCredentials(path, issueBundle(t, authority, RoleNode, "node-1")))
		credentials, err := LoadCredentials(path)
		require.NoError(t, err)
		replaceFile := func(content []byte) (serial string) {
			require.NoError(t, WriteCredentials(path, content))
			time.Sleep(reloadInterval)
			return credentials.GetCertificate().Leaf.SerialNumber.Text(16)
		}
		original := credentials.GetIdentity().Serial
		require.Equal(t, original, replaceFile([]byte("truncated")))
		require.Equal(t, original, replaceFile(issueBundle(t, authority, RoleNode, "node-2")))
		require.Equal(t, original, replaceFile(issueBundle(t, authority, RoleController, "node-1")))
		renewed := replaceFile(issueBundle(t, authority, RoleNode, "node-1"))
		require.NotEqual(t, original, renewed)
		require.Equal(t, renewed, credentials.GetIdentity().Serial)
	})
}

func TestHandshakeRightAfterARenewalHasTheNewCertificate(t *testing.T) {
	authority, path := createTestAuthority(t), filepath.Join(t.TempDir(), "user.pem")
	bundle := issueBundle(t, authority, RoleUser, "ada")
	require.NoError(t, WriteCredentials(path, bundle))
	credentials, err := ParseRenewableCredentials(bundle, path, func(path string) []byte {
		content, _ := os.ReadFile(path)
		return content
	})
	require.NoError(t, err)
	original := credentials.GetCertificate()
	require.NoError(t, WriteCredentials(path, issueBundle(t, authority, RoleUser, "ada")))
	// A client dials all controllers at once.
	certificates := make([]*tls.Certificate, 5)
	var group sync.WaitGroup
	for index := range certificates {
		group.Go(func() { certificates[index] = credentials.GetCertificate() })
	}
	group.Wait()
	for _, certificate := range certificates {
		require.NotSame(t, original, certificate)
	}
}

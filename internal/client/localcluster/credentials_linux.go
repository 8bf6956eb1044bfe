package localcluster

import (
	"errors"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"allstop/internal/client"
	"allstop/internal/net/identity"
)

const (
	// credentialValidity is long, because nothing renews the certificates of a local cluster.
	credentialValidity = 10 * 365 * 24 * time.Hour
	// fallbackUserName names the administrator if the user's own name cannot appear in a certificate.
	fallbackUserName = "administrator"
	// parallelWriteCount lets the file system commit the fsync calls of many credentials together.
	parallelWriteCount = 32
)

func (c *cluster) getAuthorityPath() string {
	return filepath.Join(c.directory, "credentials")
}

// issueCredentials creates whichever of the authority, the members' credentials and client.json are
// missing, and returns the administrator's credentials.
func (c *cluster) issueCredentials() (*identity.Credentials, error) {
	authority, err := identity.OpenAuthority(c.getAuthorityPath())
	if errors.Is(err, fs.ErrNotExist) {
		authority, err = identity.CreateAuthority(c.getAuthorityPath())
	}
	if err != nil {
		return nil, err
	}
	var writes errgroup.Group
	writes.SetLimit(parallelWriteCount)
	var config *client.Config
	writes.Go(func() (err error) {
		config, err = c.ensureClientConfig(authority)
		return err
	})
	for _, m := range c.listMembers() {
		writes.Go(func() error { return m.ensureCredentials(authority) })
	}
	if err := writes.Wait(); err != nil {
		return nil, err
	}
	return identity.ParseCredentials([]byte(config.Credentials))
}

func (m *member) ensureCredentials(authority *identity.Authority) error {
	if _, err := os.Stat(m.getCredentialsPath()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	bundle, err := authority.IssueBundle(m.role, m.name, credentialValidity)
	if err != nil {
		return err
	}
	return identity.WriteCredentials(m.getCredentialsPath(), bundle)
}

// ensureClientConfig replaces a client.json from before the bootstrap, which may be another pool's.
func (c *cluster) ensureClientConfig(authority *identity.Authority) (*client.Config, error) {
	path := getConfigPath(c.directory)
	if _, err := os.Stat(path); err == nil && c.Bootstrapped {
		return client.LoadConfig(path)
	}
	bundle, err := issueToCurrentUser(authority)
	if err != nil {
		return nil, err
	}
	config := &client.Config{Controllers: c.listControllerAddresses(), Credentials: string(bundle)}
	return config, client.WriteConfig(path, config)
}

func issueToCurrentUser(authority *identity.Authority) ([]byte, error) {
	if current, err := user.Current(); err == nil {
		if bundle, err := authority.IssueBundle(identity.RoleAdministrator, current.Username, credentialValidity); err == nil {
			return bundle, nil
		}
	}
	return authority.IssueBundle(identity.RoleAdministrator, fallbackUserName, credentialValidity)
}

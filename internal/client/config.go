package client

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"allstop/internal/net/identity"
)

// ConfigVersion is the format version of a client configuration.
const ConfigVersion = 1

// ConfigVariable is the environment variable that names the default client configuration.
const ConfigVariable = "ALLSTOP_CONFIG"

// Config is a client configuration. It contains a private key.
type Config struct {
	Version int `json:"version"`
	// Controllers holds HOST:PORT addresses.
	Controllers []string `json:"controllers"`
	// Credentials is the PEM bundle of a user or administrator.
	Credentials string `json:"credentials"`
	// Path is the absolute path from which LoadConfig has read the configuration, or empty. The file does not contain it.
	Path string `json:"path,omitempty"`
	// IsTemporary is set for a cluster that nobody restarts, so that no request waits for a long outage. The file does not contain it.
	IsTemporary bool `json:"is_temporary,omitempty"`
	// PoolIdentity is shared by all clients of a loaded configuration, and otherwise nil. The file does not contain it.
	PoolIdentity *PoolIdentity `json:"pool_identity,omitempty"`
}

// LoadConfig reads and validates the client configuration at path.
func LoadConfig(path string) (*Config, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read client configuration: %w", err)
	}
	// Windows editors add a byte order mark, and PowerShell's redirection writes UTF-16.
	if content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content); err != nil {
		return nil, fmt.Errorf("decode client configuration %s: %w", path, err)
	}
	config := &Config{}
	if err := json.Unmarshal(content, config); err != nil {
		return nil, fmt.Errorf("client configuration %s is not valid JSON: %w", path, err)
	}
	switch {
	case config.Version != ConfigVersion:
		return nil, fmt.Errorf("client configuration %s has version %d, expected %d", path, config.Version, ConfigVersion)
	case len(config.Controllers) == 0:
		return nil, fmt.Errorf("client configuration %s lists no controllers", path)
	case config.Credentials == "":
		return nil, fmt.Errorf("client configuration %s has no credentials", path)
	}
	config.Path, _ = filepath.Abs(path) // Without a working directory, the file is not read again.
	config.PoolIdentity = &PoolIdentity{}
	return config, nil
}

// reloadControllers returns the addresses that the file of c has now, or nil if it cannot be read again.
func (c *Config) reloadControllers() []string { return reloadConfig(c.Path).Controllers }

// reloadConfig returns an empty configuration unless path is a regular file with a valid one.
func reloadConfig(path string) *Config {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return &Config{}
	}
	reloaded, err := LoadConfig(path)
	if err != nil {
		return &Config{}
	}
	return reloaded
}

// WriteConfig atomically replaces path with config in the present format version, with mode 0600.
func WriteConfig(path string, config *Config) error {
	versioned := *config
	versioned.Version, versioned.Path, versioned.PoolIdentity = ConfigVersion, "", nil
	content, err := json.MarshalIndent(versioned, "", "  ")
	if err != nil {
		return fmt.Errorf("encode client configuration: %w", err)
	}
	return identity.WriteCredentials(path, append(content, '\n'))
}

// GetConfig returns the argument of New.
func (c *Client) GetConfig() *Config { return c.config }

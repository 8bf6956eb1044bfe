//go:build linux

// Package upgrade_test checks that this version opens the data of a pool that a release wrote.
package upgrade_test

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

const (
	// answersName is the file of the archive that holds the recorded answers. The others are data directories.
	answersName = "answers.json"
	nodeCount   = 4
	// The builds that had not ended at the shutdown.
	runningBuild, stoppedBuild = "b-6", "b-7"
)

var releasedBinary = flag.String("released-binary", "", "write the fixture with the binary at this `path`")

var releaseName = flag.String("release", "", "the `commit` of -released-binary, which names the archive of TestWriteFixture")

func getArchivePath(release string) string { return "testdata/" + release + ".zip" }

func TestMain(m *testing.M) {
	flag.Parse()
	if *releasedBinary != "" {
		_ = os.Setenv("ALLSTOP_TEST_BINARY", *releasedBinary)
	}
	harness.RunLongTests(m)
}

// answer is what the released binary answered to a command.
type answer struct {
	User string
	// Arguments may contain outputPlaceholder.
	Arguments []string
	ExitCode  int
	// Documents are the JSON values on stdout.
	Documents []any
	// Files has the content of the files that the command wrote, by path and executable bit.
	Files map[string]string
}

// outputPlaceholder stands for a path in an empty directory.
const outputPlaceholder = "OUTPUT"

// pool is a harness.Pool with the users alice, bob, carol and dave, besides the administrator operator.
type pool struct {
	*harness.Pool
	t                   *testing.T
	controllerAddresses []string
}

// startPool sets a retention of 200 years, so that the fixture's builds do not expire.
func startPool(t *testing.T) *pool {
	p := &pool{Pool: harness.StartPool(t, []string{"--retention", "1752000h"}, make([][]string, nodeCount)), t: t}
	config, err := os.ReadFile(p.Client.ConfigPath)
	require.NoError(t, err)
	p.controllerAddresses = harness.DecodeJSON[struct{ Controllers []string }](t, config).Controllers
	for _, user := range []string{"alice", "bob", "carol", "dave"} {
		harness.RunAllstop(t, "credentials", "issue", "user", user, "--authority", filepath.Join(p.Client.Directory, "authority"),
			"--controllers", strings.Join(p.controllerAddresses, ","), "--output", p.getConfigPath(user)).RequireSuccess(t)
	}
	return p
}

func (p *pool) getConfigPath(user string) string {
	return filepath.Join(p.Client.Directory, user+".credentials")
}

func (p *pool) listDaemons() []*harness.Daemon { return slices.Concat(p.Controllers, p.Nodes) }

func (p *pool) runAs(user string, arguments ...string) harness.Result {
	return harness.RunAllstop(p.t, append([]string{"--config", p.getConfigPath(user)}, arguments...)...)
}

// submitBuild starts a scenario of testdata/workspace/build.star, and returns the build's id.
func (p *pool) submitBuild(user, scenario, name string) string {
	result := p.runAs(user, "run", "testdata/workspace/build.star", "--detach", "--param", "scenario="+scenario, "--param", "name="+name)
	return harness.DecodeJSON[dapclient.Build](p.t, result.RequireSuccess(p.t)).Build
}

// computeSyncedDigest returns the digest of the artifact that build syncs and does not return.
func computeSyncedDigest(build string) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte("synced by "+build)))
}

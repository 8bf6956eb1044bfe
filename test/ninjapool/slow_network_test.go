//go:build linux

package ninjapool_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/test/harness"
	"allstop/test/harness/testnet"
)

// The graph has the shape of LLVM's: a generator, compilations of uneven duration that all need its output, and a
// chain of archive steps whose program is in the source directory. The test logs the elapsed time.
func TestColdBuildOverSlowLinks(t *testing.T) {
	const nodeCount, objectCount, archiveCount, toolSize = 20, 100, 10, 8 << 20
	pool := harness.StartNetworkPool(t, nil, slices.Repeat([][]string{{"--slots", "1"}}, nodeCount))
	pool.Network.SetConditions("node-*", "node-*", testnet.Conditions{RoundTrip: 3 * time.Millisecond, BitsPerSecond: 40_000_000})
	var manifest, objects strings.Builder
	addEdge := func(output, inputs, script string) {
		fmt.Fprintf(&manifest, "build %s: run %s\n  script = %s >%[1]s\n", output, inputs, script)
	}
	addEdge("first.a", "", "../tool")
	addEdge("second.a", "", "../tool")
	addEdge("generated", "first.a second.a", "head -c 3000000 /dev/urandom")
	random := rand.New(rand.NewPCG(1, 1))
	for index := range objectCount {
		addEdge(fmt.Sprint(index, ".o"), "generated", fmt.Sprintf("sleep %.2f", min(math.Exp(random.NormFloat64()/2), 4)))
		fmt.Fprint(&objects, index, ".o ")
	}
	inputs := objects.String()
	for index := range archiveCount {
		output := fmt.Sprint(index, ".a")
		addEdge(output, inputs, "../tool")
		inputs = output
	}
	p := newProject(t, pool.Client, manifest.String(), map[string]string{"tool": "#!/bin/sh\nexec echo archive\n" + strings.Repeat("#", toolSize)})
	startTime := time.Now()
	p.runNinja("--remote", "*").RequireSuccess(t)
	t.Log("elapsed time:", time.Since(startTime))
	require.Equal(t, "archive\n", p.readFile("out/"+inputs))
}

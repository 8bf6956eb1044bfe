package commandclassifier

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnknownFlagsAreLocal(t *testing.T) {
	classifier, _ := newTestClassifier(t, Config{})
	for _, flag := range []string{"-fflag-of-a-later-version", "-mhost-features", "-foffload=nvptx-none", "-fopenmp-targets=nvptx64", "-Wl,--thinlto-distributor=x", "-fcrash-diagnostics-dir=/x"} {
		require.Contains(t, getLocalReason(classifier, "gcc -c a.c "+flag), "is not a known flag", flag)
	}
	require.Empty(t, getLocalReason(classifier, "gcc -O2 -g3 -std=c11 -Wall -Wno-unused -fPIC -fno-strict-aliasing -mavx2 -mno-sse4.2 -march=x86-64 -isystem/x -MD -MF a.d -c a.c"))
	require.Empty(t, getLocalReason(classifier, "gcc a.o -shared -Wl,--as-needed,-z,now,-soname,a.so -Wl,--no-undefined -lm -pthread"))
}

package ninja

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The expected values are from the logs of Ninja 1.11.1 and 1.13.2. The lengths reach every branch of both hashes.
func TestCommandHashesAreThoseOfNinja(t *testing.T) {
	for length, expected := range map[int][2]uint64{
		1: {0x2e49d2477c6737f0, 0xa2da22321247804b}, 3: {0xf2d1360f1675bfb3, 0xbae980166742c4ce}, 4: {0xec018324a11ce21, 0x97e0d095040aee0d},
		8: {0x61593a6fe38ba7e8, 0x8f507c8ac2677406}, 16: {0xd1541eebc4ca20f7, 0xad1a6aa5a173bb5c}, 17: {0x864b80a5e379bb5b, 0xf6d6f50b986a485b},
		33: {0x1dd8501dbadbecf3, 0x12d6237dc3dfca71}, 48: {0x7bd74ec68ae965e9, 0x1a0ba6feb92ec6df}, 49: {0x2abbce1d91dfb6, 0xca218ff2e2c11bad},
		96: {0x808dc92bef30acaa, 0x8bc90e819da3303b}, 97: {0xb31e46df2c33bab3, 0x6c1a2c5f1ea75051}, 130: {0x9d736c7d5cacc62e, 0x22121146a5851c2f},
	} {
		command := (":" + strings.Repeat(" abcdefghi", 20))[:length]
		graph, err := parseFiles(map[string]string{"build.ninja": "rule r\n  command = " + command + "\nbuild o: r\n"})
		require.NoError(t, err)
		require.Equal(t, expected, [2]uint64{HashCommand(graph.Edges[0], 5), HashCommand(graph.Edges[0], 7)}, length)
	}
}

func TestBuildLogKeepsTheLastWholeLineOfEachOutput(t *testing.T) {
	const whole = "# ninja log v6\n1\t2\t3\ta b\tff\nunknown\tline\n4\t5\t6\ta b\t1f\n"
	log, length, err := ParseBuildLog(whole + "7\t8\t9\ta b\t2")
	require.NoError(t, err)
	require.Len(t, whole, length)
	require.Equal(t, "# ninja log v6\n4\t5\t6\ta b\t1f\n", string(log.EncodeLog()))
	_, _, err = ParseBuildLog("# ninja log v8\n")
	require.ErrorContains(t, err, "too new")
}

func encodeExampleDeps(t testing.TB) (encoded []byte) {
	log, _, err := ParseDepsLog(nil)
	require.NoError(t, err)
	encoded = []byte(DepsLogHeader)
	for index, output := range []string{"dead.o", "a.o", "a.o"} {
		encoded, err = log.AddRecord(encoded, output, int64(index)<<40, []string{"a.c", "abcd", output + ".h"})
		require.NoError(t, err)
	}
	return encoded
}

func TestCompactedDepsLogHasOnlyLiveRecords(t *testing.T) {
	log, _, err := ParseDepsLog(encodeExampleDeps(t))
	require.NoError(t, err)
	compacted, err := log.EncodeLog(func(output string) bool { return output != "dead.o" })
	require.NoError(t, err)
	log, _, err = ParseDepsLog(compacted)
	require.NoError(t, err)
	require.Equal(t, []string{"a.o", "a.c", "abcd", "a.o.h"}, log.Paths)
	require.EqualValues(t, 2<<40, log.FindRecord("a.o").GetTime())
	require.Equal(t, 3, log.FindRecord("a.o").CountInputs())
}

func FuzzParseLogs(f *testing.F) {
	f.Add(encodeExampleDeps(f))
	f.Add([]byte("# ninja log v5\n1\t2\t3\ta\tff\n"))
	f.Fuzz(func(t *testing.T, content []byte) {
		_, _, _ = ParseBuildLog(string(content))
		log, length, _ := ParseDepsLog(content)
		_, _ = log.EncodeLog(func(string) bool { return true })
		_, _, err := ParseDepsLog(content[:length])
		require.NoError(t, err)
	})
}

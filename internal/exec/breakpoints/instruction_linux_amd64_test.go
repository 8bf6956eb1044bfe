package breakpoints

import (
	"encoding/hex"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/test/harness"
)

var (
	// branchPattern matches the mnemonics of the instructions after which another than the following one can run.
	branchPattern = regexp.MustCompile(`(^| )(j[a-z]+|loop[a-z]*|l?call[a-z]?|[li]?ret[a-z]?|xbegin[a-z]?)\b`)
	// prefixPattern matches the bytes that objdump lists without an instruction.
	prefixPattern = regexp.MustCompile(`\(bad\)|\.byte|^((rex[.A-Z]*|data16|addr32|lock|repn?z|[c-gs]s) *)+$`)
)

// compareWithDisassembly checks each instruction that objdump lists for arguments, and returns the number of those that have no copy.
func compareWithDisassembly(t *testing.T, arguments ...string) (instructionCount, refusedCount int) {
	harness.SkipWithoutPrograms(t, "objdump")
	listing, err := exec.Command("objdump", append([]string{"--insn-width=15"}, arguments...)...).Output()
	require.NoError(t, err)
	for line := range strings.Lines(string(listing)) {
		fields := strings.Split(strings.TrimSpace(line), "\t")
		if len(fields) != 3 {
			continue
		}
		code, err := hex.DecodeString(strings.ReplaceAll(fields[1], " ", ""))
		require.NoError(t, err, line)
		text, _, _ := strings.Cut(fields[2], "<")
		// objdump joins fwait with the next instruction.
		if prefixPattern.MatchString(text) || strings.Contains(fields[1], "9b ") && strings.Contains(" "+text, " f") {
			continue
		}
		instructionCount++
		decoded, err := decodeInstruction(append(code, "\x05\x05\x05\x05\x05\x05\x05\x05"...))
		if err != nil {
			refusedCount++
		} else if len(decoded.code) != len(code) || decoded.isBranch != branchPattern.MatchString(text) || (decoded.baseRegister != 0) != strings.Contains(text, "ip)") {
			assert.Fail(t, "wrong decoding", "%s%+v", line, decoded)
		}
	}
	return instructionCount, refusedCount
}

func TestDecoderAgreesWithObjdumpOnLibraries(t *testing.T) {
	t.Parallel()
	harness.SkipWithoutPrograms(t, "gcc")
	for _, name := range []string{"libc.so.6", "libm.so.6", "libmvec.so.1", "libstdc++.so.6"} {
		path, err := exec.Command("gcc", "-print-file-name="+name).Output()
		require.NoError(t, err)
		if !filepath.IsAbs(string(path)) {
			continue
		}
		instructionCount, refusedCount := compareWithDisassembly(t, "-d", strings.TrimSpace(string(path)))
		t.Log(name, instructionCount, refusedCount)
		require.Greater(t, instructionCount, 10_000, name)
		require.Less(t, refusedCount, instructionCount/10_000+1, name)
	}
}

// Random bytes after each kind of prefix cover the opcodes that those libraries lack.
func TestDecoderAgreesWithObjdumpOnRandomCode(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	prefixes := []string{"", "\x66", "\x67", "\x48", "\x66\x48", "\xf3", "\xf2", "\x0f", "\x66\x0f", "\xf3\x0f", "\xf2\x0f", "\x66\x0f\x38", "\x66\x0f\x3a",
		"\xc5", "\xc5\xf8", "\xc4\xe2", "\xc4\xe3\x79", "\x62\xf1\x7d\x48", "\x62\xf2\x7d\x48", "\x62\xf3\x7d\x48", "\x62\xf5\x7c\x48", "\x8f\xe8\x78", "\x8f\xea\x78"}
	var code []byte
	for range 40_000 {
		code = append(code, prefixes[random.IntN(len(prefixes))]...)
		for range 4 {
			code = append(code, byte(random.Uint32()))
		}
		// Immediates end here, so that the next prefix begins an instruction.
		code = append(code, "\x90\x90\x90\x90\x90\x90\x90\x90\x90"...)
	}
	path := filepath.Join(t.TempDir(), "code")
	require.NoError(t, os.WriteFile(path, code, 0o644))
	instructionCount, refusedCount := compareWithDisassembly(t, "-D", "-b", "binary", "-m", "i386:x86-64", path)
	require.Less(t, refusedCount, instructionCount/20)
}

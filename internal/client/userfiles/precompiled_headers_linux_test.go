package userfiles

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"allstop/test/harness/knownbug"
)

// canSendPrecompiledHeader reports whether a precompiled header that embeds the path source can be sent.
func canSendPrecompiledHeader(t *testing.T, source string) bool {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{
		".allstopignore": "/library/\n/config.h\n", "library/key.h": "", "library/version.h": "", "config.h": "", "src/config.h": "", "src/public.h": "",
		"build/version.h": "", "build/all.h.gch": "gpch\x00" + source + "\x00",
	})
	return NewServer(Config{Roots: []string{directory + "/build", directory}}).CanSendFile(directory + "/build/all.h.gch")
}

func TestExcludedHeaderPrecompiledInAnotherDirectoryIsWithheld(t *testing.T) {
	for _, source := range []string{"key.h", "./key.h", "\xff@key.h", "../../library/key.h", "../a/version.h", "../library/key.h", "config.h"} {
		assert.False(t, canSendPrecompiledHeader(t, source), source)
	}
}

func TestPublicPrecompiledHeaderIsSent(t *testing.T) {
	for _, source := range []string{"../src/config.h", "public.h", "8.h"} {
		assert.True(t, canSendPrecompiledHeader(t, source), source)
	}
}

func TestPrecompiledPathOfAnExcludedFileThatAlsoNamesABuildFileWithholdsTheCopy(t *testing.T) {
	knownbug.ExpectFailure(t, "files-43", false, canSendPrecompiledHeader(t, "version.h"))
}

func TestHeaderPrecompiledInATreeThatIsSearchedOnceIsWithheld(t *testing.T) {
	directory := t.TempDir()
	server := startWithExcludedLink(t, directory, map[string]string{
		"shared/.allstopignore": "/key.h\n", "shared/key.h": "", "project/all.h.gch": "gpch\x00key.h\x00", "project/a.h.gch": "gpch\x00a.h\x00",
	})
	server.refreshAliases(readClock())
	assert.True(t, server.CanSendFile(directory+"/project/a.h.gch"))
	assert.False(t, server.CanSendFile(directory+"/project/all.h.gch"))
}

func TestBinaryFieldWithTheBaseNameOfAnExcludedFileDoesNotWithholdAClangHeader(t *testing.T) {
	directory := t.TempDir()
	writeTree(t, directory, map[string]string{".allstopignore": "/unused/\n", "unused/0": "", "all.h.pch": "CPCH\x00@/0\x00"})
	knownbug.ExpectFailure(t, "files-51", true, NewServer(Config{Roots: []string{directory}}).CanSendFile(directory+"/all.h.pch"))
}

func TestExcludedCopyOfASystemHeaderDoesNotWithholdAGCCHeader(t *testing.T) {
	canSendWithExcludedFile := func(baseName string) bool {
		directory := t.TempDir()
		server := startWithExcludedLink(t, directory, map[string]string{
			"shared/.allstopignore": "*.tmp\n", "shared/include/" + baseName: "", "project/all.h.gch": "gpch\x00/usr/include/endian.h\x00endian.h\x00",
		})
		return server.CanSendFile(directory + "/project/all.h.gch")
	}
	require.True(t, canSendWithExcludedFile("other.h"))
	knownbug.ExpectFailure(t, "files-55", true, canSendWithExcludedFile("endian.h"))
}

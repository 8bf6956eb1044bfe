package userfiles

import (
	"testing"

	"github.com/stretchr/testify/assert"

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

package fileview

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAbsoluteDirectiveIsFoundInEverySpelling(t *testing.T) {
	for _, line := range []string{
		`#line 1 "/a"`, `# 1 "/a"`, `#1"/a"`, `%:line 1 "/a"`, `??=line 1 "/a"`, `#line 1 "\057a"`, `#line 1 PATH`, `#line POSITION`,
		`# /* c */ line 1 "/a"`, `c */ 1 "/a"`, `#line/* c`, `#line 1 /* c`, `# 1 \`, `#\`, `#li\`, `#include "/a"`, `.file 1 "/a"`,
	} {
		require.True(t, containsAbsoluteDirective([]byte(line)), line)
	}
	for _, line := range []string{`#line 1 "a/b"`, `#line 1`, `# 1 "a"`, `#include <a/b>`, `#define A \`, `#endif /* A`, `#!/bin/sh`, `# /* c */`, `/* c */ \`} {
		require.False(t, containsAbsoluteDirective([]byte(line)), line)
	}
}

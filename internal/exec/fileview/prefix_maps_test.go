package fileview

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAbsoluteDirectivePatternMatchesEverySpellingOfLineDirective(t *testing.T) {
	for _, line := range []string{
		`#line 1 "/a"`, `# 1 "/a"`, `#1"/a"`, `%:line 1 "/a"`, `??=line 1 "/a"`, `#line 1 "\057a"`, `#line 1 PATH`, `#line POSITION`,
		`# /* c`, `#line/* c`, `#line 1 /* c`, `# 1 \`, `#\`, `#li\`, `#include "/a"`, `.file 1 "/a"`,
	} {
		require.Regexp(t, absoluteDirectivePattern, line)
	}
	for _, line := range []string{`#line 1 "a/b"`, `#line 1`, `# 1 "a"`, `#include <a/b>`, `#define A \`, `#endif /* A`, `#!/bin/sh`} {
		require.NotRegexp(t, absoluteDirectivePattern, line)
	}
}

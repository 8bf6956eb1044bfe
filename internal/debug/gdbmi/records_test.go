package gdbmi

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseResult(t *testing.T) {
	result, err := parseResult(`done,stack=[frame={addr="0x10",func="caf\303\251 \"}\\"},frame={}],names=["a=b"],has_more="1"`)
	require.NoError(t, err)
	frames := result.GetField("stack").Elements
	require.Len(t, frames, 2)
	require.Equal(t, `café "}\`, frames[0].GetField("func").Text)
	require.Equal(t, []uint64{16, 1}, []uint64{frames[0].GetNumber("addr"), result.GetNumber("has_more")})
	require.Equal(t, []Value{{Text: "a=b"}}, result.GetField("names").Elements)

	_, err = parseResult(`error,msg="No symbol \"x\"."`)
	require.EqualError(t, err, `No symbol "x".`)
	for _, record := range []string{`done,value="open`, `done,value`, `done,value="\`} {
		_, err = parseResult(record)
		require.ErrorContains(t, err, "GDB has answered", record)
	}
}

func TestArgumentStaysOnOneLine(t *testing.T) {
	require.Equal(t, `"a\" -gdb-exit\\"`, QuoteArgument("a\"\n-gdb-exit\\"))
}

//go:build linux

package native_test

import (
	"os"
	"strings"
	"testing"

	"github.com/google/go-dap"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/cpu"

	"allstop/test/dapclient"
	"allstop/test/harness"
)

// stopInParse runs source until the line of its function parse that has the comment "break". The argument depth must be 0.
func stopInParse(t *testing.T, source string) (editor, dap.StackFrame) {
	t.Parallel()
	directory, line := writeParserProject(t), dapclient.FindLine(source, "// break")
	require.NoError(t, os.WriteFile(directory+"/src/parser.cc", []byte(source), 0o644))
	e := launchParser(t, harness.BorrowCluster(t), directory, dapclient.Object{"program": directory + "/build.star"}, dap.SourceBreakpoint{Line: line})
	_, frame := e.waitForHit(line, 0)
	return e, frame
}

func (e editor) evaluateInContext(frame dap.StackFrame, expression, context string) (body dap.EvaluateResponseBody) {
	require.NoError(e.t, e.CallAdapter(harness.NewContext(e.t), "evaluate", dapclient.Object{"expression": expression, "frameId": frame.Id, "context": context}, &body))
	return body
}

func TestEditorReadsLargeValuesAndHiddenGlobals(t *testing.T) {
	e, frame := stopInParse(t, `#include <string>
struct { int size = 5; char buffer[4 << 20]; } arena;
struct { int id = 8; long padding[24]; } rows[600];
int count = 7;
int parse(int depth) {
  std::string text;
  for (int count = 0; count < 30; count++) text += "0123456789";
  int count = 0;
  return depth + count; // break
}
int main() { return parse(0); }
`)
	require.Equal(t, "7", e.evaluateInContext(frame, "::count", "watch").Result)
	require.Equal(t, `"`+strings.Repeat("0123456789", 30)+`"`, e.evaluateInContext(frame, "text", "clipboard").Result)
	require.True(t, strings.HasSuffix(e.evaluateInContext(frame, "text", "watch").Result, `"...`))
	values := map[string]string{}
	addDescendants(e, values, "", e.evaluateInContext(frame, "arena", "watch").VariablesReference)
	require.Equal(t, "5", values["size"])
	require.Equal(t, `0 '\000'`, values["buffer 499"])
	require.Contains(t, values["buffer ..."], "only the first 500")
	var rows dap.VariablesResponseBody
	require.NoError(t, e.CallAdapter(harness.NewContext(t), "variables", dapclient.Object{"variablesReference": e.evaluateInContext(frame, "rows", "watch").VariablesReference, "start": 499, "count": 1}, &rows))
	require.Contains(t, rows.Variables[0].Value, "id = 8")
	e.continueToEnd()
}

func TestVectorRegisterHasItsUpperHalf(t *testing.T) {
	if !cpu.X86.HasAVX {
		t.Skip("the processor lacks AVX")
	}
	e, frame := stopInParse(t, `int parse(int depth) {
  static const double values[] = {1, 2, 3, 4};
  asm volatile("vmovupd %0, %%ymm9" : : "m"(values));
  return depth; // break
}
int main() { return parse(0); }
`)
	require.Equal(t, "{1, 2, 3, 4}", e.evaluateInContext(frame, "$ymm9.v4_double", "watch").Result)
	e.continueToEnd()
}

func TestEndlessPrettyPrinterFailsOnlyItsRequest(t *testing.T) {
	e, frame := stopInParse(t, `#include <map>
struct Link { Link *parent = this, *left = this, *right = this, *next = this; };
std::map<int, int> constructed{{1, 2}};
int parse(int depth) {
  Link links[64];
  auto &counts = *reinterpret_cast<std::map<int, int> *>(links);
  return depth + (counts.size() == 0); // break
}
int main() { return parse(0); }
`)
	_, err := e.GetScope(harness.NewContext(t), frame.Id, "Locals")
	require.ErrorContains(t, err, "read counts: GDB has not answered within 15s")
	require.Equal(t, "0", e.evaluateInContext(frame, "depth", "repl").Result)
	e.continueToEnd()
}

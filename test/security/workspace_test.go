//go:build linux

package security_test

import (
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"allstop/test/harness"
)

// byteCounter is an io.Writer that only counts.
type byteCounter struct{ atomic.Int64 }

func (c *byteCounter) Write(content []byte) (int, error) {
	c.Add(int64(len(content)))
	return len(content), nil
}

// startCountingProxy forwards connections to target, and counts the bytes that clients send.
func startCountingProxy(t *testing.T, target string) (address string, sent *byteCounter) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	sent = &byteCounter{}
	forward := func(client net.Conn) {
		defer client.Close()
		if server, err := net.Dial("tcp", target); err == nil {
			defer server.Close()
			go func() { _, _ = io.Copy(client, server) }()
			_, _ = io.Copy(server, io.TeeReader(client, sent))
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go forward(client)
		}
	}()
	return listener.Addr().String(), sent
}

func TestWorkspace(t *testing.T) {
	t.Parallel()
	p := startPool(t)

	p.runSubtest("leaves out ignored files, version control data and credentials", func(t *testing.T, p *pool) {
		workspace := writeFiles(t, map[string]string{
			"build.star": "def main(): return glob_sources('**')",
			".gitignore": "*.o\r\nout/\r\n", "src/.allstopignore": "\ufeffnotes.txt\n!kept.o\n",
			"src/main.c": "", "src/main.o": "", "src/kept.o": "", "src/notes.txt": "", "out/app": "",
			".git/config": "", "vendor/.git": "", ".env": "", ".ssh/id_ed25519": "", ".netrc": "",
			"settings.json": harness.ReadFile(t, p.ConfigPath), "node.txt": harness.ReadFile(t, p.getMemberCredentialsPath("node-0")),
		})
		require.NoError(t, os.Symlink(".git/config", filepath.Join(workspace, "link")))
		require.Equal(t, []string{".gitignore", "build.star", "src/.allstopignore", "src/kept.o", "src/main.c"},
			getResult[[]string](t, p.RunAllstop("run", filepath.Join(workspace, "build.star"), "--json")))
	})

	p.runSubtest("uploads only what the user has not uploaded", func(t *testing.T, p *pool) {
		const fileSize = 1 << 20
		content := make([]byte, 3*fileSize)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		workspace := writeFiles(t, map[string]string{
			"build.star": "def main(): pass", "first": string(content[:fileSize]), "second": string(content[fileSize : 2*fileSize]),
		})
		address, sent := startCountingProxy(t, p.controllerAddress)
		countUploadedFiles := func(configPath string) int {
			p.runAs(writeConfig(t, address, readBundle(t, configPath)), "run", filepath.Join(workspace, "build.star")).RequireSuccess(t)
			return int(sent.Swap(0) / fileSize)
		}
		alice := p.issueCredentials("user", "alice")
		require.Equal(t, 2, countUploadedFiles(alice))
		require.Equal(t, 0, countUploadedFiles(alice))
		require.NoError(t, os.WriteFile(filepath.Join(workspace, "second"), content[2*fileSize:], 0o600))
		require.Equal(t, 1, countUploadedFiles(alice))
		require.Equal(t, 2, countUploadedFiles(p.issueCredentials("user", "bob")), "a digest is no proof that bob has the content")
	})

	p.runSubtest("refuses a program that is not UTF-8 text", func(t *testing.T, p *pool) {
		for _, line := range []string{"    print('caf\xe9')", "\x00    print('rest')"} {
			requireRefusal(t, p.RunAllstop("run", harness.WriteProgram(t, "def main():\n    pass\n"+line)), exitUsage, "build.star:3: .*save the file as UTF-8")
		}
	})

	p.runSubtest("accepts Windows line ends, byte order marks, spaces and accents", func(t *testing.T, p *pool) {
		saveOnWindows := func(text string) string { return "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n") }
		utf16Config, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(harness.ReadFile(t, p.ConfigPath))
		require.NoError(t, err)
		directory := filepath.Join(writeFiles(t, map[string]string{
			"mon projet é/utf-8.json":            saveOnWindows(harness.ReadFile(t, p.ConfigPath)),
			"mon projet é/utf-16.json":           utf16Config,
			"mon projet é/données/thé vert.txt":  "thé",
			"mon projet é/bibliothèque/a b.star": saveOnWindows("script = '''cat \"$0\" > \"$1\"\necho >> \"$1\"\n'''\n"),
			"mon projet é/première étape.star": saveOnWindows(`load("bibliothèque/a b.star", "script")
def main():
    path = glob_sources("données/*.txt")[0]
    output = "résultat final/café.txt"
    return run_command(["sh", "-c", script, path, output], inputs = {path: get_source(path)}, outputs = [output]).outputs
`),
		}), "mon projet é")
		for _, name := range []string{"utf-8.json", "utf-16.json"} {
			config, outputDirectory := filepath.Join(directory, name), filepath.Join(t.TempDir(), "sortie à part")
			harness.RunAllstop(t, "credentials", "show", config).RequireSuccess(t)
			p.runAs(config, "run", filepath.Join(directory, "première étape.star"), "--output-directory", outputDirectory).RequireSuccess(t)
			require.Equal(t, "thé\n", harness.ReadFile(t, filepath.Join(outputDirectory, "résultat final", "café.txt")))
		}
	})
}

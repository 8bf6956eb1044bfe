package workspace

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func requirePaths(t *testing.T, directory, expected string) {
	t.Helper()
	_, paths := scanPaths(t, directory)
	require.Equal(t, expected, strings.Join(paths, " "))
}

func TestDirectoryInPlaceOfATrackedFileStaysIgnored(t *testing.T) {
	isolateGit(t)
	directory := createCheckout(t, map[string]string{".gitignore": "data/\nclone/\n*.csv\n", "data": "", "clone": "", "mixed": "", "tables": ""})
	for _, name := range []string{"data", "clone", "mixed", "tables"} {
		require.NoError(t, os.Remove(filepath.Join(directory, name)))
	}
	requireGit(t, directory, "init", "clone")
	writeFiles(t, directory, map[string]string{"data/customers": "", "clone/a": "", "mixed/a.csv": "", "mixed/a.c": "", "tables/a.csv": ""})
	requirePaths(t, directory, ".gitignore mixed/a.c")
}

func TestExcludeFileAppliesToAWorktreeWithoutGit(t *testing.T) {
	isolateGit(t)
	directory, worktree := createCheckout(t, map[string]string{"a.c": ""}), filepath.Join(t.TempDir(), "worktree")
	requireGit(t, directory, "worktree", "add", "--detach", worktree)
	writeFiles(t, directory, map[string]string{".git/info/exclude": "/local.conf\n"})
	writeFiles(t, worktree, map[string]string{"local.conf": ""})
	t.Setenv("PATH", t.TempDir())
	requirePaths(t, worktree, "a.c")
	require.NoError(t, os.RemoveAll(directory))
	_, err := ScanDirectory(worktree)
	require.ErrorContains(t, err, "repair or remove its .git")
}

func TestRestoredDirectoryKeepsTheGlobalExcludes(t *testing.T) {
	writeFiles(t, isolateGit(t), map[string]string{"ignore": "*.local\n"})
	directory := createCheckout(t, map[string]string{".gitignore": "gen/\n", ".allstopignore": "!gen/\n"})
	writeFiles(t, directory, map[string]string{"gen/a.c": "", "gen/token.local": ""})
	requirePaths(t, directory, ".allstopignore .gitignore gen/a.c")
}

func TestExclusionsAboveTheWorkspaceApply(t *testing.T) {
	directory := writeFiles(t, t.TempDir(), map[string]string{
		".allstopignore": "/ci/secret\n*.key\n!.env\n", "ci/.allstopignore": "!test.key\n", "ci/secret": "", "ci/sub/a.key": "", "ci/test.key": "", "ci/.env": "",
	})
	requirePaths(t, filepath.Join(directory, "ci"), ".allstopignore test.key")
}

func TestWorkspaceInAnExcludedDirectoryIsRefused(t *testing.T) {
	for _, rule := range []string{"vault/", "/vault", "vault/*"} {
		directory := writeFiles(t, t.TempDir(), map[string]string{".allstopignore": rule, "vault/tools/token": ""})
		_, err := ScanDirectory(filepath.Join(directory, "vault/tools"))
		require.ErrorContains(t, err, "excludes that directory", rule)
	}
}

func TestUntrackedBareRepositoryIsLeftOut(t *testing.T) {
	isolateGit(t)
	directory := writeFiles(t, t.TempDir(), map[string]string{"a.c": ""})
	requireGit(t, directory, "init", "--bare", "mirror")
	requirePaths(t, directory, "a.c")
}

func TestPrivateKeyIsRecognizedInAnyText(t *testing.T) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	generic, err := x509.MarshalPKCS8PrivateKey(private)
	require.NoError(t, err)
	curve, err := x509.MarshalECPrivateKey(private)
	require.NoError(t, err)
	public, err := x509.MarshalPKIXPublicKey(&private.PublicKey)
	require.NoError(t, err)
	key := string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: generic}))
	requirePaths(t, writeFiles(t, t.TempDir(), map[string]string{
		".env.local": `KEY="` + key + `"`, "a.yaml": "key: " + strconv.Quote(key), "a.json": `[{"key": ` + strconv.Quote(strconv.Quote(key)) + `}]`,
		"a.xml": "<key>" + strings.ReplaceAll(key, "\n", "&#10;") + "</key>", "a.go": `k := "` + strings.ReplaceAll(key, "\n", "\\n\" +\n\t\""),
		"spaces": "KEY=" + strings.ReplaceAll(key, "\n", " "), "cr.pem": strings.ReplaceAll(key, "\n", "\r"), "generic.der": string(generic), "curve.der": string(curve),
		"a.p12":      "\x30\x10\x02\x01\x03\x30\x0b\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x07\x01",
		"public.der": string(public), "writer.py": `text = "-----BEGIN PRIVATE KEY-----\n" + encoded_body + footer`,
	}), "public.der writer.py")
}

func TestKeyContainerIsRecognizedWithAnyAlgorithm(t *testing.T) {
	algorithm, key := asn1.ObjectIdentifier{1, 2, 3, 4}, []byte("key")
	files := map[string]string{}
	for name, fields := range map[string][]any{
		"pkcs8": {0, []any{algorithm}, key}, "pkcs8v2": {1, []any{algorithm, algorithm}, key, key}, "encrypted": {[]any{algorithm, []any{key, 2048}}, key},
		"sec1": {1, key}, "dsa": {0, 2, 3, 5, 7, 11}, "rsa": {0, 2, 3, 5, 7, 11, 13, 17, 19},
		"digest": {[]any{algorithm, asn1.NullRawValue}, key}, "parameters": {2, 3, 5}, "public": {[]any{algorithm, []any{2}}, asn1.BitString{Bytes: key, BitLength: 24}},
	} {
		content, err := asn1.Marshal(fields)
		require.NoError(t, err)
		files[name] = string(content)
	}
	requirePaths(t, writeFiles(t, t.TempDir(), files), "digest parameters public")
}

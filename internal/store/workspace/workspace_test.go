package workspace

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unicode/utf16"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
	"allstop/internal/net/transport/transporttest"
)

func writeFiles(t testing.TB, directory string, contents map[string]string) string {
	for path, content := range contents {
		path = filepath.Join(directory, path)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	}
	return directory
}

func scanPaths(t *testing.T, directory string) (*FileSet, []string) {
	fileSet, err := ScanDirectory(directory)
	require.NoError(t, err)
	paths, err := fileSet.GetIndex().GlobSources([]string{"**"})
	require.NoError(t, err)
	return fileSet, paths
}

func TestIgnoreRulesAgreeWithGit(t *testing.T) {
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip("git is not installed")
	}
	contents := map[string]string{
		".gitignore": "\ufeff*.o\r\n# comment\n\n!keep.o\n/top\nbuild/\n!build/kept\ndoc/*.txt\n**/deep/x\nlogs/**\n!logs/kept\n" +
			"a/**/z\n\\#hash\n\\!bang\ntrailing  \nspace\\ \n{b,c}\n[de]?.tmp\n[!f]g\n[broken\n",
		"sub/.gitignore": "!*.o\n/local\n",
	}
	for _, path := range []string{
		"x.o", "keep.o", "other/y.o", "sub/y.o", "top", "sub/top", "build/kept", "sub/build", "other/build/f", "doc/a.txt", "doc/more/a.txt",
		"sub/doc/a.txt", "deep/x", "sub/deep/x", "logs/a", "logs/kept", "logs/d/e", "a/z", "a/b/c/z", "a/y", "#hash", "# comment", "!bang",
		"trailing", "space ", "space", "{b,c}", "b", "d1.tmp", "f1.tmp", "fg", "hg", "[broken", "local", "sub/local", "sub/x/local", "é à.c",
	} {
		contents[path] = ""
	}
	directory := writeFiles(t, t.TempDir(), contents)
	require.NoError(t, exec.Command("git", "-C", directory, "init").Run())
	output, err := exec.Command("git", "-C", directory, "ls-files", "-z", "--others", "--exclude-per-directory=.gitignore").Output()
	require.NoError(t, err)
	_, paths := scanPaths(t, directory)
	require.ElementsMatch(t, strings.Split(strings.TrimSuffix(string(output), "\x00"), "\x00"), paths)
}

func TestAllstopIgnoreOverridesGitIgnore(t *testing.T) {
	directory := writeFiles(t, t.TempDir(), map[string]string{
		".gitignore": "generated.c\nlocal.star\n", ".allstopignore": "!generated.c\nvideos/\n.*\n",
		"generated.c": "", "videos/a": "", "local.star": "x = 1",
	})
	fileSet, paths := scanPaths(t, directory)
	require.Equal(t, []string{"generated.c"}, paths)
	content, err := fileSet.ReadFile("local.star")
	require.NoError(t, err)
	require.Equal(t, "x = 1", string(content))
}

func TestIgnoreFileMayBeUTF16(t *testing.T) {
	directory := writeFiles(t, t.TempDir(), map[string]string{
		".allstopignore": "\xff\xfe\xe9\x00*\x00\r\x00\n\x00", "é.secret": "", "main.c": "",
	})
	_, paths := scanPaths(t, directory)
	require.Equal(t, []string{".allstopignore", "main.c"}, paths)
}

func TestIgnoreFileInAnotherEncodingIsRefused(t *testing.T) {
	for _, content := range []string{"cl\xe9.h\n", "\ufeffcl\xe9.h\n", "a\nk\x00\r\x00\n\x00", "a\n\xff\xfek\x00\n\x00", "\xff\xfea\x00\n\x00key\n"} {
		_, err := Exclusions{}.EnterDirectory(writeFiles(t, t.TempDir(), map[string]string{".allstopignore": content}))
		require.ErrorContains(t, err, "save the file as UTF-8", "%q", content)
	}
}

func TestRuleBesideOneInAnotherEncodingStillApplies(t *testing.T) {
	directory := writeFiles(t, t.TempDir(), map[string]string{".allstopignore": "key.h\ncl\xe9.h\n"})
	exclusions, err := Exclusions{}.EnterDirectory(directory)
	require.Error(t, err)
	require.True(t, exclusions.ExcludesPath(directory+"/key.h", false))
}

// Pairs of ASCII bytes are valid UTF-16. The test appends up to three texts to a file, in each order.
func TestUTF8WithinUTF16IsRefused(t *testing.T) {
	for _, order := range []binary.AppendByteOrder{binary.LittleEndian, binary.BigEndian} {
		encodeText := func(text string) string {
			var encoded []byte
			for _, unit := range utf16.Encode([]rune(text)) {
				encoded = order.AppendUint16(encoded, unit)
			}
			return string(encoded)
		}
		validTexts := []string{"", encodeText("a\n"), encodeText("\ufeffключ\r\n"), encodeText("秘密\n"), encodeText("一\r\n\r\n")}
		texts := append([]string{"key\n", "key\r\n", "\n", "\r\n", "# a\n", "clé\r\n", "cl\xe9\n", "\ufeffkeys\n"}, validTexts...)
		for _, first := range texts {
			for _, second := range texts {
				for _, last := range append(slices.Clone(texts), "config.h", "key.h") {
					content := encodeText("\ufeff") + first + second + last
					isValid := slices.Contains(validTexts, first) && slices.Contains(validTexts, second) && slices.Contains(validTexts, last)
					require.Equal(t, isValid, checkEncoding(content) == nil, "%q", content)
				}
			}
		}
	}
	_, err := Exclusions{}.EnterDirectory(writeFiles(t, t.TempDir(), map[string]string{".allstopignore": "\xff\xfea\x00\n\x00config.h"}))
	require.ErrorContains(t, err, "byte offset 6")
}

func TestIgnoreFileMayHaveAnAppendedBOMAndAnyComment(t *testing.T) {
	_, paths := scanPaths(t, writeFiles(t, t.TempDir(), map[string]string{".allstopignore": "# cl\xe9\na\n\ufeffkey\n", "key": "", "main.c": ""}))
	require.Equal(t, []string{".allstopignore", "main.c"}, paths)
}

func TestCredentialsAreLeftOut(t *testing.T) {
	bundle := transporttest.NewPool(t).IssueBundle(identity.RoleUser, "alice")
	configuration, err := json.Marshal(map[string]any{"version": 1, "credentials": string(bundle)})
	require.NoError(t, err)
	directory := writeFiles(t, t.TempDir(), map[string]string{
		".allstopignore": "!*\n!testdata/key.pem\n", ".gitignore": "!key.pem\n",
		".git/config": "", "vendor/.git": "", ".ssh/config": "", ".env": "",
		"key.pem": string(bundle), "testdata/key.pem": string(bundle), "renamed.txt": string(configuration),
		"parser.c":          `const char *header = "-----BEGIN PRIVATE KEY-----\n";`,
		"pool/cluster.json": `{"controller_ports": [1], "node_ports": [2]}`, "pool/credentials/serial": "", "pool/data/node-0/artifacts/objects/0a": "", "pool/notes": "",
	})
	_, paths := scanPaths(t, directory)
	require.Equal(t, []string{".allstopignore", ".gitignore", "parser.c", "pool/notes", "testdata/key.pem"}, paths)
}

func TestLinksCannotEscape(t *testing.T) {
	outside := writeFiles(t, t.TempDir(), map[string]string{"secret": "secret"})
	directory := writeFiles(t, t.TempDir(), map[string]string{"src/a.c": "a", ".git/config": "secret", ".env": "secret"})
	for link, target := range map[string]string{
		"relative.c": "src/a.c", "absolute.c": filepath.Join(directory, "src/a.c"), "alias": "src", "src/self": ".",
		"escape": filepath.Join(outside, "secret"), "parent": "..", "git": ".git", "environment": ".env", "loop": "loop", "dangling": "none",
	} {
		require.NoError(t, os.Symlink(target, filepath.Join(directory, link)))
	}
	checkout := filepath.Join(t.TempDir(), "checkout")
	require.NoError(t, os.Symlink(directory, checkout))

	fileSet, paths := scanPaths(t, checkout)
	require.Equal(t, []string{"absolute.c", "alias/a.c", "relative.c", "src/a.c", "src/self/a.c"}, paths)
	for _, path := range paths {
		content, err := fileSet.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, "a", string(content))
	}
	for _, path := range []string{"escape", filepath.Join(outside, "secret"), "../" + filepath.Base(outside) + "/secret", "parent/" + filepath.Base(outside) + "/secret"} {
		_, err := fileSet.ReadFile(path)
		require.ErrorContains(t, err, "outside the workspace")
	}
}

func TestLimitsAreRefusedBeforeHashing(t *testing.T) {
	directory := writeFiles(t, t.TempDir(), map[string]string{"a": "", "b": "", "huge": ""})
	_, err := scanDirectory(directory, scanLimits{fileCount: 2})
	require.ErrorContains(t, err, `"huge" is file number 3, the limit is 2 files`)
	require.NoError(t, os.Truncate(filepath.Join(directory, "huge"), limits.WorkspaceSize+1))
	_, err = ScanDirectory(directory)
	require.ErrorContains(t, err, `"huge" brings the total size to 17179869185 bytes, the limit is 17179869184`)
}

func TestIndexFindsSources(t *testing.T) {
	large := strings.Repeat("x", 3*hashBufferSize+1)
	directory := writeFiles(t, t.TempDir(), map[string]string{"a.c": "", "src/b.c": "", "src/b.h": "", "src-2/c.c": "", "src/é à/d.c": large})
	require.NoError(t, os.Chmod(filepath.Join(directory, "src/é à/d.c"), 0o755))
	fileSet, _ := scanPaths(t, directory)
	index := fileSet.GetIndex()
	for patterns, expected := range map[string][]string{
		"*.c":             {"a.c"},
		"**/*.c":          {"a.c", "src-2/c.c", "src/b.c", "src/é à/d.c"},
		"./src/**/*.c":    {"src/b.c", "src/é à/d.c"},
		"src/*;src/b.c":   {"src/b.c", "src/b.h"},
		"src/b.{h,x};a.c": {"a.c", "src/b.h"},
		"src/? ?/*":       {"src/é à/d.c"},
		"none/*":          nil,
	} {
		paths, err := index.GlobSources(strings.Split(patterns, ";"))
		require.NoError(t, err)
		require.Equal(t, expected, paths, patterns)
	}
	for _, pattern := range []string{"../*", "/etc/*", "[a"} {
		_, err := index.GlobSources([]string{pattern})
		require.ErrorContains(t, err, pattern)
	}

	ref, err := index.GetSource("./src/é à/d.c")
	require.NoError(t, err)
	digest := sha256.Sum256([]byte(large))
	require.True(t, ref.EqualVT(&pb.ArtifactRef{Digest: digest[:], Size: int64(len(large)), Executable: true}))
	_, err = index.GetSource("src")
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestIndexRetriesFailedRead(t *testing.T) {
	fileSet, _ := scanPaths(t, writeFiles(t, t.TempDir(), map[string]string{"a": ""}))
	otherVersion, err := (&pb.WorkspaceManifest{FormatVersion: 2}).MarshalVT()
	require.NoError(t, err)
	readCount := 0
	index := NewIndex(func() ([]byte, error) {
		readCount++
		switch readCount {
		case 1:
			return nil, errors.New("unavailable")
		case 2:
			return otherVersion, nil
		}
		return fileSet.encodedManifest, nil
	})
	_, err = index.GetSource("a")
	require.ErrorContains(t, err, "unavailable")
	_, err = index.GetSource("a")
	require.ErrorContains(t, err, "format version is 2, expected 1")
	for range 2 {
		_, err = index.GetSource("a")
		require.NoError(t, err)
	}
	require.Equal(t, 3, readCount)
}

func FuzzManifestListsOnlyFilesThatItFinds(f *testing.F) {
	fileSet, err := ScanDirectory(writeFiles(f, f.TempDir(), map[string]string{"a": "", "b/c": ""}))
	require.NoError(f, err)
	f.Add(fileSet.encodedManifest, "**")
	f.Fuzz(func(t *testing.T, encoded []byte, pattern string) {
		index := NewIndex(func() ([]byte, error) { return encoded, nil })
		paths, _ := index.GlobSources([]string{pattern})
		require.True(t, slices.IsSorted(paths))
		for _, path := range paths {
			_, err := index.GetSource(path)
			require.NoError(t, err)
		}
	})
}

package fileview

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRootsAreMarkedOnlyWherePathsBegin(t *testing.T) {
	relocation := NewRelocation([]string{"/home/a/build", "/home/a/src"}, "")
	for text, expected := range map[string]string{
		"cc -I/home/a/src/include -isystem/home/a/build -c /home/a/src/a.c": "cc -I<1/include -isystem<0 -c <1/a.c",
		`-Wl,-rpath,/home/a/build:/home/a/build/lib -DS="/home/a/src"`:      `-Wl,-rpath,<0:<0/lib -DS="<1"`,
		"/home/a/src2 /x/home/a/src t.dir/home/a/src/a.o ../home/a/src":     "/home/a/src2 /x/home/a/src t.dir/home/a/src/a.o ../home/a/src",
		"\x1b[01m\x1b[K/home/a/src/a.c:1:2:\x1b[m":                          "\x1b[01m\x1b[K<1/a.c:1:2:\x1b[m",
	} {
		marked := relocation.MarkRoots(text)
		require.Equal(t, expected, strings.ReplaceAll(marked, "\x00", "<"))
		require.Equal(t, text, relocation.ExpandRoots(marked))
	}
	for text, expected := range map[string]bool{"-I/home/a": true, "-I/home/a/ -c": true, "-I/home/a/src -I/home/a/tools": false} {
		require.Equal(t, expected, NewRelocation(relocation.roots, text).roots == nil, text)
	}
}

func TestRootsThatCannotMove(t *testing.T) {
	for _, roots := range [][]string{{"/my project"}, {"/thé"}, {"/usr/local/include"}, {"/a", "/a/b"}, {"/a/../b"}, {"/"}} {
		require.Nil(t, NewRelocation(roots, "").GetRoots(), roots)
	}
	require.NotNil(t, NewRelocation([]string{"/usr/src/app", "/opt/ci/build"}, "").GetRoots())
}

func TestTextIsFoundAcrossChunks(t *testing.T) {
	for _, boundary := range []int{64 << 10, 124 << 10} {
		for offset := boundary - 10; offset <= boundary; offset++ {
			isFound, err := ContainsText(strings.NewReader(strings.Repeat(" ", offset)+"__FILE__"), []string{"__FILE__"})
			require.NoError(t, err)
			require.True(t, isFound, offset)
		}
	}
	isFound, err := ContainsText(strings.NewReader(strings.Repeat("__FILE_ ", 50_000)), []string{"__FILE__"})
	require.NoError(t, err)
	require.False(t, isFound)
}

func FuzzLibraryCache(f *testing.F) {
	f.Add([]byte("glibc-ld.so.cache1.1\x01\x00\x00\x00" + strings.Repeat("\x00", 48)))
	f.Add([]byte("ld.so-1.7.0\x00\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, content []byte) {
		libraries, err := parseLibraryCache(content)
		require.Equal(t, err == nil, libraries != nil)
	})
}

func TestLibraryNamesSortAsInTheDynamicLinker(t *testing.T) {
	names := []string{"lib.so", "liba-x.so", "liba.so", "liba.so.2", "liba.so.10", "libaz.so", "liba1.so", "libb.so"}
	for index := 1; index < len(names); index++ {
		require.Negative(t, compareLibraryNames(names[index-1], names[index]), names[index])
		require.Positive(t, compareLibraryNames(names[index], names[index-1]), names[index])
	}
}

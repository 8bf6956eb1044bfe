package actioncache

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyListedProgramsAndFlagsAreRelocatable(t *testing.T) {
	for script, isRelocatable := range map[string]bool{
		`/usr/bin/cc -DNAME=\"a\" -I/src -isystem /sdk -O3 -g -fPIC -std=gnu11 -march=x86-64-v2 -Wno-error=unused -MD -MT a.o -MF a.o.d -o a.o -c /src/a.c`: true,
		`: && x86_64-linux-gnu-g++-12 -shared -Wl,-soname,a.so -Wl,-z,now -Wl,-rpath,\$ORIGIN -o a.so a.o -lm && :`:                                         true,
		`: && /usr/bin/cmake -E rm -f a.a && /usr/bin/ar qc a.a a.o && /usr/bin/ranlib a.a && :`:                                                            true,
		"rm -f a.a && gcc-ar csrDT a.a a.o": true,
		"gcc -ffuture-flag -c a.c":          false, "gcc -Wp,-dM -c a.c": false, "gcc -Xpreprocessor -dM -c a.c": false, "clang -frewrite-includes -c a.c": false,
		"clang -mllvm x -c a.c": false, "gcc @flags -c a.c": false, "gcc -Wl,@flags a.o": false, "gcc -Wl,-Map=a.map a.o": false, "gcc -gz -c a.c": false,
		"gcc\t--debug a.c": false, "gcc -fmessage-length=120 -c a.c": false, "gcc -I$PWD -c a.c": false, "gcc -I`pwd` -c a.c": false, "gcc -I~ *.c": false,
		"A=b gcc -c a.c": false, "gcc -c a.c > log": false, "gcc -c a.c | cat": false, "gcc a.s && strip a.out": false, "gcc -c a.s && ld -s a.o": false,
		"sh -c 'gcc -c a.c'": false, "ln -sr a b": false, "ar qc a.a @members": false, "gcc '": false, "": false,
	} {
		require.Equal(t, isRelocatable, listRelocatableWords([]string{"/bin/sh", "-c", script}) != nil, script)
	}
}

package actioncache

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyUnusedInlineFunctionsHideARoot(t *testing.T) {
	const inner = `static __inline__ __attribute__((always_inline)) int inner(int n) { if (n == '}') { n = sizeof("/root/a.h"); } return n; } `
	for source, expected := range map[string]bool{
		`int n = sizeof("a.c");`:                                                                              false,
		`int n = sizeof("/root/a.c");`:                                                                        true,
		inner + `int f(void) { return 0; }`:                                                                   false,
		inner + `static inline int outer(void) { return inner(1); }`:                                          false,
		inner + `static inline int outer(void) { return inner(1); } int (*f)(void) = outer;`:                  true,
		inner + `int f(int) __attribute__((alias("inner")));`:                                                 true,
		inner + `static inline int outer(void) { return inner(1); } asm("call outer");`:                       true,
		inner + `char *text = R"(})";`:                                                                        true,
		`static int f(void) { return sizeof("/root/a.c"); }`:                                                  true,
		`inline int f(void) { return sizeof("/root/a.c"); }`:                                                  true,
		`static inline __attribute__((constructor)) void f(void) { g(sizeof("/root/a.c")); }`:                 true,
		`static inline __typeof__(1) f(void) { return sizeof("/root/a.c"); } int n(void) { return f(); }`:     true,
		`static inline int (f)(void) { return sizeof("/root/a.c"); }`:                                         true,
		`static inline bool operator==(A a, A b) { return sizeof("/root/a.c"); }`:                             true,
		`static inline int f(void) { return sizeof("/root/a.c"); } static int f(void) __attribute__((used));`: true,
		`namespace n { static inline int f(void) { return sizeof("/root/a.c"); } }`:                           true,
	} {
		require.Equal(t, expected, compilesText("cc -c a.c", []byte(source), []string{"/root"}), source)
	}
	require.True(t, compilesText("cc -fkeep-inline-functions -c a.c", []byte(inner), []string{"/root"}))
}

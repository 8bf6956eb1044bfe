package commandclassifier

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRoleIsIndependentOfPlacement(t *testing.T) {
	classifier, _ := newTestClassifier(t, Config{Patterns: []string{"protoc"}, Environment: []string{"LD_PRELOAD=libfakeroot.so", "LAUNCHER=date"}})
	for command, expected := range map[string]Role{
		`gcc -march=native $FLAGS -c a.c`: RoleTool,
		`ccache gcc -fplugin=a.so -c a.c`: RoleCachedCompilation,
		`: && gcc *.o -o app && :`:        RoleTool,
		`gcc -c a.c && strip a.o`:         RoleTool,
		`protoc a.proto`:                  RoleTool,
		`cp a b`:                          RoleScript,
		`wrapped-gcc -c a.c`:              RoleScript,
		`gcc $(cat flags) -c a.c`:         RoleScript,
		`gcc a.o && date`:                 RoleScript,
		`$LAUNCHER gcc -c a.c`:            RoleScript,
		`nm a.o >> symbols`:               RoleScript,
	} {
		role, _ := classifier.FindRole(command)
		require.Equal(t, expected, role, command)
	}
}

func TestStepsAfterAToolAreSplitOff(t *testing.T) {
	classifier, _ := newTestClassifier(t, Config{})
	for command, expected := range map[string][2]string{
		`: && gcc a.o -o a && cd /build && cmake -P list.cmake`: {`: && gcc a.o -o a`, `cd /build && cmake -P list.cmake`},
		`gcc a.o -o a && strip a && ./a && strip b`:             {`gcc a.o -o a && strip a`, `./a && strip b`},
		`cd sub && gcc a.o -o a && ./a`:                         {},
		`exec gcc a.o -o a && ./a`:                              {},
		`gcc a.o -o a && ./a || true`:                           {},
		`gcc a.o -o a && ./a; date`:                             {},
		`date && gcc a.o -o a && ./a`:                           {},
	} {
		start, rest := classifier.SplitCommand(Request{Command: command})
		require.Equal(t, expected, [2]string{start.Text, rest}, command)
	}
}

func TestVariableKeepsOnlyItsReadersLocal(t *testing.T) {
	for _, c := range []struct{ name, remoteCommand, localCommand string }{
		{"CLANG_CONFIG_FILE_USER_DIR", "gcc -c a.c", "cc -c a.c"},
		{"CC_PRINT_OPTIONS", "ar rcD a.a a.o", "protoc a.proto"},
		{"CDPATH", "cd /build && cd ../other && gcc -c a.c", "cd sub && gcc -c a.c"},
		{"CDPATH", "clang -c a.c", "protoc a.proto"},
	} {
		classifier, _ := newTestClassifier(t, Config{Patterns: []string{"protoc"}, Environment: []string{"CLANG_FORMAT=clang-format-14", c.name + "=/value"}})
		require.Empty(t, getLocalReason(classifier, c.remoteCommand), c)
		require.Equal(t, c.name+" is set", getLocalReason(classifier, c.localCommand))
	}
}

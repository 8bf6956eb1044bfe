package remotesuite

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"allstop/internal/base/keyvalue"
	"allstop/internal/build/commandclassifier"
)

// maskedValue is the value that a variable has on a node if it could be a credential.
const maskedValue = "masked-by-allstop"

// compileOnce keeps a large pattern out of the start of each process, of which every supervisor is one.
func compileOnce(pattern string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) })
}

var (
	// getToolNamePattern matches the variables that a shell or an export needs in order to repeat a test, besides those of compilers: those of
	// the account, shell and terminal, and the families that configure sanitizers, coverage, allocators, test frameworks and language runtimes.
	getToolNamePattern = compileOnce(`^(HOME|TMPDIR|USER|LOGNAME|SHELL|PWD|OLDPWD|SHLVL|TERM|COLORTERM|COLUMNS|LINES|` +
		`[A-Z]+SAN_(OPTIONS|SYMBOLIZER_PATH)|VALGRIND_OPTS|LLVM_PROFILE_FILE|` +
		`(LC|GCOV|MALLOC|GTEST|BOOST_TEST|CK|CMOCKA|QTEST|RUST_TEST|OMP|GOMP|KMP|GFORTRAN)_\w+|G_(DEBUG|SLICE|MESSAGES_DEBUG)|QT_(QPA_PLATFORM|FATAL_\w+)|` +
		`PYTHON[A-Z0-9]+|PYTEST_ADDOPTS|PERL5OPT|RUST_(BACKTRACE|MIN_STACK)|GO(DEBUG|RACE|TRACEBACK))$`)
	// getLoginNamePattern matches the usual variables of a login, a desktop, a developer's shell and the dynamic loader.
	getLoginNamePattern = compileOnce(`^(_|HOST|HOSTNAME|HOSTTYPE|OSTYPE|MACHTYPE|USERNAME|MAIL|MOTD_SHOWN|PS[0-4]|PROMPT_COMMAND|HIST[A-Z]+|INPUTRC|CDPATH|` +
		`(GIT_)?(EDITOR|PAGER)|VISUAL|BROWSER|MAN(PAGER|PATH)|INFOPATH|LS_?COLORS|GREP_COLORS?|LESS|LESS(OPEN|CLOSE|CHARSET)|LESS_TERMCAP_\w+|` +
		`SSH_(CLIENT|CONNECTION|TTY|AUTH_SOCK|AGENT_PID)|GPG_(TTY|AGENT_INFO)|SUDO_(USER|UID|GID)|SYSTEMD_EXEC_PID|INVOCATION_ID|JOURNAL_STREAM|MANAGERPID|` +
		`TERM_PROGRAM(_VERSION)?|TERMINFO(_DIRS)?|TERMCAP|COLORFGBG|VTE_VERSION|TMUX(_PANE)?|STY|WINDOW(ID|PATH)?|INSIDE_EMACS|` +
		`(WAYLAND_)?DISPLAY|XAUTHORITY|XMODIFIERS|XCURSOR_\w+|DESKTOP_SESSION|GDMSESSION|SESSION_MANAGER|DBUS_SESSION_BUS_ADDRESS|` +
		`XDG_(\w+_(HOME|DIRS?)|SESSION_(ID|TYPE|CLASS|DESKTOP|PATH)|CURRENT_DESKTOP|MENU_PREFIX|SEAT(_PATH)?|VTNR)|` +
		`GNOME_(TERMINAL_\w+|DESKTOP_SESSION_ID|SHELL_SESSION_MODE|SETUP_DISPLAY)|(GTK|QT)_IM_MODULE|GTK_MODULES|` +
		`CC|CXX|FC|CPP|AR|AS|LD|NM|RANLIB|STRIP|(C|CXX|CPP|F|LD|MAKE)FLAGS|CMAKE_(GENERATOR|BUILD_TYPE|PREFIX_PATH)|NINJA_STATUS|DEBIAN_FRONTEND|` +
		`LD_(PRELOAD|AUDIT|BIND_NO[WT]|DEBUG(_OUTPUT)?|PROFILE(_OUTPUT)?|DYNAMIC_WEAK|HWCAP_MASK|ORIGIN_PATH)|GLIBC_TUNABLES)$`)
	// trivialValuePattern matches the values that are too short to be secret.
	trivialValuePattern = regexp.MustCompile(`^(?i:|true|false|yes|no|on|off|y|n|-?\d{1,3})$`)
)

// nodeEnvironment is the user's environment as a test has it on a node. Each of the user's variables is in tools or in private.
// Both go from the client straight to the node, so no event log has them.
type nodeEnvironment struct {
	// tools also reach a shell or an export of the test, and private only its process.
	tools, private []string
	// maskedNames are the variables that have maskedValue, sorted.
	maskedNames  []string
	maskedValues maskedValues
	// localReason, if set, keeps all tests on the client.
	localReason string
}

// newNodeEnvironment divides userEnvironment, which includes the addedVariables of --env.
func newNodeEnvironment(userEnvironment []string, addedVariables map[string]string) (environment nodeEnvironment) {
	// A variable that keeps compilers from the pool does not affect tests, whose results are not cached.
	tools, _ := commandclassifier.SelectVariables(commandclassifier.Config{Environment: userEnvironment})
	// A compilation also gets variables that the user has not set.
	maps.DeleteFunc(tools, func(name, _ string) bool { return !keyvalue.HasKey(userEnvironment, name) })
	for _, entry := range userEnvironment {
		name, value, _ := strings.Cut(entry, "=")
		_, isTool := tools[name]
		switch _, isAdded := addedVariables[name]; {
		case isTool || getToolNamePattern().MatchString(name):
			tools[name] = value
		case isAdded || getLoginNamePattern().MatchString(name) || !canHoldSecret(value):
			environment.private = append(environment.private, entry)
		default:
			environment.private, environment.maskedNames = append(environment.private, name+"="+maskedValue), append(environment.maskedNames, name)
		}
	}
	environment.tools = keyvalue.FormatEntries(tools)
	environment.maskEmbeddedValues(userEnvironment, addedVariables)
	slices.Sort(environment.maskedNames)
	return environment
}

// canHoldSecret is false for a trivial value, and for a list of absolute paths and programs that exist.
func canHoldSecret(value string) bool {
	return !trivialValuePattern.MatchString(value) && slices.ContainsFunc(filepath.SplitList(value), func(element string) bool {
		var err error
		if filepath.IsAbs(element) {
			_, err = os.Lstat(element)
		} else if element != "" {
			_, err = exec.LookPath(element)
		}
		return err != nil
	})
}

// readOpenFileLimits returns the user's RLIMIT_NOFILE. The Go runtime has raised the soft limit, and restores it only in a child process.
func readOpenFileLimits(ctx context.Context) (softLimit, hardLimit uint64, err error) {
	output, err := exec.CommandContext(ctx, "/bin/sh", "-c", "ulimit -Sn; ulimit -Hn").Output()
	if err == nil {
		_, err = fmt.Sscan(string(output), &softLimit, &hardLimit)
	}
	return softLimit, hardLimit, err
}

package actioncache

import (
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"

	"mvdan.cc/sh/v3/expand"
	"mvdan.cc/sh/v3/syntax"
)

// A result moves to other roots only if its command has one compiler or linker, and all its flags are listed here. A flag belongs
// here if it makes its tool neither hash, shorten, wrap, encode nor match a path, nor changes what the preprocessor prints.

// safeFeatures are the names of -fNAME and -fno-NAME.
const safeFeatures = `PIC PIE pic pie plt common builtin(-\w+)? freestanding hosted asm exceptions cxx-exceptions rtti threadsafe-statics permissive ` +
	`visibility=\w+ visibility-inlines-hidden semantic-interposition function-sections data-sections unique-section-names addrsig ident ` +
	`strict-aliasing strict-overflow strict-enums strict-flex-arrays(=\d)? wrapv trapv delete-null-pointer-checks lifetime-dse(=\d)? ` +
	`omit-frame-pointer optimize-sibling-calls unwind-tables asynchronous-unwind-tables non-call-exceptions ` +
	`stack-protector(-strong|-all)? stack-clash-protection cf-protection(=\w+)? trivial-auto-var-init=\w+ zero-call-used-regs=[\w-]+ ` +
	`inline inline-functions unroll-loops tree-vectorize tree-loop-vectorize tree-slp-vectorize vectorize slp-vectorize jump-tables merge-all-constants ` +
	`align-(functions|loops|jumps|labels)(=[\d:]+)? tls-model=[\w-]+ fast-math math-errno finite-math-only trapping-math rounding-math signed-zeros ` +
	`unsafe-math-optimizations fp-contract=\w+ excess-precision=\w+ float-store (un)?signed-char short-(enums|wchar) ms-extensions gnu89-inline gnu-keywords ` +
	`openmp(-simd)? sized-deallocation aligned-new char8_t coroutines concepts elide-constructors operator-names access-control implicit-templates ` +
	`(template-depth|template-backtrace-limit|constexpr-depth|constexpr-steps|constexpr-ops-limit|constexpr-loop-limit|max-errors|error-limit)[=-]\d+ ` +
	`color-diagnostics diagnostics-color(=\w+)? diagnostics-show-option message-length=0 use-ld=\w+ debug-types-section standalone-debug limit-debug-info ` +
	`record-gcc-switches var-tracking(-assignments)? (file|debug|macro)-prefix-map=.* ` +
	`preprocessed free-form fixed-form (free|fixed)-line-length-\w+ implicit-none backtrace underscoring default-(real|integer|double)-8 allow-argument-mismatch`

// safeDriverFlags are those of compilers, without their first dash.
const safeDriverFlags = `c o x\S* std=\S+ stdlib=\S+ ansi pedantic(-errors)? w W[\w+=-]* O\w* pipe pthread M(M?D|P) M[FTQ].* [DUIBJLl].* ` +
	`i(system|quote|dirafter|nclude|macros|sysroot).* -sysroot(=.*)? target -target=\S+ -param(=\S+)? nostdinc(\+\+)? no-canonical-prefixes Qunused-arguments (no)?cpp ` +
	`g([0-3]|gdb[0-3]?|dwarf(-\d)?|line-tables-only|(no-)?column-info)? m(no-)?[\w.+,=-]+ X(linker|assembler|preprocessor) ` +
	`shared(-libgcc)? static(-pie|-libgcc|-libstdc\+\+)? rdynamic (no-)?pie no(stdlib(\+\+)?|startfiles|defaultlibs) r s u [Tz].*`

// safeLinkerFlags are those of linkers and assemblers, without their dashes.
const safeLinkerFlags = `b e h E m O\d (no-)?as-needed (no-)?whole-archive (start|end)-group [()] (push|pop)-state no-undefined(-version)? undefined(-version|=\S+)? ` +
	`(no-)?allow-shlib-undefined (no-)?gc-sections (no-)?fatal-warnings warn-common (soname|rpath|rpath-link|version-script|dynamic-list|dependency-file|wrap|exclude-libs)(=.*)? ` +
	`export-dynamic (en|dis)able-new-dtags build-id(=\w+)? hash-style=\w+ icf=\w+ sort-common strip-(all|debug) eh-frame-hdr color-diagnostics noexecstack`

var (
	getSafeFlagPattern = sync.OnceValue(func() *regexp.Regexp {
		join := func(list string) string { return "(" + strings.Join(strings.Fields(list), "|") + ")" }
		return regexp.MustCompile(`(?s)^-(f(no-)?` + join(safeFeatures) + `|` + join(safeDriverFlags) + `|-?` + join(safeLinkerFlags) + `)$`)
	})
	// unsafeFlagPattern matches the flags that only begin like a safe one, and response files.
	unsafeFlagPattern = regexp.MustCompile(`^(@|-mllvm|-module|-main-file)`)
	toolPattern       = regexp.MustCompile(`(^|-)(cc|c\+\+|gcc|g\+\+|clang|clang\+\+|gfortran|f95|as|ld(\.\w+)?)(-[\d.]+)?$`)
	// utilityPattern matches a whole call, with the name of its program, that only removes, archives or links files.
	utilityPattern = regexp.MustCompile(`^(:|true|cd|rm( -r?f)?|ln -[sfn]+|(\S+-)?(ar|ranlib)(-[\d.]+)?( -[A-Za-z]+)?|` +
		`cmake -E (rm( -f)?|remove( -f)?|cmake_symlink_library|cmake_symlink_executable))( [^-@]\S*)*$`)
)

// listRelocatableWords returns the words that the programs of argv get, with those of -Wl, -Wa and -Wp apart. It returns nil
// unless the command is known to be safe.
func listRelocatableWords(argv []string) (words []string) {
	calls, toolCount := [][]string{argv}, 0
	if isShellCall(argv) {
		calls = parseCalls(argv[2])
	}
	for _, call := range calls {
		program := path.Base(call[0])
		if utilityPattern.MatchString(strings.Join(append([]string{program}, call[1:]...), " ")) {
			words = append(words, call...)
			continue
		}
		// A second tool could remove the evidence of a root from the output of the first, as strip does.
		if toolCount++; toolCount > 1 || !toolPattern.MatchString(program) {
			return nil
		}
		words = append(words, call[0])
		for _, argument := range call[1:] {
			parts := []string{argument}
			if len(argument) > 3 && slices.Contains([]string{"-Wl,", "-Wa,", "-Wp,"}, argument[:4]) {
				parts = strings.Split(argument[4:], ",")
			}
			if words = append(words, parts...); slices.ContainsFunc(parts, isUnsafeFlag) {
				return nil
			}
		}
	}
	return words
}

func isUnsafeFlag(word string) bool {
	return unsafeFlagPattern.MatchString(word) || strings.HasPrefix(word, "-") && !getSafeFlagPattern().MatchString(word)
}

// parseCalls returns the words of each call in script. It returns nil unless script is a chain of plain calls, with nothing to expand.
func parseCalls(script string) (calls [][]string) {
	file, err := syntax.NewParser(syntax.Variant(syntax.LangPOSIX)).Parse(strings.NewReader(script), "")
	if err != nil {
		return nil
	}
	isPlain := true
	for node := range syntax.Preorder(file) {
		switch node := node.(type) {
		case *syntax.File, *syntax.SglQuoted, *syntax.DblQuoted, *syntax.Lit:
		case *syntax.Stmt:
			isPlain = isPlain && !node.Negated && !node.Background
		case *syntax.Word:
			isPlain = isPlain && !slices.ContainsFunc(node.Parts, func(part syntax.WordPart) bool {
				literal, isLiteral := part.(*syntax.Lit)
				return isLiteral && strings.ContainsAny(literal.Value, "*?[~{")
			})
		case *syntax.BinaryCmd:
			isPlain = isPlain && node.Op == syntax.AndStmt
		case *syntax.CallExpr:
			words, err := expand.Fields(&expand.Config{}, node.Args...)
			calls, isPlain = append(calls, words), isPlain && err == nil && len(words) > 0
		default:
			isPlain = false
		}
	}
	if !isPlain {
		return nil
	}
	return calls
}

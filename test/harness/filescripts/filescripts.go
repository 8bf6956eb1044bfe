// Package filescripts generates shell scripts of file operations, for tests that compare a node with a plain directory.
package filescripts

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
)

// Setup fills an empty working directory with files, links and directories.
const Setup = `for directory in a b a/c; do mkdir $directory; ln -s f $directory/l; done
for directory in . a b a/c; do for name in f g h; do echo "first $directory/$name" >$directory/$name; done; done; chmod 755 a/g; chmod 600 b/h
`

// In an operation, D stands for a directory, N for the name of a file and T for a text. No operation renames a directory of
// Setup, or leaves a hard link or a changed file with an old time, since a node refuses those.
var operations = []string{
	"echo T >D/N", "echo T >>D/N", "mkdir -p D", "mkdir D/empty", "rmdir D/empty", "rm D/N", "rm -r b", "name=D/N; chmod +x $name && touch $name", "ln -s N D/N", "cat D/N", "ls -F D", "cat D/*",
	"cp -P D/N D/N", "name=D/N; mv -T D/N $name && touch -h $name", "wc -c D/?", "for name in D/[gh]; do test -f $name && echo T >>$name; done", "sed -i s/first/edited/ D/[fg]",
	"directory=D; for name in D/[fh]; do mv $name $directory/ && touch -h $directory/${name##*/}; done", "grep -rc first D | sort", "(cd D && readlink *)", "stat -c '%n %F %a' D/*", "name=D/temporary; true >$name; rm $name",
	"name=D/renamed; mkdir new && mv D/N new/ && mv new $name && cat $name/*; rm -rf new $name", "find D -type f -size -1 | sort",
}

var variablePattern = regexp.MustCompile(`(^|[ >/=])[DNT]\b`)

// Generate returns a script with operationCount operations. It prints the output and exit code of each, and exits with 0.
func Generate(random *rand.Rand, operationCount int) string {
	choose := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	var script strings.Builder
	script.WriteString("set +e; umask 022; export LC_ALL=C; exec 2>/dev/null\n")
	for range operationCount {
		script.WriteString(variablePattern.ReplaceAllStringFunc(choose(operations...), func(match string) string {
			prefix, variable := match[:len(match)-1], match[len(match)-1:]
			return prefix + map[string]string{"D": choose(".", "a", "b", "a/c"), "N": choose("f", "g", "h", "l", "m"), "T": fmt.Sprint(random.Uint32())}[variable]
		}) + "; echo $?\n")
	}
	return script.String()
}

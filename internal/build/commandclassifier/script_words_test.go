package commandclassifier

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScriptWordsIncludeTheExpansionsOfAShell(t *testing.T) {
	for script, expected := range map[string]string{
		`cp ~/keys/a .`:                     "/home/user/keys/a",
		`KEY=~/keys/a generate`:             "KEY=/home/user/keys/a",
		`cp "${HOME}/my keys/a" .`:          "/home/user/my keys/a",
		`cat<$KEY>copy`:                     "/keys/a",
		`cp ${UNSET:-~/keys}/a .`:           "/home/user/keys/a",
		`cp $PWD/../keys/a .`:               "./../keys/a",
		`sh -c 'sh -c "true;cp /keys/a ."'`: "/keys/a",
		`cd ~; cd .keys && cp sub/a .`:      "/home/user/.keys/sub/a",
		`tar -C '/my home' -c keys/a`:       "/my home/keys/a",
		`cat <'/my keys (1)/a' >copy`:       "/my keys (1)/a",
		`cat "$HOME/my keys/a">copy`:        "/home/user/my keys/a",
		`(cd "/my keys"; cp a /copy)`:       "/my keys",
		`cd "/my keys"; cp sub/a /copy`:     "/my keys/sub/a",
		`cat '/keys(1)/$KEY';`:              "/keys(1)/$KEY",
		`cp '/keys(1)/a' .`:                 "/keys(1)/a",
		`tar -C ~ -c keys`:                  "/home/user/keys",
		`tar --directory ~ -c keys`:         "/home/user/keys",
		`tar --directory=/tmp -c keys`:      "/tmp/keys",
		`cmake -E chdir ~ cat keys/a`:       "/home/user/keys/a",
		`cd && cat keys/a`:                  "/home/user/keys/a",
		`cd; cat keys/a`:                    "/home/user/keys/a",
		`cd -P ~ && cat keys/a`:             "/home/user/keys/a",
		`cd ~ && (cd /a) && cat keys/a`:     "/home/user/keys/a",
		`sh -C -c 'cp /keys/a .'`:           "/keys/a",
	} {
		var words []string
		VisitScriptWords(script, []string{"HOME=/home/user", "KEY=/overridden", "KEY=/keys/a", "PWD=/other"}, func(word string) { words = append(words, word) })
		require.Contains(t, words, expected, script)
	}
}

func TestScriptWordsGrowLinearlyWithTheDirectories(t *testing.T) {
	for _, format := range []string{"cd module%d; touch stamp; cd ..; ", "tar -C ../x/module%d -c a; ", "(cd module%d && make); "} {
		script, size := "cd /base; ", 0
		for index := range 600 {
			script += fmt.Sprintf(format, index)
		}
		var words []string
		VisitScriptWords(script+"cat key", nil, func(word string) { words, size = append(words, word), size+len(word) })
		require.Less(t, size, 500*len(script), format)
		require.Contains(t, words, "/base/key", format)
	}
}

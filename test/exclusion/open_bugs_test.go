//go:build linux

package exclusion_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/test/harness"
	"allstop/test/harness/knownbug"
)

// Each case makes copy.h a file that should be withheld, in a way that Allstop does not observe.
func TestUnobservedCopyOrLinkTargetStaysOnTheClient(t *testing.T) {
	harness.SkipWithoutPrograms(t, "ninja", "make")
	cluster := harness.StartCluster(t, 3, "--controllers", "1")
	addExcludedLink := func(p *project, directory string) {
		p.writeFile("copy.h", "secret\n")
		p.writeFile(directory+"/.allstopignore", "link.h\n")
		p.writeFile(directory+"/link.h", "-> "+p.getPath("copy.h"))
	}
	for name, prepareFile := range map[string]func(*project){
		"cp":                           func(p *project) { p.runIn(".", "cp", "key.h", "copy.h").RequireSuccess(p) },
		"make":                         func(p *project) { p.runIn(".", "make").RequireSuccess(p) },
		"ninja":                        func(p *project) { require.NotZero(p, p.runIn("out", "ninja", "failure").ExitCode) },
		"link in an unnamed directory": func(p *project) { addExcludedLink(p, "../unnamed") },
		"link in a mount below an excluded directory": func(p *project) {
			p.writeFile(".allstopignore", "/key.h\n/private/\n")
			mount := p.getPath("private/mount")
			require.NoError(p, os.MkdirAll(mount, 0o755))
			if err := unix.Mount("tmpfs", mount, "tmpfs", 0, ""); err != nil {
				p.Skipf("mount a tmpfs: %v", err)
			}
			p.Cleanup(func() { require.NoError(p, unix.Unmount(mount, unix.MNT_DETACH)) })
			addExcludedLink(p, "private/mount")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newKeyProject(t, cluster, 0, map[string]string{"CMakeLists.txt": "", "Makefile": "copy.h:\n\tcp key.h $@\n", "failure.sh": "cp ../key.h ../copy.h; false"})
			p.writeFile("out/build.ninja", manifestRules+"build failure: script\n  script = ../failure.sh\nbuild copy: probe\n  path = ../copy.h\nbuild unused.o: cc ../CMakeLists.txt\n")
			prepareFile(p)
			harness.RunCommand(t, p.newPoolCommand("copy")).RequireSuccess(t)
			knownbug.ExpectFailure(t, "unobserved-copies-and-links", "1\n", harness.ReadFile(t, p.getPath("out/copy")))
		})
	}
}

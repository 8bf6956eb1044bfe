package exclusion

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/test/harness/knownbug"
)

// copyTemporaryFile returns a script that creates name, copies it to "copy" and removes it.
func copyTemporaryFile(name string) string {
	return "echo secret >" + name + "; cp " + name + " copy; rm " + name
}

func TestCopyOfATemporaryExcludedFileIsTainted(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"a.key", "../vendor/a.key", "../vendor/licensed/temporary"} {
		p := newProject(t, "")
		endCommand := p.beginCommand()
		p.runScript(copyTemporaryFile(name))
		p.requireFiles("copy", "../public")
		endCommand()
		p.runCommand("cp ../public clean", "clean")
		p.startInvocation()
		p.requireFiles("copy", "clean")
	}
}

func TestTemporaryFileWithoutARuleTaintsNothing(t *testing.T) {
	t.Parallel()
	p := newProject(t, "")
	p.runScript(copyTemporaryFile("before.key"))
	p.runCommand("mkdir -p new/directory; " + copyTemporaryFile("new/directory/a.txt"))
	p.requireFiles("", "copy")
}

func TestNewDirectoryIsWatchedForExcludedFiles(t *testing.T) {
	t.Parallel()
	p := newProject(t, "")
	endCommand := p.beginCommand()
	p.runScript("mkdir -p new/directory")
	p.requireFiles("", "../public")
	p.runScript(copyTemporaryFile("new/directory/a.key"))
	endCommand()
	p.requireFiles("copy", "../public")
}

// runUnwatchedCommand ends script before the tracker handles any of its events, as on an overloaded machine.
func (p *project) runUnwatchedCommand(script string) {
	defer p.beginCommand()()
	p.tracker.creations.mutex.Lock()
	defer p.tracker.creations.mutex.Unlock()
	p.runScript(script)
}

func TestNewDirectoryCountsAsAReadOnlyWithExcludedContent(t *testing.T) {
	t.Parallel()
	for script, isWithheld := range map[string]bool{
		"mkdir new; rmdir new": false, "mkdir new; touch new/a; mv new stage": false, "mkdir cache": false,
		"mkdir new; touch new/a.key; mv new stage": true, "mkdir cache; touch cache/a": true, "mkdir cache; touch cache/a; rm -r cache": true,
		"mkdir cache; sleep 0.05; touch cache/a; rm cache/a": true,
	} {
		p := newProject(t, "echo cache/ >>../.allstopignore")
		if readBirthNs(p.root) == 0 {
			t.Skip("the file system records no birth times")
		}
		if p.runUnwatchedCommand(script + "; echo >output"); isWithheld {
			p.requireFiles("output", "../public")
		} else {
			p.requireFiles("", "output")
		}
	}
}

func TestTemporaryExcludedFileInADirectoryWithoutAWatchTaintsItsCopy(t *testing.T) {
	for name, script := range map[string]string{
		"new": "mkdir new; " + copyTemporaryFile("new/a.key"), "removed": "mkdir new; " + copyTemporaryFile("new/a.key") + "; rmdir new", "git": copyTemporaryFile("../.git/a.key"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newProject(t, "mkdir ../.git")
			p.runUnwatchedCommand(script)
			knownbug.ExpectFailure(t, "copy-of-temporary-excluded-file", true, p.tracker.taints.isWithheld(p.tracker.newWalk(), p.root+"/out/copy"))
		})
	}
}

func TestLinkOrRuleThatIsCreatedInAnExcludedDirectoryExcludesItsTarget(t *testing.T) {
	t.Parallel()
	for _, script := range []string{"ln -s ../../public a.key", "mkdir new; ln -s ../../../public new/a.key", "echo link >.allstopignore"} {
		p := newProject(t, "ln -s ../../public ../vendor/licensed/link")
		require.False(t, p.tracker.newWalk().isExcludedFile(p.root+"/public"))
		p.runScript("cd ../vendor/licensed; " + script)
		p.tracker.Refresh()
		require.True(t, p.tracker.newWalk().isExcludedFile(p.root+"/public"), script)
	}
}

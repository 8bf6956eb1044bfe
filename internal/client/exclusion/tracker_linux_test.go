package exclusion

import (
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/filestamp"
	"allstop/internal/client/exclusion/statetest"
	"allstop/test/harness/knownbug"
)

// project has the build directory "out", in which scripts run.
type project struct {
	*testing.T
	root    string
	tracker *Tracker
}

func TestMain(m *testing.M) { statetest.RunTests(m) }

func newProject(t *testing.T, setupScript string) *project {
	p := &project{T: t, root: t.TempDir() + "/project"}
	require.NoError(t, os.MkdirAll(p.root+"/out", 0o755))
	p.runScript(`cd ..; mkdir -p vendor/licensed ../external; printf '/key\n/vendor/licensed/\n*.key\n' >.allstopignore
		echo 'int secret;' | tee key >vendor/licensed/a.c; echo 'int open;' >public; cd out; ` + setupScript)
	p.startInvocation()
	return p
}

// startInvocation abandons the running commands of the previous one, as a kill does.
func (p *project) startInvocation() {
	if p.tracker != nil {
		p.tracker.Close()
	}
	p.tracker = p.newTracker("out")
}

func (p *project) newTracker(buildName string) *Tracker {
	tracker := NewTracker(p.root+"/"+buildName, "build.ninja")
	p.Cleanup(tracker.Close)
	tracker.AddRoots([]string{p.root + "/" + buildName, p.root})
	tracker.AddExternalPath(strings.TrimSuffix(p.root, "project") + "external")
	tracker.HasExclusions()
	return tracker
}

// runScript gives the changes of script other times than those before and after it, also if the kernel's clock is coarse.
func (p *project) runScript(script string) {
	command := exec.Command("sh", "-ec", script)
	command.Dir = p.root + "/out"
	time.Sleep(filestamp.FineResolution)
	output, err := command.CombinedOutput()
	require.NoError(p, err, string(output))
	time.Sleep(filestamp.FineResolution)
}

func (p *project) beginCommand(outputs ...string) (endCommand func()) {
	_, endCommand, err := p.tracker.BeginCommand(Command{Outputs: outputs, AllowsObserver: true})
	require.NoError(p, err)
	return endCommand
}

func (p *project) runCommand(script string, outputs ...string) {
	defer p.beginCommand(outputs...)()
	p.runScript(script)
}

func (p *project) requireFiles(withheld, sent string) {
	p.Helper()
	for isWithheld, names := range map[bool]string{true: withheld, false: sent} {
		for name := range strings.FieldsSeq(names) {
			name = p.tracker.newWalk().resolvePath(p.root+"/out", name)
			require.FileExists(p, name)
			reason := p.tracker.FindTaint(name, filestamp.ReadStamp(name))
			require.Equal(p, isWithheld, reason != "", "%s: %s", name, reason)
		}
	}
}

func TestCopyIsTaintedAcrossInvocations(t *testing.T) {
	t.Parallel()
	for script, copyPath := range map[string]string{
		"base64 ../key >a": "a", "cp -p ../key ../a": "../a", "ln ../key a": "a", "mv ../key a": "a", "mv ../vendor a": "a/licensed/a.c",
		"cp ../key ../../external/a": "../../external/a", "echo secret >new.key; cp new.key a": "a",
		"touch a.c; cd ../vendor/licensed; (echo '# 0 \"a.c\"'; cat a.c) >../../out/a.i": "a.i",
	} {
		for _, isKilled := range []bool{false, true} {
			p := newProject(t, "")
			endCommand := p.beginCommand()
			if p.runScript(script); !isKilled {
				endCommand()
			}
			p.startInvocation()
			p.runCommand("cp ../public clean", "clean")
			p.runCommand("cat "+copyPath+" >second", "second")
			p.requireFiles(copyPath+" second", "../public clean")
			p.runScript("chmod +x second")
			p.startInvocation()
			p.requireFiles(copyPath+" second", "../public clean")
		}
	}
}

func TestCopyIsWithheldWhileItsCommandRuns(t *testing.T) {
	t.Parallel()
	p := newProject(t, "")
	defer p.beginCommand()()
	p.runScript("cp ../key a")
	p.requireFiles("a", "../public")
}

func TestCopyPassesBetweenRunningCommands(t *testing.T) {
	t.Parallel()
	p := newProject(t, "")
	endCommand := p.beginCommand()
	p.runScript("cp ../key a")
	p.runCommand("cp a b", "b")
	endCommand()
	p.runCommand("cp ../public clean", "clean")
	p.requireFiles("a b", "clean")
}

func TestNegationWithoutAWildcardReleasesAFile(t *testing.T) {
	t.Parallel()
	p := newProject(t, "")
	p.runCommand("cp ../key a; cp ../key b.h", "a")
	p.runScript(`printf '!/out/a\n!*.h\n' >>../.allstopignore`)
	p.startInvocation()
	p.runCommand("cp a c", "c")
	p.requireFiles("b.h", "a c")
}

func TestTaintEndsOnlyWithTheFile(t *testing.T) {
	t.Parallel()
	p := newProject(t, "")
	p.runCommand("tee a b c d <../key")
	p.runCommand("rm a; echo >a", "a")
	p.runCommand("echo >>b", "b")
	p.runCommand("chmod +x c", "c")
	p.runScript("rm d ../.allstopignore")
	p.startInvocation()
	p.runScript("touch d")
	p.requireFiles("b c", "a d ../key")
}

func TestNewRuleWithholdsWhatWasBuiltWithoutItsWatch(t *testing.T) {
	t.Parallel()
	p := newProject(t, `printf 'rule r\n command = true\nbuild a: r\n' >build.ninja`)
	p.runCommand("cp ../public a", "a")
	p.startInvocation()
	p.requireFiles("", "a")
	p.runScript("echo /public >>../.allstopignore")
	p.startInvocation()
	p.requireFiles("a", "")
}

func TestUnobservedOutputNeedsADepfileWithoutWithheldInputs(t *testing.T) {
	t.Parallel()
	p := newProject(t, `printf 'rule r\n command = true\n depfile = $out.d\n' >build.ninja
		for pair in clean:../public direct:../key indirect:direct absent:removed stale:changed plain:; do
			echo "build ${pair%:*}: r" >>build.ninja; touch ${pair%:*}; echo "${pair%:*}: ${pair#*:}" >${pair%:*}.d
		done
		rm plain.d; touch -d tomorrow changed; touch configured; sleep 0.05
		touch logged; printf '# ninja log v5\n0\t0\t%s\tlogged\t1\n' $(stat -c %.9Y logged | tr -d .) >.ninja_log`)
	p.runCommand("cp plain copy")
	p.requireFiles("direct indirect absent stale plain logged copy", "clean configured")
}

func TestPrecompiledHeaderIsJudgedByWhatItsCompilerHasRead(t *testing.T) {
	t.Parallel()
	for _, compiler := range []string{"gcc", "clang"} {
		t.Run(compiler, func(t *testing.T) {
			if _, err := exec.LookPath(compiler); err != nil {
				t.Skip(err)
			}
			p := newProject(t, `touch a.c; echo '#include <stdlib.h>' >public.h; cd ../vendor/licensed; touch endian.h $(seq 0 9)`)
			p.runCommand(compiler+" -x c-header public.h -o public.pch", "public.pch")
			p.runCommand("cd ../vendor/licensed; "+compiler+" -x c-header a.c -o ../../out/secret.pch", "secret.pch")
			p.requireFiles("secret.pch", "public.pch")
		})
	}
}

func TestMissingWatchCountsAsARead(t *testing.T) {
	t.Parallel()
	p := newProject(t, "")
	for index := range maxWatchedPathCount {
		p.tracker.taints.watches.listings[strconv.Itoa(index)] = listing{}
	}
	p.runCommand("cp ../public a", "a")
	p.requireFiles("a", "../public")
}

func TestDamagedRecordWithholdsAllFiles(t *testing.T) {
	t.Parallel()
	p := newProject(t, "")
	p.runCommand("cp ../key a")
	p.tracker.Close()
	p.runScript("printf 'tainted 0' >>" + recordName)
	p.startInvocation()
	p.requireFiles("a", "../public")
	for _, script := range []string{"echo damage >>", "echo allstop exclusions 2 >"} {
		p.runScript(script + recordName)
		p.startInvocation()
		p.requireFiles("a ../public", "")
		_, _, err := p.tracker.BeginCommand(Command{})
		require.ErrorContains(t, err, recordName)
	}
}

func TestCopyThatTheClientMakesIsWithheld(t *testing.T) {
	t.Parallel()
	p := newProject(t, "")
	p.runScript("cp ../key .allstop/copy")
	p.requireFiles(".allstop/copy", "")
}

func TestCommandsBeforeTheFirstRuleCauseNoWalkAndCountAsReaders(t *testing.T) {
	t.Parallel()
	p := newProject(t, "rm ../.allstopignore")
	walkTime := p.tracker.walker.startTime
	p.runCommand("echo /key >../.allstopignore; cp ../key a")
	require.Equal(t, walkTime, p.tracker.walker.startTime)
	p.startInvocation()
	p.requireFiles("a", "../public")
}

func TestCopyOfAnotherBuildDirectoryIsWithheld(t *testing.T) {
	t.Parallel()
	for _, ending := range []string{"running", "ended", "killed", "removed"} {
		p := newProject(t, "mkdir ../other")
		other := p.newTracker("other")
		_, endCommand, err := other.BeginCommand(Command{})
		require.NoError(t, err)
		p.runScript("cp ../key ../copy")
		switch ending {
		case "ended":
			endCommand()
			p.runScript("chmod +x ../copy")
		case "killed":
			other.Close()
			p.startInvocation()
		case "removed":
			endCommand()
			other.Close()
			p.runScript("rm -r ../other")
			p.startInvocation()
		}
		p.requireFiles("../copy", "../public")
	}
}

func TestCleanCommandOfAnotherBuildDirectoryTaintsNothing(t *testing.T) {
	t.Parallel()
	p := newProject(t, "mkdir ../other")
	_, endCommand, err := p.newTracker("other").BeginCommand(Command{})
	require.NoError(t, err)
	p.runScript("cp ../public ../copy")
	p.requireFiles("../copy", "")
	endCommand()
	p.requireFiles("", "../copy")
}

func TestCommandWithoutAnObserverCountsAsAReaderAfterAPeriod(t *testing.T) {
	t.Parallel()
	p := newProject(t, "")
	p.runCommand("cp ../key ../../hidden")
	_, endCommand, err := p.tracker.BeginCommand(Command{})
	require.NoError(t, err)
	p.runScript("cp ../../hidden copy")
	endCommand()
	p.requireFiles("copy", "../public")
}

func TestNinjaTaintsOnlyWhatChangesDuringItsRuns(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"ninja", "ninja-1.12", "ninja-1.13"} {
		for _, ending := range []string{"touch $out", "true"} {
			if _, err := exec.LookPath(program); err != nil {
				continue
			}
			p := newProject(t, `printf 'rule r\n command = cp ../key ../copy && `+ending+`\nbuild a: r\n' >build.ninja`)
			// A period can begin as much before its run as the run has lasted.
			p.runScript("touch ../before; sleep 1; " + program + "; sleep 0.1; touch ../after")
			for range 2 {
				p.startInvocation()
				p.requireFiles("../copy", "../before ../after ../public")
			}
		}
	}
}

func TestRuleBeyondManyEntriesOfANamedDirectoryIsFound(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.MkdirAll(root+"/sdk/z", 0o755))
	require.NoError(t, os.WriteFile(root+"/sdk/z/.allstopignore", []byte("key\n"), 0o644))
	for index := range 50_001 {
		if index%25_000 == 0 {
			require.NoError(t, os.WriteFile(root+"/sdk/"+strconv.Itoa(index), nil, 0o644))
		} else {
			require.NoError(t, os.Link(root+"/sdk/"+strconv.Itoa(index/25_000*25_000), root+"/sdk/"+strconv.Itoa(index)))
		}
	}
	tracker := NewTracker(root+"/out", "build.ninja")
	tracker.AddExternalPath(root + "/sdk")
	tracker.Refresh()
	require.True(t, tracker.HasRules())
}

func TestKillTaintsNothingWithoutAnExcludedFile(t *testing.T) {
	t.Parallel()
	p := newProject(t, "rm -r ../key ../vendor")
	p.beginCommand()
	p.tracker.Close()
	p.runScript("touch ../edited")
	p.startInvocation()
	p.requireFiles("", "../edited")
}

func TestConfigurationIsJudgedByTheDepfileOfItsGenerator(t *testing.T) {
	t.Parallel()
	p := newProject(t, `cp ../key config.h; echo 'build.ninja: ../key' >build.ninja.d
		printf 'rule r\n command = true\n generator = 1\nbuild build.ninja: r\n depfile = build.ninja.d\n' >build.ninja`)
	p.requireFiles("config.h", "")
}

func TestUnaccountedFileOfASeparateBuildDirectoryIsWithheldUnlessEmpty(t *testing.T) {
	t.Parallel()
	p := newProject(t, "echo CMAKE_HOME_DIRECTORY:INTERNAL=.. >CMakeCache.txt")
	p.runCommand("cp ../public observed")
	p.tracker.Close()
	p.runScript("cp ../key copy; touch report.xml; echo edit >>../public")
	for range 2 {
		p.startInvocation()
		p.requireFiles("copy", "observed report.xml ../public")
	}
}

// makeConfiguration imitates the files of CMake's generator for Make.
const makeConfiguration = `mkdir -p CMakeFiles/pkgRedirects CMakeFiles/a.dir; echo >config.h; echo CMAKE_HOME_DIRECTORY:INTERNAL=.. >CMakeCache.txt
	echo >CMakeFiles/cmake.check_cache; sleep 0.03; echo >CMakeFiles/a.dir/cmake_pch.h.c; echo >CMakeFiles/Makefile.cmake; sleep 0.05; `

func TestNoLaterChangeClearsWhatMakeHasBuilt(t *testing.T) {
	t.Parallel()
	for change, sent := range map[string]string{
		"echo >>CMakeCache.txt": "config.h", "chmod -R g+w .": "", "rm -r CMakeFiles; " + makeConfiguration + "true": "config.h",
		"rmdir CMakeFiles/pkgRedirects; mkdir CMakeFiles/pkgRedirects; touch CMakeFiles/Makefile.cmake":                                                                 "CMakeFiles/a.dir/cmake_pch.h.c",
		`mkdir -p .allstop; printf 'allstop exclusions 1\nwatched 0 0 "../key"\nwatched 0 0 "../vendor/licensed/a.c"\naudited %s 0 "."\n' $(date +%s%N) >` + recordName: "",
	} {
		p := newProject(t, makeConfiguration+"mkdir -p Testing/Temporary; tee program <../key >Testing/Temporary/LastTest.log; sleep 0.05; "+change)
		p.requireFiles("program Testing/Temporary/LastTest.log", sent)
	}
}

func TestInvocationAccountsForNoFileAfterAReadOutsideItsCommands(t *testing.T) {
	t.Parallel()
	p := newProject(t, makeConfiguration+"true")
	p.runScript("cp ../key program")
	p.startInvocation()
	p.requireFiles("program", "../public")
}

func TestNewRuleWithholdsOutputsDespiteAChmodOfItsFile(t *testing.T) {
	t.Parallel()
	p := newProject(t, makeConfiguration+"true")
	if readBirthNs(p.root) == 0 {
		t.Skip("the file system records no birth times")
	}
	p.runCommand("cp ../public program")
	p.tracker.Close()
	p.runScript("echo /public >>../.allstopignore; chmod 600 ../public")
	p.startInvocation()
	p.requireFiles("program", "")
}

func (p *project) scanFile(name string) (withheld []string, err error) {
	return ListWithheldFiles(p.root, []string{p.root + "/" + name}, nil)
}

func (p *project) requireUploadedFile(name string) {
	p.Helper()
	withheld, err := p.scanFile(name)
	require.NoError(p, err)
	require.Empty(p, withheld)
}

func (p *project) requireScanError(name string) {
	p.Helper()
	_, err := p.scanFile(name)
	require.ErrorContains(p, err, p.root+"/"+name)
}

func TestScanOfAWorkspaceEndsThePeriodOfAKilledClient(t *testing.T) {
	t.Parallel()
	p := newProject(t, "")
	p.beginCommand()
	p.tracker.Close()
	p.requireUploadedFile("public")
	p.runScript("echo edit >>../public")
	p.requireUploadedFile("public")
}

func TestWorkspaceHasASourceThatIsEditedDuringALocalCommand(t *testing.T) {
	t.Parallel()
	p := newProject(t, "")
	for range 2 {
		endCommand := p.beginCommand()
		p.runScript("echo edit >>../public")
		p.requireUploadedFile("public")
		endCommand()
	}
}

func TestScanFailsForAFileThatARunningReaderMayHaveWritten(t *testing.T) {
	t.Parallel()
	for _, script := range []string{"cp ../key ../copy", "ln ../key a; cp a ../copy", "echo secret >new.key; cp new.key ../copy"} {
		p := newProject(t, "")
		p.beginCommand()
		p.runScript(script)
		p.requireUploadedFile("public")
		p.requireScanError("copy")
	}
}

func TestScanFailsForAnEditDuringACommandOfAClientThatDoesNotAnswer(t *testing.T) {
	t.Parallel()
	p := newProject(t, "mkdir ../other")
	// The answer of this build must not clear the command of the killed one.
	_, _, err := p.newTracker("other").BeginCommand(Command{})
	require.NoError(t, err)
	p.beginCommand()
	p.tracker.Close()
	p.runScript("echo edit >>../public")
	p.requireScanError("public")
	p.runScript("echo '!/public' >>../.allstopignore")
	p.requireUploadedFile("public")
}

func TestSourceThatIsEditedAfterAKillIsSent(t *testing.T) {
	t.Parallel()
	p := newProject(t, "")
	p.beginCommand()
	p.tracker.Close()
	p.runScript("echo edit >>../public")
	p.startInvocation()
	knownbug.ExpectFailure(t, "edit-after-kill-stays-excluded", "", p.tracker.FindTaint(p.root+"/public", filestamp.ReadStamp(p.root+"/public")))
}

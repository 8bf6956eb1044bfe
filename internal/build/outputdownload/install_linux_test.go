package outputdownload

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/internal/client/exclusion"
	"allstop/internal/client/userfiles"
	"allstop/internal/exec/userfilecache"
)

// installationFixture is a project directory, on which it simulates runs of nodes.
type installationFixture struct {
	t               *testing.T
	root, stateRoot string
	files           *userfiles.Server
	table           *WriteTable
	area            *StagingArea
}

// simulatedRun is a verified run.
type simulatedRun struct {
	verification *userfiles.Verification
	hintTime     uint64
	runTime      time.Time
}

func newInstallationFixture(t *testing.T, script string) *installationFixture {
	f := &installationFixture{t: t, root: t.TempDir(), stateRoot: t.TempDir()}
	f.runScript(script)
	f.files, f.area = userfiles.NewServer(userfiles.Config{User: "alice", Roots: []string{f.root}, Exclusions: exclusion.NewTracker(f.root, "build.ninja")}), NewStagingArea(f.stateRoot+"/staging")
	f.table = NewWriteTable(f.files)
	require.NoError(t, f.area.CreateDirectory())
	return f
}

func (f *installationFixture) runScript(script string) {
	command := exec.Command("sh", "-ec", script)
	command.Dir = f.root
	output, err := command.CombinedOutput()
	require.NoError(f.t, err, "%s", output)
}

// verifyRun takes the names that the run has found. Each of changes is NAME=CONTENT, NAME/ for a directory, or NAME for a removal.
func (f *installationFixture) verifyRun(foundNames string, changes ...string) *simulatedRun {
	run := &simulatedRun{hintTime: f.table.ReadClock(), runTime: f.area.ReadFileClock()}
	job, hints, report := f.files.BeginJob(userfiles.JobConfig{Directory: f.root, Inputs: strings.Fields(foundNames)}), &pb.FileHints{}, &pb.FileReport{}
	encoded, err := job.EncodeHints()
	require.NoError(f.t, err)
	require.NoError(f.t, userfilecache.DecodeMessage(encoded, hints))
	for _, fact := range hints.Facts {
		report.FactIds = append(report.FactIds, fact.Id)
	}
	for _, text := range changes {
		name, content, isFile := strings.Cut(text, "=")
		change := &pb.FileFact{Path: filepath.Join(f.root, name)}
		if isFile {
			change.Kind, change.Permissions, change.Content, change.Size = pb.FileKind_FILE_KIND_REGULAR, 0o644, []byte(content), int64(len(content))
		} else if strings.HasSuffix(name, "/") {
			change.Kind, change.Permissions = pb.FileKind_FILE_KIND_DIRECTORY, 0o755
		}
		report.Changes = append(report.Changes, change)
	}
	run.verification, err = job.VerifyReport(userfilecache.EncodeMessage(report))
	require.NoError(f.t, err)
	require.Len(f.t, run.verification.Changes, len(changes), "%+v", run.verification)
	return run
}

func (f *installationFixture) acceptRun(run *simulatedRun) (*Acceptance, error) {
	return f.table.AcceptRun(run.verification, run.hintTime, false, func() bool { return true })
}

// installRun calls handleStaged, unless that is nil, before the installation.
func (f *installationFixture) installRun(run *simulatedRun, handleStaged func(StagedChanges)) ([]string, error) {
	acceptance, err := f.acceptRun(run)
	require.NoError(f.t, err)
	staged, err := NewGroup().StageChanges(f.t.Context(), nil, f.area, run.verification.Changes)
	require.NoError(f.t, err)
	defer staged.RemoveFiles()
	if handleStaged != nil {
		handleStaged(staged)
	}
	return f.table.InstallChanges(acceptance, staged, f.area, nil, run.runTime)
}

// listFiles returns what is below directory, in the form of the changes of verifyRun.
func listFiles(t *testing.T, directory string) (entries []string) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if name, isBelow := strings.CutPrefix(path, directory+"/"); isBelow && entry.IsDir() {
			entries = append(entries, name+"/")
		} else if isBelow {
			content, _ := os.ReadFile(path)
			entries = append(entries, name+"="+string(content))
		}
		return err
	}))
	return entries
}

func TestFailedInstallationChangesNothing(t *testing.T) {
	changes := []string{"a=new", "b", "c/", "c2=moved", "d=file", "e=created"}
	for _, failingIndex := range []int{-1, 0, 3, 4, 5} {
		f := newInstallationFixture(t, "printf old >a; printf only >b; printf moved >c; mkdir d; printf inner >d/x")
		expected := listFiles(t, f.root)
		_, err := f.installRun(f.verifyRun("a b c d/x", changes...), func(staged StagedChanges) {
			if failingIndex >= 0 {
				require.NoError(t, os.Remove(staged[failingIndex].stagingPath))
			}
		})
		if failingIndex < 0 {
			expected = []string{"a=new", "c/", "c2=moved", "d=file", "e=created"}
		}
		require.Equal(t, failingIndex >= 0, err != nil, "%v", err)
		require.NotErrorIs(t, err, ErrPartlyInstalled)
		require.Equal(t, expected, listFiles(t, f.root), changes[max(failingIndex, 0)])
		require.Empty(t, filterFiles(listFiles(t, f.stateRoot)))
	}
}

func filterFiles(entries []string) (contents []string) {
	for _, entry := range entries {
		if _, content, isFile := strings.Cut(entry, "="); isFile {
			contents = append(contents, content)
		}
	}
	return contents
}

func TestDirectoryGetsItsModeAfterItsEntries(t *testing.T) {
	f := newInstallationFixture(t, "")
	run := f.verifyRun("", "cache/", "cache/module=1")
	run.verification.Changes[0].Permissions = 0o555
	_, err := f.installRun(run, nil)
	require.NoError(t, err)
	f.runScript(`test "$(stat -c %a cache)" = 555; chmod u+w cache; test -s cache/module`)
}

func TestOnlyWhatTheRunHasFoundIsRemoved(t *testing.T) {
	f := newInstallationFixture(t, "mkdir -p latest measurements/empty; printf old >latest/a; printf new >measurements/a; printf only >measurements/b")
	run := f.verifyRun("latest/a", "latest")
	f.runScript("rm -r latest; mv measurements latest")
	notices, err := f.installRun(run, nil)
	require.NoError(t, err)
	require.Equal(t, []string{"latest/", "latest/a=new", "latest/b=only", "latest/empty/"}, listFiles(t, f.root))
	require.Len(t, notices, 3)
}

func TestFileThatIsOpenIsNeitherReplacedNorMoved(t *testing.T) {
	for _, changes := range [][]string{{"log=new"}, {"log", "rotated=old"}} {
		f := newInstallationFixture(t, "printf old >log")
		log, err := os.OpenFile(f.root+"/log", os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
		_, err = f.installRun(f.verifyRun("log", changes...), nil)
		require.ErrorContains(t, err, "/log open")
		_, err = log.WriteString(" later")
		require.NoError(t, err)
		require.NoError(t, log.Close())
		require.Equal(t, []string{"log=old later"}, listFiles(t, f.root))
	}
}

func TestChangeOfMetadataDropsNoWrite(t *testing.T) {
	f := newInstallationFixture(t, "printf old >result; chmod 644 result")
	run := f.verifyRun("result", "result=new")
	run.runTime = run.runTime.Add(-time.Second)
	f.runScript("chmod 600 result; touch result")
	_, err := f.installRun(run, nil)
	require.NoError(t, err)
	f.runScript(`test "$(cat result) $(stat -c %a result)" = "new 600"`)
}

func TestWriteToAFileThatTheUserHasWrittenIsPreserved(t *testing.T) {
	f := newInstallationFixture(t, "printf old >result")
	run := f.verifyRun("result", "result=test")
	f.runScript("printf own >result")
	notices, err := f.installRun(run, nil)
	require.NoError(t, err)
	require.NoError(t, f.area.CreateDirectory())
	require.Equal(t, []string{"result=own"}, listFiles(t, f.root))
	require.Equal(t, []string{"test"}, filterFiles(listFiles(t, f.stateRoot)))
	require.Contains(t, strings.Join(notices, "\n"), f.stateRoot+"/preserved/")
}

func TestOnlyOneCreationOfADirectorySucceeds(t *testing.T) {
	f := newInstallationFixture(t, "")
	first, second, third := f.verifyRun("", "run/", "run/result=1"), f.verifyRun("", "run/", "run/result=2"), f.verifyRun("", "local/")
	_, err := f.acceptRun(first)
	require.NoError(t, err)
	_, err = f.acceptRun(second)
	require.ErrorContains(t, err, "another edge has changed")
	f.runScript("mkdir local")
	_, err = f.installRun(third, nil)
	require.ErrorContains(t, err, "has changed on this machine meanwhile")
}

package outputdownload

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

// installRenamedFile installs a run that has renamed a to b, and calls handleInstalled before it restores the inodes.
func installRenamedFile(t *testing.T, handleInstalled func(*installationFixture)) *installationFixture {
	f := newInstallationFixture(t, "printf A >a")
	run := f.verifyRun("a", "a", "b=A")
	staged, err := NewGroup().StageChanges(t.Context(), nil, f.area, run.verification.Changes)
	require.NoError(t, err)
	plan, original := newInstallationPlan(f.table, run.verification, nil, run.runTime), filepath.Join(f.root, "a")
	staged[1].OriginalPath, staged[1].Proof = original, plan.used.GetFact(original).Proof
	for index := range staged {
		require.NoError(t, plan.addChange(&staged[index]))
	}
	x := &transaction{backups: preservedFiles{area: f.area}}
	require.NoError(t, plan.applyChanges(x, staged, &preservedFiles{area: f.area}))
	require.Contains(t, x.displacedInodes, original)
	handleInstalled(f)
	require.NoError(t, plan.restoreInodes(x, staged))
	return f
}

func TestRestoredInodeUndoesNoChangeOfAnotherProcess(t *testing.T) {
	for script, expected := range map[string][]string{
		"true": {"b=A"}, "printf B >>b": {"b=AB"}, "printf B >c; mv c b": {"b=B"}, "mv b c": {"c=A"},
	} {
		f := installRenamedFile(t, func(f *installationFixture) { f.runScript(script) })
		require.Equal(t, expected, listFiles(t, f.root), script)
	}
}

func TestOutputThatIsOpenForWritingKeepsItsInstalledInode(t *testing.T) {
	var file *os.File
	f := installRenamedFile(t, func(f *installationFixture) {
		var err error
		file, err = os.OpenFile(filepath.Join(f.root, "b"), os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
	})
	defer file.Close()
	_, err := file.WriteString("B")
	require.NoError(t, err)
	require.Equal(t, []string{"b=AB"}, listFiles(t, f.root))
}

func TestOutputThatIsOpenedJustBeforeTheRenameKeepsItsInstalledInode(t *testing.T) {
	f := newInstallationFixture(t, "printf A >output; printf A >original")
	change := &stagedChange{FileFact: &pb.FileFact{Path: filepath.Join(f.root, "output")}}
	var err error
	change.installed, err = os.Lstat(change.Path)
	require.NoError(t, err)
	var file *os.File
	require.NoError(t, change.replaceInstalledEntry(f.area, func() error {
		file, err = os.OpenFile(change.Path, os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
		return os.Rename(filepath.Join(f.root, "original"), change.Path)
	}))
	defer file.Close()
	_, err = file.WriteString("B")
	require.NoError(t, err)
	require.Equal(t, []string{"output=AB"}, listFiles(t, f.root))
}

func TestOutputThatIsOpenForReadingGetsItsOriginalInode(t *testing.T) {
	var reader *os.File
	f := installRenamedFile(t, func(f *installationFixture) {
		var err error
		reader, err = os.Open(filepath.Join(f.root, "b"))
		require.NoError(t, err)
	})
	defer reader.Close()
	installed, err := reader.Stat()
	require.NoError(t, err)
	restored, err := os.Stat(filepath.Join(f.root, "b"))
	require.NoError(t, err)
	require.False(t, os.SameFile(installed, restored))
}

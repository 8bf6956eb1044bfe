package ninjabuild

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"allstop/internal/language/ninja"
)

// visitedVariable lists the programs named ninja through which this process was started, so that neither a copy of
// Allstop nor a script that calls it is taken for Ninja twice.
const visitedVariable = "ALLSTOP_TRIED_NINJAS"

// NewInstalledCommand returns a command for the first Ninja in PATH that is not Allstop.
func NewInstalledCommand(arguments ...string) (*exec.Cmd, error) {
	executable, _ := os.Executable()
	self, _ := os.Stat(executable) // Without it, visitedVariable ends a recursion.
	visitedPrograms := os.Getenv(visitedVariable)
	for _, name := range []string{"ninja", "ninja-build"} {
		for _, directory := range filepath.SplitList(os.Getenv("PATH")) {
			program, err := exec.LookPath(filepath.Join(directory, name))
			if err != nil || !filepath.IsAbs(program) || slices.Contains(filepath.SplitList(visitedPrograms), program) {
				continue
			}
			if info, err := os.Stat(program); err == nil && !os.SameFile(info, self) {
				command := exec.Command(program, arguments...)
				command.Env = append(os.Environ(), visitedVariable+"="+program+string(filepath.ListSeparator)+visitedPrograms)
				return command, nil
			}
		}
	}
	return nil, errors.New("PATH has no other program named ninja")
}

// IsCalledAsInstalled reports whether another Allstop process has taken this one for Ninja.
func IsCalledAsInstalled() bool { return os.Getenv(visitedVariable) != "" }

// findInstalledLogVersion returns the version of .ninja_log that the installed Ninja writes, or the newest.
func findInstalledLogVersion() int {
	var major, minor int
	if command, err := NewInstalledCommand("--version"); err == nil {
		output, _ := command.Output()
		_, _ = fmt.Sscanf(string(output), "%d.%d", &major, &minor) // An unknown version is 0.0.
	}
	switch {
	case major != 1 || minor >= 13:
		return ninja.NewestLogVersion
	case minor == 12:
		return 6
	}
	return ninja.OldestLogVersion
}

// RewriteLogs is `ninja -t recompact`, or with updatesTimes `ninja -t restat` for options.Targets or all outputs.
// CMake and Meson need both, and an installed Ninja would discard a log of another version than its own.
func RewriteLogs(options Options, updatesTimes bool) error {
	b, err := newBuild(options, nil)
	if err != nil {
		return err
	}
	defer b.files.Close()
	// As in Ninja, restat needs no valid manifest, which a generator may still be writing.
	if err := b.parseManifest(); err != nil && !updatesTimes {
		return err
	} else if err != nil {
		b.graph, _ = ninja.ParseManifest(b.File, func(string) (string, error) { return "", nil })
	}
	b.files.isReadOnly = b.IsDryRun
	if b.logs, err = loadLogs(b.files, b.graph.LogDirectory); err != nil {
		return err
	}
	if b.logs.reportCorruption(b.printer); !updatesTimes {
		return b.logs.compactLogs(b.graph, true)
	}
	if b.logs.build.Version == 0 {
		return nil
	}
	for output, entry := range b.logs.build.Entries {
		if len(b.Targets) == 0 || slices.Contains(b.Targets, output) {
			entry.TimeNs = b.files.statFile(output).time
			b.logs.build.Entries[output] = entry
		}
	}
	return b.logs.buildFile.replaceContent(b.logs.build.EncodeLog())
}

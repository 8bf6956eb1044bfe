package remotesuite

import (
	"cmp"
	"context"
	"os"
	"path"
	"slices"

	"allstop/internal/base/filetree"
	"allstop/internal/build/commandclassifier"
	"allstop/internal/build/projectroots"
	"allstop/internal/build/testsuite"
	"allstop/internal/client"
	"allstop/internal/client/exclusion"
	"allstop/internal/client/userfiles"
)

// readExclusions returns the roots of the project of suite, and a tracker that has read their rules and those of the paths in environment.
func readExclusions(suite *testsuite.Suite, workspaces, environment []string) (*exclusion.Tracker, []string, error) {
	directories := map[string]bool{}
	jobs := []userfiles.JobConfig{{Directory: suite.Directory, Env: slices.DeleteFunc(slices.Clone(environment), isUserDirectoryVariable)}}
	for _, test := range suite.Tests {
		jobs = append(jobs, userfiles.JobConfig{Directory: test.Directory, Arguments: listTestWords(test), Env: test.Env})
		if directories[path.Dir(cmp.Or(test.File, "."))] = false; test.LocalReason == "" {
			directories[test.Directory] = false
		}
	}
	if source := suite.SourceDirectory; source != "" {
		directories[source] = true
	}
	roots, err := projectroots.FindRoots(suite.Directory, directories, workspaces)
	if err != nil {
		return nil, nil, &client.ProgramError{Err: err}
	}
	tracker := exclusion.NewTracker(suite.Directory, "build.ninja")
	userfiles.ReadRules(tracker, roots, jobs...)
	return tracker, roots, nil
}

// listTestWords returns the arguments of test, and the words of those that may be scripts.
func listTestWords(test *testsuite.Test) []string {
	words, environment := slices.Clone(test.Argv), test.ApplyEnvironment(os.Environ())
	commandclassifier.VisitCommandWords(test.Argv, environment, func(word string) { words = append(words, word) })
	return words
}

// TrackLocalSuite records a run of suite without a pool as one local command, which lasts until the call of endSuite.
func TrackLocalSuite(suite *testsuite.Suite, workspaces []string) (endSuite func(), err error) {
	tracker, _, err := readExclusions(suite, workspaces, nil)
	if err != nil {
		return nil, err
	}
	_, endCommand, err := tracker.BeginCommand(exclusion.Command{})
	if err != nil {
		tracker.Close()
		return nil, err
	}
	return func() {
		endCommand()
		tracker.Close()
	}, nil
}

// LoadSuite is testsuite.LoadSuite as a local command, because the listing runs the project's scripts and hooks.
func LoadSuite(ctx context.Context, selection testsuite.Selection, workspaces []string) (*testsuite.Suite, error) {
	// testsuite.LoadSuite reports a missing directory.
	if directory, err := filetree.ResolveRealPath(selection.Directory); err == nil {
		tracker, _, err := readExclusions(&testsuite.Suite{Directory: directory}, workspaces, nil)
		if err != nil {
			return nil, err
		}
		defer tracker.Close()
		if tracker.HasExclusions() {
			_, endCommand, err := tracker.BeginCommand(exclusion.Command{})
			if err != nil {
				return nil, err
			}
			defer endCommand()
		}
	}
	return testsuite.LoadSuite(ctx, selection)
}

// RunHook implements testsuite.HookRunner.
func (e *Executor) RunHook(hook func() error) error {
	_, endCommand, err := e.exclusions.BeginCommand(exclusion.Command{})
	if err != nil {
		return err
	}
	defer endCommand()
	return hook()
}

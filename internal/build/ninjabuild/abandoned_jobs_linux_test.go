package ninjabuild

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// scriptedExecutor takes each job for a remote one, and calls the function of its first output.
type scriptedExecutor struct {
	LocalExecutor
	jobs map[string]func(context.Context, *Job) (*Result, error)
}

func (e *scriptedExecutor) ChooseQueue(*Job) Queue { return RemoteQueue }

func (e *scriptedExecutor) GetRemoteCapacity() int { return len(e.jobs) }

func (e *scriptedExecutor) RunJob(ctx context.Context, job *Job) (*Result, error) {
	return e.jobs[job.Outputs[0]](ctx, job)
}

func TestJobThatEndsAfterItsReleaseEndsOnlyItsDependents(t *testing.T) {
	for name, scenario := range map[string]struct {
		failureLimit    int
		producerResult  *Result
		producerErr     error
		otherExitCode   int
		expectedFailure string
	}{
		"notStartedBeforeTheFailureIsKnown": {1, nil, ErrNotStarted, 1, "other"},
		"failureWithoutLimit":               {0, &Result{ExitCode: 1}, nil, 0, "producer"},
		"notStartedWithoutFailure":          {1, nil, ErrNotStarted, 0, ""},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			const manifest = "rule run\n  command = unused\nbuild producer: run\nbuild consumer: run producer\nbuild other: run\n"
			require.NoError(t, os.WriteFile(filepath.Join(directory, "build.ninja"), []byte(manifest), 0o644))
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			consumerStarted, consumerEnded := make(chan struct{}), make(chan struct{})
			var otherContextErr error
			executor := &scriptedExecutor{jobs: map[string]func(context.Context, *Job) (*Result, error){
				"producer": func(_ context.Context, job *Job) (*Result, error) {
					job.ReleaseDependents()
					<-consumerStarted
					return scenario.producerResult, scenario.producerErr
				},
				"consumer": func(ctx context.Context, job *Job) (*Result, error) {
					close(consumerStarted)
					defer close(consumerEnded)
					return &Result{}, job.WaitForPrerequisites(ctx)
				},
				"other": func(ctx context.Context, _ *Job) (*Result, error) {
					<-consumerEnded
					otherContextErr = ctx.Err()
					return &Result{ExitCode: scenario.otherExitCode}, nil
				},
			}}
			options := Options{Directory: directory, File: "build.ninja", FailureLimit: scenario.failureLimit, Stdout: io.Discard, Stderr: io.Discard}
			_, err := RunBuild(ctx, options, executor)
			require.NoError(t, otherContextErr)
			if scenario.expectedFailure == "" {
				require.ErrorContains(t, err, "producer has not finished")
				return
			}
			var failure *FailureError
			require.ErrorAs(t, err, &failure)
			require.Equal(t, []string{scenario.expectedFailure}, failure.Outputs)
		})
	}
}

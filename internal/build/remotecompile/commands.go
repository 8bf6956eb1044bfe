package remotecompile

import (
	"io/fs"
	"os"

	"allstop/internal/build/commandclassifier"
	"allstop/internal/build/poolsession"
	"allstop/internal/client/userfiles"
)

// MaxCommandSize is Linux's limit for one argument, so a longer command fails wherever a shell runs it.
const MaxCommandSize = 128 << 10

// DescribeCommand returns the configuration of command without its inputs and outputs.
func DescribeCommand(command commandclassifier.Command, directory string, env []string) userfiles.JobConfig {
	config := userfiles.JobConfig{
		Directory: directory, Env: env, Programs: command.Programs, Arguments: command.Arguments,
		UsesFileTimes: command.UsesFileTimes, IsRelocatable: !command.HasAddedProgram,
	}
	if config.IsRelocatable && command.IsCompilation {
		config.PreprocessorArgv = []string{"/bin/sh", "-c", command.Text + " -E -P -w"}
	}
	return config
}

// CheckResult returns the error that hands the command of run to the client, unless call has succeeded as it would there.
func CheckResult(run *poolsession.NodeRun, call *poolsession.ThreadCall, verification *userfiles.Verification) error {
	if exitCode := call.GetInteger("exit_code"); exitCode != 0 {
		// Only the user's machine can tell whether the node was the cause, and leave the files that a local run would.
		return poolsession.NewFallbackError("it exited with code %d on %s", exitCode, call.Node)
	}
	for _, output := range run.FileConfig.ReplacedOutputs {
		// A program that truncates the old file keeps its mode, which the node has not seen.
		if old, err := os.Lstat(run.ResolvePath(output)); err == nil && findChange(verification.Changes, run.ResolvePath(output)).GetPermissions() != uint32(old.Mode()&^fs.ModeType) {
			return poolsession.NewFallbackError("it has not written %s with its present mode", output)
		}
	}
	return nil
}

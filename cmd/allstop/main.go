// Allstop runs a distributed build as one process that a debugger can stop, inspect and resume.
// This one binary is the client, the debugger, the controller and the node agent.
package main

import (
	"context"
	"os"

	"allstop/internal/cli"
	"allstop/internal/client/localcluster"
	"allstop/internal/exec/command"
)

func main() {
	command.RunHelperIfRequested()
	localcluster.RunLauncherIfRequested()
	os.Exit(cli.ExecuteProgram(context.Background(), os.Args, cli.Streams{Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr}))
}

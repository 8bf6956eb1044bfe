package command

import "io/fs"

// platform is the operating system's part of a Runner.
type platform interface {
	getFreezer() string
	// prepareTree does the slow part of a start, which a freeze need not wait for.
	prepareTree(directory commandDirectory) (processTree, error)
	// checkOutput refuses a file that a command cannot have written.
	checkOutput(info fs.FileInfo) error
	// close requires that every processTree was released.
	close()
}

// processTree is the first process of a command and all its descendants. Only readOutput is safe for
// concurrent use.
type processTree interface {
	// startProcess returns once the first process has executed argv[0].
	startProcess(argv, env []string) error
	// getExit returns the channel that delivers the exit code once every process has exited.
	getExit() <-chan int
	// freezeProcesses calls confirm once the kernel has confirmed that no process runs. It may return without
	// doing so once thawed or killed has closed, or the tree has exited. A call of thawProcesses must follow.
	freezeProcesses(thawed, killed <-chan struct{}, confirm func())
	thawProcesses()
	killProcesses()
	readOutput() (stdout, stderr []byte)
	// releaseResources requires that the tree is thawed, and has exited or was never started.
	releaseResources()
}

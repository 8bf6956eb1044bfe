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
	// start returns once the first process has executed argv[0].
	start(argv, env []string) error
	// getExit returns the channel that delivers the exit code once every process has exited.
	getExit() <-chan int
	// freeze calls confirm once the kernel has confirmed that no process runs. It may return without
	// doing so once thawed or killed has closed, or the tree has exited. A call of thaw must follow.
	freeze(thawed, killed <-chan struct{}, confirm func())
	thaw()
	kill()
	readOutput() (stdout, stderr []byte)
	// release requires that the tree is thawed, and has exited or was never started.
	release()
}

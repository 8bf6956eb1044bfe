package compilelauncher

import (
	"errors"
	"os"
	"strings"
	"syscall"
)

func init() {
	if argv := FindCompilerArguments(os.Args); argv != nil {
		os.Exit(RunCompiler(argv))
	}
}

// RunCompiler returns the exit code of the launcher, unless the compiler replaces this process.
func RunCompiler(argv []string) int {
	err := executeProgram(argv, os.Getenv("PATH"))
	_, _ = os.Stderr.WriteString("allstop compile: " + argv[0] + ": " + err.Error() + "\n")
	// These are the codes of a shell.
	if errors.Is(err, syscall.ENOENT) {
		return 127
	}
	return 126
}

func joinSearchDirectory(directory, name string) string {
	if directory == "" {
		directory = "."
	}
	return directory + "/" + name
}

// executeProgram is execvp. Package os/exec would delay the initialization of this one.
func executeProgram(argv []string, searchPath string) error {
	execute := func(program string) error {
		err := syscall.Exec(program, argv, os.Environ())
		if errors.Is(err, syscall.ENOEXEC) {
			return syscall.Exec("/bin/sh", append([]string{"/bin/sh", program}, argv[1:]...), os.Environ())
		}
		return err
	}
	if strings.Contains(argv[0], "/") {
		return execute(argv[0])
	}
	var lastErr error = syscall.ENOENT
	for directory := range strings.SplitSeq(searchPath, ":") {
		if err := execute(joinSearchDirectory(directory, argv[0])); !errors.Is(err, syscall.ENOENT) && !errors.Is(err, syscall.ENOTDIR) {
			lastErr = err
		}
	}
	return lastErr
}

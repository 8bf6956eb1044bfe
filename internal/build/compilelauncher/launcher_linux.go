package compilelauncher

import (
	"errors"
	"os"
	"strings"
	"syscall"
)

func init() {
	if len(os.Args) > 3 && os.Args[1] == "compile" && os.Args[2] == "--" {
		os.Exit(RunCompiler(os.Args[3:]))
	}
}

// RunCompiler returns the exit code of the launcher, unless the compiler replaces this process.
func RunCompiler(argv []string) int {
	searchPath, hasSearchPath := os.LookupEnv("PATH")
	argv[0] = selectProgram(argv[0], searchPath)
	if searchPath = RemoveScriptDirectories(searchPath); hasSearchPath {
		_ = os.Setenv("PATH", searchPath) // It has no NUL.
	}
	// After any error the compiler runs here, which gives the right result.
	if output, err := requestRun(os.Getenv(SocketVariable), argv); err == nil {
		for index, stream := range []*os.File{os.Stdout, os.Stderr} {
			if _, err := stream.WriteString(output[index]); err != nil && output[index] != "" {
				return 1
			}
		}
		return 0
	}
	err := executeProgram(argv, searchPath)
	_, _ = os.Stderr.WriteString("allstop compile: " + argv[0] + ": " + err.Error() + "\n")
	// These are the codes of a shell.
	if errors.Is(err, syscall.ENOENT) {
		return 127
	}
	return 126
}

// selectProgram returns the path of a script's compiler, unless searchPath leads from name to that script. The caller has then
// named the script by a path, as from `which gcc`, and name could now lead to another compiler.
func selectProgram(name, searchPath string) string {
	script, program := os.Getenv(ScriptVariable), os.Getenv(ProgramVariable)
	if program == "" {
		return name
	}
	_, _ = os.Unsetenv(ScriptVariable), os.Unsetenv(ProgramVariable) // It has no error on Linux.
	const executePermission = 1
	for directory := range strings.SplitSeq(searchPath, ":") {
		if candidate := joinSearchDirectory(directory, name); candidate == script {
			return name
		} else if syscall.Access(candidate, executePermission) == nil {
			break
		}
	}
	return program
}

func joinSearchDirectory(directory, name string) string {
	if directory == "" {
		directory = "."
	}
	return directory + "/" + name
}

// requestRun returns the stdout and stderr of a run on the pool.
func requestRun(address string, argv []string) ([]string, error) {
	if address == "" {
		return nil, syscall.ENOTCONN
	}
	descriptor, err := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	connection := os.NewFile(uintptr(descriptor), address)
	defer connection.Close()
	if err := syscall.Connect(descriptor, &syscall.SockaddrUnix{Name: address}); err != nil {
		return nil, err
	}
	if !IsPeerSameUser(descriptor) {
		return nil, syscall.EACCES
	}
	request := Request{Umask: ReadUmask(), Argv: argv, Env: os.Environ()}
	if request.Directory, err = syscall.Getwd(); err != nil {
		return nil, err
	}
	if err := WriteRequest(connection, request); err != nil {
		return nil, err
	}
	return readTexts(connection, 2)
}

// IsPeerSameUser reports whether the other end of a Unix socket has the effective user and group of this process.
func IsPeerSameUser(descriptor int) bool {
	peer, err := syscall.GetsockoptUcred(descriptor, syscall.SOL_SOCKET, syscall.SO_PEERCRED)
	return err == nil && int(peer.Uid) == os.Geteuid() && int(peer.Gid) == os.Getegid()
}

// ReadUmask must not run while another goroutine creates files.
func ReadUmask() uint32 {
	umask := syscall.Umask(0)
	syscall.Umask(umask)
	return uint32(umask)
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

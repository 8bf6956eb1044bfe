package actioncache

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"

	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
)

// Key identifies all that is known about a command before it runs.
type Key [sha256.Size]byte

// ComputeKey returns the key of request on this node, for the builds of user. roots are those of its tree, if it has one.
func ComputeKey(user string, request *pb.CommandRequest, roots []string) Key {
	hash := sha256.New()
	fmt.Fprintf(hash, "%s %q %q %q %q %q %q %q %t", formatVersion, user, describeProcessor(),
		request.Argv, request.Env, request.Cwd, request.Outputs, roots, request.View.GetListsAccesses())
	for _, input := range request.Inputs {
		fmt.Fprintf(hash, " %q %x %t %d", input.Path, input.Artifact.Digest, input.Artifact.Executable, input.Artifact.Kind)
	}
	return Key(hash.Sum(nil))
}

// describeAccount returns the ids of the account that runs commands, which decide what files they can use.
func describeAccount(sandbox command.Sandbox) string {
	if sandbox.HasOwnAccount {
		return fmt.Sprint(sandbox.UID, sandbox.GID)
	}
	return fmt.Sprint(os.Geteuid(), os.Getegid())
}

// describeProcessor returns what a command can learn without a system call, as cc -march=native does.
var describeProcessor = sync.OnceValue(func() string {
	fields := []string{"vendor_id", "cpu family", "model", "flags", "CPU implementer", "CPU part", "Features"}
	hash := sha256.New()
	if file, err := os.Open("/proc/cpuinfo"); err == nil {
		defer file.Close()
		for lines := bufio.NewScanner(file); lines.Scan() && lines.Text() != ""; {
			if name, _, _ := strings.Cut(lines.Text(), ":"); slices.Contains(fields, strings.TrimSpace(name)) {
				hash.Write(lines.Bytes())
			}
		}
	}
	return fmt.Sprintf("%s %x", runtime.GOARCH, hash.Sum(nil))
})

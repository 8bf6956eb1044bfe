package command

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"allstop/internal/exec/command/kernel"
)

// cgroupFactory creates the cgroups of one Runner, as children of the agent's cgroup. They have no parent cgroup of
// their own to remove, so after the agent's death each supervisor only has to remove its cgroup.
type cgroupFactory struct {
	parent string
	// namePrefix derives from Config.AgentName and Config.Directory, so that the next agent finds the cgroups of this one.
	namePrefix string
}

// newCgroupFactory fails unless the agent can start processes in child cgroups. It removes the cgroups
// that an earlier agent with the same config.AgentName and config.Directory has left.
func newCgroupFactory(config Config) (*cgroupFactory, error) {
	mountInfo, err := os.ReadFile("/proc/self/mountinfo")
	if err != nil {
		return nil, err
	}
	membership, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return nil, err
	}
	parent, err := findOwnCgroup(string(mountInfo), string(membership))
	if err != nil {
		return nil, err
	}
	digest := sha256.Sum256([]byte(config.AgentName + "\x00" + config.Directory))
	factory := &cgroupFactory{parent: parent, namePrefix: fmt.Sprintf("allstop-%x-", digest[:8])}
	if err := factory.checkSupport(); err != nil {
		return nil, err
	}
	stale, err := factory.listCgroups()
	for _, child := range stale {
		err = errors.Join(err, child.RemoveTree())
	}
	if err != nil {
		return nil, err
	}
	return factory, nil
}

// findOwnCgroup returns the directory of this process's cgroup, given the content of
// /proc/self/mountinfo and /proc/self/cgroup.
func findOwnCgroup(mountInfo, membership string) (string, error) {
	_, rest, found := strings.Cut("\n"+membership, "\n0::")
	if !found {
		return "", errors.New("the agent belongs to no cgroup v2")
	}
	ownPath, _, _ := strings.Cut(rest, "\n")
	unescape := strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`).Replace
	for line := range strings.Lines(mountInfo) {
		mount, _, found := strings.Cut(line, " - cgroup2 ")
		fields := strings.Fields(mount)
		if !found || len(fields) < 5 {
			continue
		}
		mountRoot, mountPoint := unescape(fields[3]), unescape(fields[4])
		if relative, err := filepath.Rel(mountRoot, ownPath); err == nil && filepath.IsLocal(relative) {
			return filepath.Join(mountPoint, relative), nil
		}
	}
	return "", fmt.Errorf("no cgroup2 mount contains the agent's cgroup %s", ownPath)
}

func (f *cgroupFactory) checkSupport() error {
	// The seccomp filters of container runtimes refuse clone3. If no filter does, clone3 without arguments fails with EINVAL.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLONE3, 0, 0, 0); errno != unix.EINVAL {
		return fmt.Errorf("clone3 is unavailable: %w", errno)
	}
	if err := unix.Access(filepath.Join(f.parent, "cgroup.procs"), unix.W_OK); err != nil {
		return fmt.Errorf("cgroup %s is not delegated to this user: %w", f.parent, err)
	}
	probe, err := f.createCgroup()
	if err != nil {
		return err
	}
	if _, err = os.Stat(probe.GetFilePath("cgroup.kill")); err != nil {
		err = fmt.Errorf("the kernel is older than Linux 5.14: %w", err)
	}
	return errors.Join(err, unix.Rmdir(string(probe)))
}

func (f *cgroupFactory) createCgroup() (kernel.Cgroup, error) {
	path := filepath.Join(f.parent, f.namePrefix+rand.Text()[:12])
	return kernel.Cgroup(path), os.Mkdir(path, 0o755)
}

func (f *cgroupFactory) listCgroups() ([]kernel.Cgroup, error) {
	entries, err := os.ReadDir(f.parent)
	var children []kernel.Cgroup
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), f.namePrefix) {
			children = append(children, kernel.Cgroup(filepath.Join(f.parent, entry.Name())))
		}
	}
	return children, err
}

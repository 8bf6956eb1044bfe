package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"allstop/test/harness/testnet"
)

// Kinds of machine fault. Like a network fault, each leaves its member in the pool, and may last until builds have ended.
const (
	kindReadOnlyDisk = "read-only-disk"
	kindHungDisk     = "hung-disk"
	kindSlowLink     = "slow-link"
	kindRestartLoop  = "restart-loop"
)

var machineKinds = []string{kindReadOnlyDisk, kindHungDisk, kindSlowLink, kindRestartLoop}

// machineSize is the capacity of a member.
type machineSize struct {
	slotCount, diskSizeMiB int
}

// With machine faults, the members of each role have these sizes in turn.
var machineSizes = []machineSize{{8, 1024}, {1, 128}, {32, 8192}, {2, 256}, {16, 2048}}

func runTool(name string, arguments ...string) error {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q: %w: %s", name, arguments, err, output)
	}
	return nil
}

// mountDisk mounts a new ext4 file system at directory. Its image is a sparse file without a name.
func mountDisk(directory string, sizeMiB int) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	imagePath := directory + ".image"
	defer os.Remove(imagePath)
	if err := runTool("mkfs.ext4", "-q", "-m", "0", "-E", "lazy_journal_init=1", imagePath, fmt.Sprint(sizeMiB, "M")); err != nil {
		return err
	}
	return runTool("mount", "-o", "loop,noinit_itable", imagePath, directory)
}

// freezeDisk blocks all writes to the file system at directory. A child process thaws it, also if the suite is killed.
func freezeDisk(directory string) (thawDisk func() error, err error) {
	command := exec.Command("sh", "-c", `trap '' PIPE; fsfreeze --freeze "$0" || exit; echo; read -r _; fsfreeze --unfreeze "$0"`, directory)
	command.Stderr, command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setsid: true}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		return nil, err
	}
	thawDisk = func() error { return errors.Join(input.Close(), command.Wait()) }
	if _, err := bufio.NewReader(output).ReadByte(); err != nil {
		return nil, fmt.Errorf("freeze %s: %w", directory, errors.Join(err, thawDisk()))
	}
	return thawDisk, nil
}

// applyMachineFault returns the function that ends the fault, apart from its effect on the network.
func (i *injector) applyMachineFault(ctx context.Context, armed *trigger) (removeFault func() error, err error) {
	directory := armed.getMember().DataDirectory
	switch armed.plan.kind {
	case kindReadOnlyDisk:
		// A remount fails while a file is open for writing. Those files stay writable.
		return func() error { return runTool("umount", "--lazy", directory) }, runTool("mount", "-o", "bind,ro", directory, directory)
	case kindHungDisk:
		return freezeDisk(directory)
	case kindSlowLink:
		i.network.SetConditions(armed.memberName, "*", testnet.Conditions{BitsPerSecond: 2_000_000, RoundTrip: 200 * time.Millisecond})
		return func() error { return nil }, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	result, uptime := make(chan error), 200*time.Millisecond+drawDuration(i.random, 3*time.Second)
	go func() { result <- i.cluster.memberSet.(*daemonSet).restartRepeatedly(ctx, armed.memberName, uptime) }()
	return func() error {
		cancel()
		return <-result
	}, nil
}

// restartRepeatedly kills and starts the daemon called name at intervals of uptime until ctx ends, and leaves it running.
func (s *daemonSet) restartRepeatedly(ctx context.Context, name string, uptime time.Duration) error {
	d := s.daemons[slices.IndexFunc(s.daemons, func(d *daemon) bool { return d.Name == name })]
	for {
		if err := d.process.Kill(); err != nil {
			return fmt.Errorf("kill %s: %w", name, err)
		}
		<-d.exited
		if err := s.startDaemon(d); err != nil || !sleepFor(ctx, uptime) {
			return err
		}
	}
}

package main

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	linkDevice = "long-link"
	// The client has no loopback device, so that the addresses of the local cluster lead over the link.
	commonSetup = "echo 1 >/proc/sys/net/ipv4/conf/" + linkDevice + "/route_localnet; ip link set " + linkDevice + " txqueuelen 10000 up; "
	poolSetup   = commonSetup + "ip link set lo up; ip route add 192.0.2.1 dev " + linkDevice
	clientSetup = commonSetup + "ip address add 192.0.2.1 dev " + linkDevice + "; ip route add 127.0.0.0/8 dev " + linkDevice
)

func createLinkEnd(isPool bool) (end *linkEnd, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		// The thread ends with the goroutine, since it stays in the new namespace.
		runtime.LockOSThread()
		end, err = enterNewNamespace(map[bool]string{true: poolSetup, false: clientSetup}[isPool])
	}()
	<-done
	return end, err
}

func enterNewNamespace(setupScript string) (*linkEnd, error) {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return nil, fmt.Errorf("create a network namespace: %w", err)
	}
	namespace, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		return nil, err
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request, _ := unix.NewIfreq(linkDevice) // The name is short enough.
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, fmt.Errorf("create the device %s: %w", linkDevice, err)
	}
	if output, err := exec.Command("sh", "-ec", setupScript).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("configure the device %s: %w: %s", linkDevice, err, output)
	}
	return &linkEnd{namespace, os.NewFile(uintptr(descriptor), linkDevice)}, nil
}

//go:build faketime

package kernel

import (
	"net"
	"os"
	"runtime"
	"syscall"
	"time"
)

// The names that this file uses exist only in the patched standard library.
func init() {
	net.DialSimulated, net.ListenSimulated, syscall.SyncSimulated = DialAddress, ListenAtAddress, func() { time.Sleep(DrawDiskDelay()) }
	os.IsDiskFullSimulated = IsDiskFull
	scheduler.start = runtime.StartSimulation
	scheduler.getTime = runtime.GetSimulatedTime
	scheduler.getDigest = runtime.GetSimulationDigest
	scheduler.getProcessID = runtime.GetSimulatedProcessID
	scheduler.enterProcess = runtime.EnterSimulatedProcess
	scheduler.collectGarbage = runtime.CollectSimulatedGarbage
	scheduler.getParameters = func(id int) *schedulingParameters { return (*schedulingParameters)(runtime.GetSimulatedProcess(id)) }
}

package eventlog

import (
	"math/rand/v2"
	"testing"

	"allstop/internal/base/pb"
	"allstop/test/harness/randommessage"
)

// The frames for backups name other logs, and the acknowledgements other writers, so the real log must stay intact.
func TestGeneratedFramesNeitherCrashANodeNorHarmAnotherLog(t *testing.T) {
	c, random := startCluster(t), rand.New(rand.NewPCG(1, 2))
	w := c.openWriter(testID, []byte("state"))
	<-w.ready
	for range 20_000 {
		frame := randommessage.Generate(random, &pb.EventLogFrame{})
		for _, address := range []*pb.EventLogAddress{frame.GetWrite().GetAddress(), frame.GetSeal().GetAddress(), frame.GetDrop()} {
			if address != nil {
				address.Build, address.BackupIncarnation = testID.Build+1, c.first.Peer.Incarnation
			}
		}
		c.first.service.handleFrame("owner", frame, func(*pb.EventLogFrame) {})
		if address := frame.GetWrite().GetAddress(); address != nil {
			_, _, _ = c.first.service.ReadCopy(getID(address), c.first.Peer) // Any error is a valid answer.
		}
	}
	w.commitEntries([]byte("entry"))
	c.requireRecovery(c.first, []byte("state"), []byte("entry"))
}

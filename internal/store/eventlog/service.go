// Package eventlog replicates append-only logs of opaque entries from a writer to fixed backups.
//
// An entry is committed once a write quorum of the backups holds it and everything before it. Recovery seals
// the log on a read quorum and reads the longest of those copies. With three backups both quorums are two, so
// a log survives the loss of its writer together with any one backup.
// These invariants make it return every committed entry, whatever the timing:
//
//   - A copy is always a prefix of the log. An image replaces entries only once it is complete.
//   - A backup acknowledges only what it holds, and nothing once it is sealed. So the writer of a
//     recovered log never commits an entry that the recovery did not return.
//   - A backup answers only for its own incarnation, and keeps a tombstone of a log that it dropped.
//     So a lost copy is reported as ErrIncomplete, and never mistaken for an empty one.
//
// The protocol is three state machines without I/O: writerMachine, backupMachine and
// recoveryMachine. Service and Writer give them locks, timers and a mesh.Mesh.
package eventlog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/mesh"
)

// maxPendingSealCount bounds the seal requests that wait for an answer. Senders retransmit the excess.
const maxPendingSealCount = 1024

// ErrIncomplete means that a backup has restarted, has dropped the log or cannot read it, so that
// no copy is known to hold every committed entry.
var ErrIncomplete = errors.New("event log is incomplete")

// ID names one generation of the log of a shard.
type ID struct {
	Build             ids.Build
	Shard, Generation uint32
}

// String names the log in messages.
func (id ID) String() string {
	return fmt.Sprintf("generation %d of shard %d of build b-%d", id.Generation, id.Shard, id.Build)
}

func newAddress(id ID, backup *pb.Peer) *pb.EventLogAddress {
	return &pb.EventLogAddress{Build: id.Build, Shard: id.Shard, Generation: id.Generation, BackupIncarnation: backup.Incarnation}
}

func getID(address *pb.EventLogAddress) ID {
	return ID{Build: address.GetBuild(), Shard: address.GetShard(), Generation: address.GetGeneration()}
}

// Service hosts the writers, backups and recoveries of one incarnation of a node.
type Service struct {
	self      *pb.Peer
	mesh      *mesh.Mesh
	startTime time.Time
	ctx       context.Context
	cancel    context.CancelFunc
	workers   sync.WaitGroup
	// recoveryStallTimeout bounds a recovery's wait for its next content. A slow link may take any time for all of it.
	recoveryStallTimeout time.Duration

	groups     *groupCommitter
	writers    sync.Map // From writer id to *Writer.
	recoveries sync.Map // From recovery id to chan sealResponse.
	// sealAnswers runs, in order, the disk reads that would otherwise block a link's reader.
	sealAnswers chan func()

	backupMutex sync.Mutex
	backups     *backupMachine
}

type sealResponse struct {
	from     ids.Node
	response *pb.EventLogSealResponse
}

// NewService registers a service with nodeMesh, whose server must not be serving yet. Backups spill to
// a subdirectory of directory, from which it removes the files of earlier incarnations.
func NewService(directory string, self *pb.Peer, nodeMesh *mesh.Mesh) (*Service, error) {
	directory = filepath.Join(directory, "spill")
	if err := errors.Join(os.RemoveAll(directory), os.MkdirAll(directory, 0o700)); err != nil {
		return nil, fmt.Errorf("prepare event log directory: %w", err)
	}
	s := &Service{
		self:                 self,
		mesh:                 nodeMesh,
		startTime:            time.Now(),
		recoveryStallTimeout: time.Minute,
		sealAnswers:          make(chan func(), maxPendingSealCount),
		backups:              newBackupMachine(self.Incarnation, newBlockStore(directory)),
	}
	s.groups = newGroupCommitter(getGroupInterval(), s.flushGroup)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.workers.Go(func() { s.backups.store.runSpiller(s.ctx) })
	s.workers.Go(s.runSealAnswers)
	for _, protocol := range []mesh.Protocol{mesh.ProtocolEventLog, mesh.ProtocolLogRecovery} {
		nodeMesh.HandleFrames(protocol, func(from mesh.Sender, encoded []byte) {
			decoder := frameDecoders.Get().(*frameDecoder)
			defer frameDecoders.Put(decoder)
			frame, err := decoder.decodeFrame(encoded)
			if err != nil {
				slog.Warn("dropping event log frame", "peer", from.Name, "error", err)
				return
			}
			s.handleFrame(from.Name, frame, func(reply *pb.EventLogFrame) { from.SendReply(protocol, reply) })
		})
	}
	return s, nil
}

func (s *Service) getTime() time.Duration {
	return time.Since(s.startTime)
}

// sendFrame handles a frame for this node synchronously. Only recoveries and drops send such frames,
// and they hold no lock.
func (s *Service) sendFrame(to *pb.Peer, frame *pb.EventLogFrame) {
	switch {
	case to.Name == s.self.Name:
		s.handleFrame(to.Name, frame, func(reply *pb.EventLogFrame) { s.sendFrame(to, reply) })
	case frame.GetSeal() != nil:
		s.mesh.SendMessage(to.Name, mesh.ProtocolLogRecovery, frame)
	default:
		s.mesh.SendMessage(to.Name, mesh.ProtocolEventLog, frame)
	}
}

func (s *Service) handleFrame(from ids.Node, frame *pb.EventLogFrame, sendReply func(*pb.EventLogFrame)) {
	if s.ctx.Err() != nil {
		return
	}
	switch kind := frame.Kind.(type) {
	case *pb.EventLogFrame_Write:
		s.handleWrite(kind.Write, sendReply)
	case *pb.EventLogFrame_Acknowledgement:
		if w, found := s.writers.Load(kind.Acknowledgement.WriterId); found {
			w.(*Writer).handleAcknowledgement(from, kind.Acknowledgement)
		}
	case *pb.EventLogFrame_FencedWriterId:
		if w, found := s.writers.Load(kind.FencedWriterId); found && w.(*Writer).onFence != nil {
			w.(*Writer).onFence()
		}
	case *pb.EventLogFrame_Seal:
		s.handleSeal(kind.Seal, sendReply)
	case *pb.EventLogFrame_SealResponse:
		if responses, found := s.recoveries.Load(kind.SealResponse.RecoveryId); found {
			select {
			case responses.(chan sealResponse) <- sealResponse{from: from, response: kind.SealResponse}:
			default:
			}
		}
	case *pb.EventLogFrame_Drop:
		s.backupMutex.Lock()
		defer s.backupMutex.Unlock()
		s.backups.dropCopy(kind.Drop)
	}
}

func (s *Service) handleWrite(write *pb.EventLogWrite, sendReply func(*pb.EventLogFrame)) {
	s.backupMutex.Lock()
	acknowledgement := s.backups.handleWrite(write)
	c, isFenced := s.backups.findCopy(write.Address)
	if acknowledgement != nil {
		c.replyToWriter = sendReply
	}
	s.backupMutex.Unlock()
	if acknowledgement != nil {
		sendReply(&pb.EventLogFrame{Kind: &pb.EventLogFrame_Acknowledgement{Acknowledgement: acknowledgement}})
	} else if isFenced {
		sendReply(newFenceFrame(write.WriterId))
	}
}

func newFenceFrame(writerID uint64) *pb.EventLogFrame {
	return &pb.EventLogFrame{Kind: &pb.EventLogFrame_FencedWriterId{FencedWriterId: writerID}}
}

func (s *Service) handleSeal(seal *pb.EventLogSeal, sendReply func(*pb.EventLogFrame)) {
	s.backupMutex.Lock()
	c, wasFenced := s.backups.findCopy(seal.Address)
	computeResponse := s.backups.sealCopy(seal)
	_, isFenced := s.backups.findCopy(seal.Address)
	s.backupMutex.Unlock()
	// An idle writer would not hear of the seal. The fields of a sealed copy need no lock.
	if c != nil && !wasFenced && isFenced && c.replyToWriter != nil {
		c.replyToWriter(newFenceFrame(c.writerID))
	}
	answer := func() {
		sendReply(&pb.EventLogFrame{Kind: &pb.EventLogFrame_SealResponse{SealResponse: computeResponse()}})
	}
	select {
	case s.sealAnswers <- answer:
	default:
	}
}

func (s *Service) runSealAnswers() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case answer := <-s.sealAnswers:
			answer()
		}
	}
}

// RecoverLog seals the log on a read quorum of backups, of which one may be this node, and returns the longest of their
// copies: its image, or nil, and the entries after it. It retries until ctx ends, or it has received no content for recoveryStallTimeout.
//
// A backup that never saw the log seals it as empty. For a log with a WriterConfig.Image, the
// result is therefore meaningful only after OnReady or OnCommit. Two calls for one log can
// differ in the entries that were never committed. isCopy is the log's WriterConfig.IsCopy.
func (s *Service) RecoverLog(ctx context.Context, id ID, backups []*pb.Peer, isCopy bool) (image []byte, entries [][]byte, err error) {
	machine := newRecoveryMachine(id, rand.Uint64(), backups, isCopy, s.sendFrame)
	responses := make(chan sealResponse, 4*windowFrameCount)
	s.recoveries.Store(machine.recoveryID, responses)
	defer s.recoveries.Delete(machine.recoveryID)
	for progressTime, receivedSize := s.getTime(), 0; !machine.isDone(); {
		now := s.getTime()
		if machine.receivedSize > receivedSize {
			progressTime, receivedSize = now, machine.receivedSize
		} else if now-progressTime > s.recoveryStallTimeout {
			return nil, nil, fmt.Errorf("recover %s: its backups have sent nothing for %v: %w", id, s.recoveryStallTimeout, context.DeadlineExceeded)
		}
		deadline := machine.advanceTime(now)
		if machine.isDone() {
			break
		}
		select {
		case <-time.After(deadline - now):
		case received := <-responses:
			machine.handleResponse(s.getTime(), &pb.Peer{Name: received.from}, received.response)
		case <-ctx.Done():
			return nil, nil, fmt.Errorf("recover %s: %w", id, ctx.Err())
		case <-s.ctx.Done():
			return nil, nil, fmt.Errorf("recover %s: service is closed: %w", id, s.ctx.Err())
		}
	}
	return machine.getResult()
}

// DropLog asks backups to discard a log that a later generation has replaced. It does not wait: a
// backup that misses the request keeps its copy until RetainBuilds drops the build.
func (s *Service) DropLog(id ID, backups []*pb.Peer) {
	for _, backup := range backups {
		s.sendFrame(backup, &pb.EventLogFrame{Kind: &pb.EventLogFrame_Drop{Drop: newAddress(id, backup)}})
	}
}

// RetainBuilds discards this node's copies of the builds for which hasEnded, called with no lock
// held, returns true. The node calls it periodically.
func (s *Service) RetainBuilds(hasEnded func(build ids.Build) bool) {
	s.backupMutex.Lock()
	builds := s.backups.listBuilds()
	s.backupMutex.Unlock()
	for _, build := range builds {
		if hasEnded(build) {
			s.backupMutex.Lock()
			s.backups.dropBuild(build)
			s.backupMutex.Unlock()
		}
	}
}

// Close closes all writers, ends all recoveries and removes the spilled files.
func (s *Service) Close() {
	s.cancel()
	for _, w := range s.writers.Range {
		w.(*Writer).Close()
	}
	s.workers.Wait()
	os.RemoveAll(s.backups.store.directory)
}

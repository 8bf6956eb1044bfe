package eventlog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/pb"
	"allstop/internal/net/transport"
)

var (
	firstSeed     = flag.Uint64("seed", 0, "first seed of the simulation")
	scheduleCount = flag.Uint64("schedules", 6000, "number of simulated schedules")
)

var testID = ID{Build: 12, Shard: 3, Generation: 2}

// randomContent is the source of all entries and images.
var randomContent = func() []byte {
	content := make([]byte, 8*chunkSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It never fails.
	return content
}()

// The nodes of a simulation.
const (
	writerNode = iota
	firstBackupNode
	_
	lastBackupNode
	firstRecoveryNode
	secondRecoveryNode
	nodeCount
)

type event struct {
	time time.Duration
	run  func()
}

type simulatedNode struct {
	peer      *pb.Peer
	isDown    bool
	timerTime time.Duration
	backup    *backupMachine
	recovery  *recoveryMachine
}

// simulation runs one writer, its backups and two recoveries of its log on a faulty network.
type simulation struct {
	random *rand.Rand
	now    time.Duration
	events []event // Latest first.
	nodes  [nodeCount]*simulatedNode

	lossRate, duplicationRate float64
	maxDelay                  time.Duration
	isCut                     [nodeCount][nodeCount]bool

	backups       []*pb.Peer
	writer        *writerMachine
	hasFirstImage bool
	// lostCopies has the nodes that have restarted or dropped the log.
	lostCopies map[int]bool
	largeRate  float64
	entries    [][]byte
	images     [][]byte // Each starts with the number of entries that it replaces.
}

func newSimulation(seed uint64) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 0)), lostCopies: map[int]bool{}}
	s.lossRate = []float64{0, 0.05, 0.4}[s.random.IntN(3)]
	s.duplicationRate = []float64{0, 0.3}[s.random.IntN(2)]
	s.maxDelay = []time.Duration{time.Millisecond, 20 * time.Millisecond, 400 * time.Millisecond}[s.random.IntN(3)]
	s.largeRate = []float64{0, 0, 0, 0, 0, 0.1}[s.random.IntN(6)]
	for index := range s.nodes {
		s.restartNode(index)
	}
	for index := range []int{1, 2, 2, 2, 2, 3, 3, 3, 3, 3}[s.random.IntN(10)] {
		s.backups = append(s.backups, s.nodes[firstBackupNode+index].peer)
	}
	var image []byte
	if s.hasFirstImage = s.random.IntN(2) == 0; s.hasFirstImage {
		image = s.createImage()
	}
	s.writer = newWriterMachine(testID, 1, s.backups, false, image, s.newSender(writerNode))
	s.advanceNode(writerNode)
	return s
}

func (s *simulation) restartNode(index int) {
	peer := &pb.Peer{Name: ids.Node(rune('0' + index)), Incarnation: s.random.Uint64()}
	s.nodes[index] = &simulatedNode{peer: peer, timerTime: never, backup: newBackupMachine(peer.Incarnation, newBlockStore(""))}
}

func (s *simulation) scheduleEvent(at time.Duration, run func()) {
	index, _ := slices.BinarySearchFunc(s.events, at, func(e event, at time.Duration) int { return cmp.Compare(at, e.time) })
	s.events = slices.Insert(s.events, index, event{time: at, run: run})
}

func (s *simulation) runFor(duration time.Duration) {
	end := s.now + duration
	for len(s.events) > 0 && s.events[len(s.events)-1].time <= end {
		next := s.events[len(s.events)-1]
		s.now, s.events = next.time, s.events[:len(s.events)-1]
		next.run()
	}
	s.now = end
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func (s *simulation) drawContent() []byte {
	size := s.random.IntN(200)
	if s.random.Float64() < s.largeRate {
		size = s.random.IntN(5 * chunkSize / 2)
	}
	return randomContent[s.random.IntN(chunkSize):][:size]
}

func (s *simulation) appendEntry() {
	entry := s.drawContent()
	s.entries = append(s.entries, entry)
	s.writer.appendEntry(s.now, transport.RawMessage(entry))
}

func (s *simulation) createImage() []byte {
	image := append(binary.BigEndian.AppendUint64(nil, uint64(len(s.entries))), s.drawContent()...)
	s.images = append(s.images, image)
	return image
}

func (s *simulation) newSender(from int) sendFunc {
	return func(to *pb.Peer, frame *pb.EventLogFrame) {
		index, sender := int(to.Name[0]-'0'), s.nodes[from].peer
		if s.isCut[from][index] || s.random.Float64() < s.lossRate {
			return
		}
		frame = proto.CloneOf(frame)
		for isSent := true; isSent; isSent = s.random.Float64() < s.duplicationRate {
			s.scheduleEvent(s.now+s.drawDuration(s.maxDelay), func() { s.deliverFrame(sender, index, frame) })
		}
	}
}

func (s *simulation) deliverFrame(from *pb.Peer, index int, frame *pb.EventLogFrame) {
	node, reply := s.nodes[index], s.newSender(index)
	if node.isDown {
		return
	}
	switch kind := frame.Kind.(type) {
	case *pb.EventLogFrame_Write:
		if acknowledgement := node.backup.handleWrite(kind.Write); acknowledgement != nil {
			reply(from, &pb.EventLogFrame{Kind: &pb.EventLogFrame_Acknowledgement{Acknowledgement: acknowledgement}})
		}
	case *pb.EventLogFrame_Seal:
		reply(from, &pb.EventLogFrame{Kind: &pb.EventLogFrame_SealResponse{SealResponse: node.backup.sealCopy(kind.Seal)()}})
	case *pb.EventLogFrame_Acknowledgement:
		s.writer.handleAcknowledgement(s.now, from.Name, kind.Acknowledgement)
		s.advanceNode(index)
	case *pb.EventLogFrame_SealResponse:
		node.recovery.handleResponse(s.now, from, kind.SealResponse)
		s.advanceNode(index)
	}
}

func (s *simulation) advanceNode(index int) {
	node := s.nodes[index]
	if node.isDown {
		return
	}
	var deadline time.Duration
	if index == writerNode {
		deadline = s.writer.advanceTime(s.now)
	} else {
		deadline = node.recovery.advanceTime(s.now)
	}
	if deadline <= s.now {
		panic(fmt.Sprintf("node %d returned the deadline %v at %v", index, deadline, s.now))
	}
	if deadline < node.timerTime {
		node.timerTime = deadline
		s.scheduleEvent(deadline, func() {
			if node.timerTime == deadline {
				node.timerTime = never
				s.advanceNode(index)
			}
		})
	}
}

func (s *simulation) startRecovery(index int) {
	if node := s.nodes[index]; node.recovery == nil {
		node.recovery = newRecoveryMachine(testID, uint64(index), s.backups, false, s.newSender(index))
		s.advanceNode(index)
	}
}

func (s *simulation) runRandomAction() {
	backupNode := firstBackupNode + s.random.IntN(len(s.backups))
	switch draw := s.random.IntN(1000); {
	case draw < 550:
		s.appendEntry()
	case draw < 830:
		s.writer.flushEntries()
	case draw < 890:
		s.writer.compactLog(s.createImage())
	case draw < 950:
		isCut := &s.isCut[writerNode][backupNode]
		if s.random.IntN(2) == 0 {
			isCut = &s.isCut[backupNode][writerNode]
		}
		*isCut = !*isCut
	case draw < 975:
		store := s.nodes[backupNode].backup.store
		store.fullSize = defaultFullSize - store.fullSize // Alternates between full and not full.
	case draw < 988:
		s.startRecovery(firstRecoveryNode + s.random.IntN(2)) // The writer keeps running.
	case draw < 996:
		s.nodes[writerNode].isDown = true
	case draw < 998:
		s.lostCopies[backupNode] = true
		s.restartNode(backupNode)
	default:
		s.lostCopies[backupNode] = true
		s.nodes[backupNode].backup.dropCopy(newAddress(testID, s.nodes[backupNode].peer))
	}
	s.advanceNode(writerNode)
}

func (s *simulation) healFaults() {
	s.lossRate, s.maxDelay, s.isCut = 0, time.Millisecond, [nodeCount][nodeCount]bool{}
	for _, node := range s.nodes {
		node.backup.store.fullSize = defaultFullSize
	}
}

// runSchedule returns the first violation of safety or liveness.
func (s *simulation) runSchedule() (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	for range 1 + s.random.IntN(80) {
		s.runRandomAction()
		s.runFor(s.drawDuration([]time.Duration{time.Microsecond, 5 * time.Millisecond, 100 * time.Millisecond}[s.random.IntN(3)]))
	}
	isWriterLive := !s.nodes[writerNode].isDown && len(s.lostCopies) == 0 && s.nodes[firstRecoveryNode].recovery == nil && s.nodes[secondRecoveryNode].recovery == nil
	if isWriterLive && s.random.IntN(3) == 0 {
		if err := s.checkWriterLiveness(); err != nil {
			return err
		}
	}
	s.startRecovery(firstRecoveryNode)
	s.startRecovery(secondRecoveryNode)
	if len(s.backups) == 3 && len(s.lostCopies) == 0 && s.random.IntN(2) == 0 {
		// A backup dies before, during or after its seal and the reading of its copy.
		node := s.nodes[firstBackupNode+s.random.IntN(3)]
		s.scheduleEvent(s.now+s.drawDuration(4*s.maxDelay), func() { node.isDown = true })
	}
	s.runFor(500 * time.Millisecond)
	s.healFaults()
	s.runFor(2 * time.Second)

	// The commit index is read last, so this also checks that a fenced writer commits nothing.
	first, firstErr := s.checkRecovery(s.nodes[firstRecoveryNode].recovery)
	second, secondErr := s.checkRecovery(s.nodes[secondRecoveryNode].recovery)
	// Two read quorums of three backups can differ in an uncommitted suffix.
	if len(s.backups) < 3 && first >= 0 && second >= 0 && first != second {
		return fmt.Errorf("two recoveries returned %d and %d entries", first, second)
	}
	return errors.Join(firstErr, secondErr)
}

// checkWriterLiveness heals the network, and then requires a commit without each one of several backups.
func (s *simulation) checkWriterLiveness() error {
	s.healFaults()
	s.runFor(3 * time.Second)
	if s.writer.commitIndex != uint64(len(s.entries)) || !s.writer.isReady() || s.writer.advanceTime(s.now) != never {
		return fmt.Errorf("writer is not idle on a healthy network: it has committed %d of %d entries", s.writer.commitIndex, len(s.entries))
	}
	for index := range s.backups {
		for node := firstBackupNode; node <= lastBackupNode; node++ {
			s.isCut[writerNode][node] = len(s.backups) > 1 && node == firstBackupNode+index
		}
		s.appendEntry()
		s.advanceNode(writerNode)
		s.runFor(2 * time.Second)
		if s.writer.commitIndex != uint64(len(s.entries)) {
			return fmt.Errorf("without backup %d, entry %d is not committed", index, len(s.entries))
		}
	}
	return nil
}

// checkRecovery returns the index of the last recovered entry, or -1 if recovery failed.
func (s *simulation) checkRecovery(recovery *recoveryMachine) (int, error) {
	if !recovery.isDone() {
		return -1, errors.New("recovery has not ended on a healthy network")
	}
	image, entries, err := recovery.getResult()
	if err != nil {
		if len(s.backups)-len(s.lostCopies) < min(len(s.backups), 2) && errors.Is(err, ErrIncomplete) {
			err = nil
		}
		return -1, err
	}
	baseIndex := 0
	if image != nil {
		if !slices.ContainsFunc(s.images, func(other []byte) bool { return bytes.Equal(other, image) }) {
			return -1, errors.New("recovered image was never written")
		}
		baseIndex = int(binary.BigEndian.Uint64(image))
	} else if s.hasFirstImage && (s.writer.isReady() || len(entries) > 0) {
		return -1, errors.New("recovery lost the first image")
	}
	lastIndex := baseIndex + len(entries)
	if lastIndex > len(s.entries) || !slices.EqualFunc(entries, s.entries[baseIndex:lastIndex], bytes.Equal) {
		return -1, fmt.Errorf("recovered entries %d to %d differ from those appended", baseIndex+1, lastIndex)
	}
	if uint64(lastIndex) < s.writer.commitIndex {
		return -1, fmt.Errorf("recovery ends at entry %d, but entry %d is committed", lastIndex, s.writer.commitIndex)
	}
	return lastIndex, nil
}

func TestSimulatedRecoveryReturnsEveryCommittedEntry(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount; seed++ {
		if err := newSimulation(seed).runSchedule(); err != nil {
			t.Fatalf("-seed=%d -schedules=1: %v", seed, err)
		}
	}
}

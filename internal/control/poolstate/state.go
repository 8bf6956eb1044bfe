// Package poolstate is the state machine that the controllers replicate: nodes, builds, revocations
// and audit records.
//
// It has no I/O and no clock: a command carries its time. Every message that a method returns is
// immutable, because a change replaces the message. A refused command changes nothing.
package poolstate

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/ids"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/base/wakeup"
)

// Earlier formats lack only fields, so they need no conversion.
const snapshotFormatVersion = 3

// The classes of refusals in Result.Err.
var (
	ErrNotFound = errors.New("not found")
	// ErrStaleTerm means that the build has ended or has another coordinator term.
	ErrStaleTerm = errors.New("stale coordinator term")
	ErrConflict  = errors.New("not possible now")
	ErrLimit     = errors.New("limit exceeded")
)

// Result is the outcome of a command.
type Result struct {
	// Err is set if the command was refused.
	Err error
	// Record is the new record, for a command on a submitted build.
	Record *pb.BuildRecord
	// Build is the id, for a reservation.
	Build ids.Build
}

// State is safe for concurrent use.
type State struct {
	changed wakeup.Signal

	mu sync.RWMutex
	// viewIndex is the index of the last command that changed the result of GetView.
	viewIndex uint64
	// commandIndex is the index of the last command that was not refused.
	commandIndex     uint64
	markers          []*pb.HistoryMarker
	lastBuild        ids.Build
	maxRunningBuilds uint32
	nodes            map[ids.Node]*pb.NodeRecord
	// reservations has an entry for every build that has not expired, submitted or not.
	reservations map[ids.Build]*pb.BuildReservation
	// uploads indexes reservations, and unended is the subset of builds without an end.
	uploads         map[uploadKey]ids.Build
	builds, unended map[ids.Build]*pb.BuildRecord
	revocations     []*pb.Revocation
	auditRecords    []*pb.AuditRecord
	knownNames      []string
	admission       admissionOrder
	// quotas has the default quota under "".
	quotas map[string]*pb.Quota
	// requests has the last of the requestCount stamped requests.
	requests     []*pb.StampedRequest
	requestCount uint64
	// isHistoryUnconfirmed and hasLostNodeHistory are as in pb.PoolSnapshot.
	isHistoryUnconfirmed, hasLostNodeHistory bool
	// restoredIndexes is as in pb.PoolSnapshot.
	restoredIndexes []uint64
}

type uploadKey struct {
	owner, uploadID string
}

// New returns the state of a new pool.
func New() *State {
	s := &State{changed: wakeup.NewSignal()}
	s.loadSnapshot(&pb.PoolSnapshot{})
	return s
}

// GetChanges returns a channel, for one receiver, that holds a value after any change.
func (s *State) GetChanges() <-chan struct{} {
	return s.changed
}

// ApplyCommands runs encoded pb.PoolCommands in one step, so that index identifies one view, and returns a Result
// for each. It fails only for a command that this version of the program does not know.
func (s *State) ApplyCommands(index uint64, encoded [][]byte) (results []any, err error) {
	commands := make([]pb.PoolCommand, len(encoded))
	for position, data := range encoded {
		if err := proto.Unmarshal(data, &commands[position]); err != nil {
			return nil, fmt.Errorf("decode pool command: %w", err)
		}
	}
	defer s.changed.NotifyReceiver()
	s.mu.Lock()
	defer s.mu.Unlock()
	results = make([]any, len(commands))
	for position := range commands {
		if results[position], err = s.applyCommand(index, &commands[position]); err != nil {
			return nil, err
		}
	}
	return results, nil
}

func (s *State) applyCommand(index uint64, command *pb.PoolCommand) (Result, error) {
	result := Result{Err: s.checkRequest(command.Request)}
	if result.Err != nil {
		return result, nil
	}
	changesView := true
	switch kind := command.Kind.(type) {
	case *pb.PoolCommand_AddMarker:
		s.addMarker(command)
	case *pb.PoolCommand_ConfirmHistory:
		s.replayConfirmation(kind.ConfirmHistory, command.TimeUnixMs)
		s.confirmHistory()
	case *pb.PoolCommand_RegisterNode:
		if command.ChecksRouterZone {
			result.Err = s.checkRouterZone(kind.RegisterNode)
		}
		if result.Err == nil {
			s.registerNode(kind.RegisterNode, command.TimeUnixMs)
		}
	case *pb.PoolCommand_DrainNode:
		result.Err = s.drainNode(kind.DrainNode)
	case *pb.PoolCommand_DepartNode:
		result.Err = s.departNode(kind.DepartNode)
	case *pb.PoolCommand_RemoveNode:
		result.Err = s.removeNode(kind.RemoveNode.Node, command.IsNodeDead)
	case *pb.PoolCommand_Revoke:
		if !slices.ContainsFunc(s.revocations, kind.Revoke.EqualVT) {
			s.revocations = append(slices.Clip(s.revocations), kind.Revoke)
		}
	case *pb.PoolCommand_ReserveBuild:
		result.Build, result.Err = s.reserveBuild(uploadKey{kind.ReserveBuild.Owner, kind.ReserveBuild.UploadId}, command.TimeUnixMs)
	case *pb.PoolCommand_SubmitBuild:
		result.Record, result.Err = s.submitBuild(kind.SubmitBuild, command.TimeUnixMs)
	case *pb.PoolCommand_CancelQueuedBuild:
		result.Record, result.Err = s.cancelQueuedBuild(kind.CancelQueuedBuild, command.TimeUnixMs)
	case *pb.PoolCommand_ExpireBuilds:
		s.expireBuilds(kind.ExpireBuilds)
	case *pb.PoolCommand_UpdateBuild:
		result.Record, result.Err = s.updateBuild(kind.UpdateBuild, command.TimeUnixMs)
		changesView = kind.UpdateBuild.End != nil
	case *pb.PoolCommand_AssignCoordinator:
		result.Record, result.Err = s.assignCoordinator(kind.AssignCoordinator)
		changesView = false
	case *pb.PoolCommand_SetMaxRunningBuilds:
		s.maxRunningBuilds = kind.SetMaxRunningBuilds
		s.admitBuilds()
		changesView = false
	case *pb.PoolCommand_SetQuota:
		s.setQuota(kind.SetQuota)
		changesView = false
	case *pb.PoolCommand_ShareBuild:
		result.Record, result.Err = s.shareBuild(kind.ShareBuild)
		changesView = false
	case *pb.PoolCommand_AddKnownNames:
		s.knownNames = mergeNames(s.knownNames, kind.AddKnownNames.Names)
		changesView = false
	case *pb.PoolCommand_Audit:
		s.addAuditRecords(kind.Audit.Records...)
		changesView = false
	case *pb.PoolCommand_WithdrawAuditRecord:
		s.withdrawAuditRecord(kind.WithdrawAuditRecord)
		changesView = false
	default:
		return Result{}, errors.New("unknown pool command; a newer version of allstop has written it")
	}
	if result.Err == nil {
		s.commandIndex = index
		s.recordRequest(command.Request)
	}
	if changesView && result.Err == nil {
		s.viewIndex = index
	}
	if record := command.AuditRecord; record != nil && result.Err == nil {
		record.Build = result.Record.GetId()
		s.addAuditRecords(record)
	}
	return result, nil
}

func (s *State) addAuditRecords(records ...*pb.AuditRecord) {
	s.auditRecords = append(s.auditRecords, records...)
	s.auditRecords = s.auditRecords[max(0, len(s.auditRecords)-limits.AuditRecordCount):]
}

func (s *State) withdrawAuditRecord(withdrawn *pb.AuditRecord) {
	for index, record := range slices.Backward(s.auditRecords) {
		if proto.Equal(record, withdrawn) {
			s.auditRecords = slices.Delete(s.auditRecords, index, index+1)
			return
		}
	}
}

// GetMaxRunningBuilds returns the number of running builds past which new ones queue.
func (s *State) GetMaxRunningBuilds() uint32 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.maxRunningBuilds
}

// GetViewIndex returns the index that GetView would have.
func (s *State) GetViewIndex() uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.viewIndex
}

// GetView returns a new full view, without health or controller addresses.
func (s *State) GetView() *pb.PoolView {
	s.mu.RLock()
	defer s.mu.RUnlock()
	view := &pb.PoolView{Index: s.viewIndex, LastBuild: s.lastBuild, Revocations: s.revocations, Markers: s.markers}
	for _, record := range listValues(s.nodes) {
		view.Nodes = append(view.Nodes, &pb.NodeStatus{Record: describeNode(record)})
	}
	for _, build := range slices.Sorted(maps.Keys(s.reservations)) {
		if s.builds[build].GetEnd() == nil {
			view.UnendedBuilds = append(view.UnendedBuilds, build)
		} else {
			view.RetainedBuilds = append(view.RetainedBuilds, build)
		}
	}
	return view
}

// ListRevocations returns the revocations, oldest first.
func (s *State) ListRevocations() []*pb.Revocation {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.revocations
}

// ListAuditRecords returns the retained records of build, or all of them if build is 0, oldest first.
func (s *State) ListAuditRecords(build ids.Build) []*pb.AuditRecord {
	s.mu.RLock()
	records := slices.Clone(s.auditRecords)
	s.mu.RUnlock()
	records = slices.DeleteFunc(records, func(record *pb.AuditRecord) bool { return build != 0 && record.Build != build })
	slices.SortStableFunc(records, func(first, second *pb.AuditRecord) int { return cmp.Compare(first.TimeUnixMs, second.TimeUnixMs) })
	return records
}

// EncodeSnapshot encodes the whole state.
func (s *State) EncodeSnapshot() ([]byte, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return proto.Marshal(&pb.PoolSnapshot{
		FormatVersion:    snapshotFormatVersion,
		ViewIndex:        s.viewIndex,
		LastBuild:        s.lastBuild,
		MaxRunningBuilds: s.maxRunningBuilds,
		Nodes:            listValues(s.nodes),
		Reservations:     listValues(s.reservations),
		Builds:           listValues(s.builds),
		Revocations:      s.revocations,
		AuditRecords:     s.auditRecords,
		KnownNames:       s.knownNames,
		Markers:          s.markers,
		CommandIndex:     s.commandIndex,
		Requests:         s.requests,
		RequestCount:     s.requestCount,
		Admission:        &pb.AdmissionState{IsFair: s.admission.isFair, Users: s.admission.users, OvertakingCount: s.admission.overtakingCount},
		Quotas:           listValues(s.quotas),

		IsHistoryUnconfirmed: s.isHistoryUnconfirmed,
		HasLostNodeHistory:   s.hasLostNodeHistory,
		RestoredIndexes:      s.restoredIndexes,
	})
}

// RestoreSnapshot replaces the state with the result of EncodeSnapshot.
func (s *State) RestoreSnapshot(data []byte) error {
	snapshot := &pb.PoolSnapshot{}
	if err := proto.Unmarshal(data, snapshot); err != nil {
		return fmt.Errorf("decode pool snapshot: %w", err)
	}
	if !slices.Contains([]uint32{1, 2, snapshotFormatVersion}, snapshot.FormatVersion) {
		return fmt.Errorf("pool snapshot has format version %d, but this program reads version %d", snapshot.FormatVersion, snapshotFormatVersion)
	}
	s.loadSnapshot(snapshot)
	s.changed.NotifyReceiver()
	return nil
}

func (s *State) loadSnapshot(snapshot *pb.PoolSnapshot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.viewIndex, s.lastBuild, s.maxRunningBuilds = snapshot.ViewIndex, snapshot.LastBuild, snapshot.MaxRunningBuilds
	s.revocations, s.auditRecords, s.knownNames = snapshot.Revocations, snapshot.AuditRecords, snapshot.KnownNames
	s.markers, s.commandIndex, s.isHistoryUnconfirmed = snapshot.Markers, snapshot.CommandIndex, snapshot.IsHistoryUnconfirmed
	s.hasLostNodeHistory, s.restoredIndexes = snapshot.HasLostNodeHistory, snapshot.RestoredIndexes
	s.requests, s.requestCount = snapshot.Requests, snapshot.RequestCount
	s.admission = admissionOrder{snapshot.Admission.GetIsFair(), snapshot.Admission.GetUsers(), snapshot.Admission.GetOvertakingCount()}
	s.quotas = map[string]*pb.Quota{}
	for _, quota := range snapshot.Quotas {
		s.quotas[quota.User] = quota
	}
	s.nodes = map[ids.Node]*pb.NodeRecord{}
	for _, record := range snapshot.Nodes {
		s.nodes[record.Peer.Name] = record
	}
	s.reservations, s.uploads = map[ids.Build]*pb.BuildReservation{}, map[uploadKey]ids.Build{}
	for _, reservation := range snapshot.Reservations {
		s.storeReservation(reservation)
	}
	s.builds, s.unended = map[ids.Build]*pb.BuildRecord{}, map[ids.Build]*pb.BuildRecord{}
	for _, record := range snapshot.Builds {
		s.storeBuild(record)
	}
}

// listValues returns the values of a map in the order of its keys.
func listValues[Key cmp.Ordered, Value any](values map[Key]Value) []Value {
	list := make([]Value, 0, len(values))
	for _, key := range slices.Sorted(maps.Keys(values)) {
		list = append(list, values[key])
	}
	return list
}

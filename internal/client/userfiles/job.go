package userfiles

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
	"time"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/exec/userfilecache"
)

// maxHintedNameCount bounds the filter in the hints of a job, which go into event logs.
const maxHintedNameCount = 256

// JobConfig describes a command. Its paths may also be relative to Directory.
type JobConfig struct {
	Directory string
	// Env holds the NAME=value entries that the command gets.
	Env []string
	// Programs are the names or paths of the programs that the command line runs, and Arguments all its other words.
	// The server reveals the installations of the former, and the paths that the latter and Env name.
	Programs, Arguments []string
	// Inputs are the declared inputs and the response file. Discovered inputs need not be listed.
	Inputs []string
	// Outputs are shown to the command as they are on the disk. ReplacedOutputs are those that it is known to write
	// without reading them, as a compiler or linker does. They and Depfile appear absent, which saves their upload.
	Outputs, ReplacedOutputs []string
	// Depfile, unless empty, is an output that comes back inside the report. The cache may rewrite the paths in it.
	Depfile string
	// UsesFileTimes is set if the result depends on the modification times of inputs, as with Clang's precompiled headers
	// and modules. A node notices uses of the clock and of __TIMESTAMP__ itself.
	UsesFileTimes bool
	// IsRelocatable is set if all programs are known compilers, linkers, archivers and wrappers. A result that does not
	// depend on Config.Roots can then be used for other roots.
	IsRelocatable bool
	// PreprocessorArgv is, for a relocatable compilation, the same command with the further flags -E -P -w. A node runs it
	// if an input mentions __FILE__, in order to learn whether that was expanded.
	PreprocessorArgv []string
	// IsTest is set for a command that is never cached. It sees PATH unchanged, and also reports what it has written if it fails.
	IsTest bool
	// IsAction is set for an action of the Remote Execution API. Its stdout and stderr stay apart, and it reports what it has written if it fails.
	IsAction bool
	// HasClientDescriptors is set if the command would inherit descriptors on the client. It fails on a node if it opens one by a path.
	HasClientDescriptors bool
	// TestOptions is set with IsTest.
	TestOptions *pb.TestOptions
	// ActionOptions, which needs IsAction, is nil for a compilation of Make.
	ActionOptions *pb.ActionOptions
	// TemporaryDirectories have no links. The command may create paths in them, although it may not read those that exist.
	TemporaryDirectories []string
	// HiddenPaths appear absent, and the command may create them. They have no links among their ancestors. The caller must install no change.
	HiddenPaths []string
	// IsLookupOnly is set for a command that runs on the client unless the cache has its result.
	IsLookupOnly bool
	// HasClientSlot is set if the client has reserved a core for the command. The node then ends one that recording slows severalfold.
	HasClientSlot bool
}

// Job is one command, over all its runs. It is not safe for concurrent use.
type Job struct {
	server *Server
	config JobConfig
	// corrections are the facts that earlier runs have got wrong.
	corrections []factRecord
	// replacedOutputs are the nodes that the last hints have shown as absent.
	replacedOutputs map[*pathNode]bool
	// startTime precedes all observations that count for the last run. So do startNs, by the system's clock, and
	// outputTimeNs, which is also before any later time stamp of a file.
	startTime             monotonicTime
	startNs, outputTimeNs int64
}

// BeginJob must follow the end or acceptance of all that the command depends on, and the creation of its output
// directories and its response file.
func (s *Server) BeginJob(config JobConfig) *Job {
	s.policy.revealNamedPaths(config)
	return &Job{server: s, config: config}
}

func (j *Job) getAbsolutePath(name string) string {
	if path.IsAbs(name) {
		return name
	}
	return j.config.Directory + "/" + name
}

// recordInputTime keeps the outputs from being older than an input that was written just before the run.
func (j *Job) recordInputTime(fact *pb.FileFact) {
	if fact.ModifiedNs <= j.startNs {
		j.outputTimeNs = max(j.outputTimeNs, fact.ModifiedNs)
	}
}

// EncodeHints returns the argument hints of run_on_user_files for the next run. An error means that the command cannot run on a node.
func (j *Job) EncodeHints() ([]byte, error) {
	s, config := j.server, &j.config
	if runtime.GOOS != "linux" {
		return nil, fmt.Errorf("the client runs %s, and nodes run linux", runtime.GOOS)
	}
	for _, output := range config.ReplacedOutputs {
		if restriction := findWriteRestriction(j.getAbsolutePath(output)); restriction != "" {
			return nil, errors.New(restriction)
		}
	}
	j.outputTimeNs, j.startNs, j.startTime = readFileClock()-1, time.Now().UnixNano(), readClock()
	s.config.Exclusions.Refresh()
	hints := &pb.FileHints{
		Platform: runtime.GOOS + "/" + runtime.GOARCH, Umask: s.umask, Roots: s.roots, BuildDirectory: strings.ToValidUTF8(s.buildDirectory, ""),
		UsesFileTimes: config.UsesFileTimes, IsRelocatable: config.IsRelocatable, PreprocessorArgv: config.PreprocessorArgv,
		IsTest: config.IsTest, IsAction: config.IsAction, TestOptions: config.TestOptions, IsLookupOnly: config.IsLookupOnly, HasClientSlot: config.HasClientSlot,
		HasClientDescriptors: config.HasClientDescriptors, UserId: uint32(os.Geteuid()), GroupId: uint32(os.Getegid()),
	}
	if hints.ActionOptions = config.ActionOptions; config.ActionOptions != nil {
		hints.Umask = command.BazelUmask
	}
	isHinted := map[*pathNode]bool{}
	addFact := func(node *pathNode, fact *pb.FileFact) {
		if !isHinted[node] {
			if !config.IsRelocatable {
				fact = node.addDirectoryTime(fact)
			}
			isHinted[node], hints.Facts = true, append(hints.Facts, node.locateFact(fact))
		}
	}
	j.replacedOutputs = map[*pathNode]bool{}
	for _, output := range append(slices.Clip(config.ReplacedOutputs), config.Depfile) {
		node := j.hideOutput(output, addFact)
		if node == nil {
			continue
		}
		if hints.ReplacedOutputs = append(hints.ReplacedOutputs, node.path); output == config.Depfile {
			hints.Depfile = node.path
		}
	}
	for _, name := range config.HiddenPaths {
		j.hidePath(name, addFact)
	}
	if config.IsAction {
		j.hideMemoryTopology(addFact)
	}
	inputHash := fnv.New64a()
	for index, name := range slices.Concat(config.Inputs, config.Outputs, []string{"."}) {
		node, fact := s.walkPath(s.top, j.getAbsolutePath(name), j.startTime, addFact)
		if index < len(config.Inputs) && fact != nil {
			if j.recordInputTime(fact); index == 0 && len(config.PreprocessorArgv) > 0 && node != s.top {
				if filter := node.parent.createFilter(maxHintedNameCount); filter != nil {
					hints.Filters = append(hints.Filters, filter)
				}
			}
			inputHash.Write(binary.AppendVarint(node.getDigest(), fact.Size))
		} else if index < len(config.Inputs)+len(config.Outputs) && fact.GetKind() == pb.FileKind_FILE_KIND_DIRECTORY {
			hints.OutputDirectories = append(hints.OutputDirectories, node.path)
		}
	}
	for _, correction := range j.corrections {
		if correction.fact.GetKind() == pb.FileKind_FILE_KIND_LISTING {
			hints.Facts = append(hints.Facts, s.observeListing(correction.node, j.startTime))
		} else {
			addFact(correction.node, s.observeNode(correction.node, j.startTime))
		}
	}
	hints.InputHash, hints.Invalidations = inputHash.Sum64(), s.getInvalidations()
	encoded := userfilecache.EncodeMessage(hints)
	if len(encoded) > limits.ValueSize/2 {
		return nil, fmt.Errorf("the facts about its inputs take %d bytes, which exceeds the limit of %d", len(encoded), limits.ValueSize/2)
	}
	return encoded, nil
}

// hidePath shows the clean absolute path name as absent, whatever its kind.
func (j *Job) hidePath(name string, addFact func(*pathNode, *pb.FileFact)) {
	if directory, fact := j.server.walkPath(j.server.top, path.Dir(name), j.startTime, addFact); fact.GetKind() == pb.FileKind_FILE_KIND_DIRECTORY {
		node := directory.getChild(path.Base(name))
		j.replacedOutputs[node] = true
		addFact(node, &pb.FileFact{Path: node.path})
	}
}

// hideOutput returns the node of output if it has shown that as absent. A command would write through a link, or fail at a directory.
func (j *Job) hideOutput(output string, addFact func(*pathNode, *pb.FileFact)) *pathNode {
	if output == "" {
		return nil
	}
	s, absolutePath := j.server, j.getAbsolutePath(output)
	slash := strings.LastIndexByte(absolutePath, '/')
	directory, fact := s.walkPath(s.top, absolutePath[:slash], j.startTime, addFact)
	if fact.GetKind() != pb.FileKind_FILE_KIND_DIRECTORY {
		return nil
	}
	node := directory.getChild(absolutePath[slash+1:])
	if !isRegularOrAbsent(node.path) {
		s.walkPath(directory, node.getName(), j.startTime, addFact)
		return nil
	}
	j.replacedOutputs[node] = true
	addFact(node, &pb.FileFact{Path: node.path})
	return node
}

// Verification is the result of verifying one run. If the first three fields are empty, its result is that of the user's machine,
// whatever its exit code.
type Verification struct {
	// FallbackReason is why the command cannot run on a node.
	FallbackReason string
	// ChangedPath is not as the node saw it. The command must run again, with new hints.
	ChangedPath string
	// LostPath is a pending output that the pool has lost. Its producer and then the command must run again.
	LostPath string

	// Time is the modification time for the outputs. No input is newer, and any edit that the run has missed is.
	Time time.Time
	// Changes are the paths that the command has written or removed, parents first.
	Changes []*pb.FileFact
	// UsedPaths are the files and links that it used, UsedDirectories the directories that it found, and MissedPaths the
	// absent paths that it looked up and did not create. None has a link among its ancestors.
	UsedPaths, UsedDirectories, MissedPaths []string
	// Listings are the facts of the directories that it listed.
	Listings []*pb.FileFact
	// The next six are as in pb.FileReport.
	IsSignaled, UsedNetwork, HasLeftProcesses, HasYielded, NeedsPrefixMap bool
	StdoutSize                                                            int
	// HasDiscardedFailure and StartError are as in pb.FileReport.
	HasDiscardedFailure bool
	StartError          string
	// DirectoryTimeRanks is nil unless the command is a test. It has the TimeRank of each directory of the project that the
	// test has created, or whose entries it has changed. The other parents of Changes in the project have UnchangedTimeRank.
	DirectoryTimeRanks map[string]int64

	server *Server
	// factIDs is sorted.
	factIDs []uint32
}

// HasChanged reports whether one of UsedPaths, which has had stamp since the start of the run, differs from what the command has found.
// It reads the file only if stamp is not that of the last observation.
func (v *Verification) HasChanged(path string, stamp filestamp.Stamp) bool {
	node := v.server.findNode(path)
	node.mutex.Lock()
	fact, isObserved := node.fact, node.stamp.HasSameContent(stamp)
	node.mutex.Unlock()
	if !isObserved {
		fact = v.server.observeNode(node, readClock())
	}
	_, isUsed := slices.BinarySearch(v.factIDs, fact.Id)
	return !isUsed
}

// VerifyReport compares the field report of a result of run_on_user_files with the user's machine. It fails for a malformed report.
func (j *Job) VerifyReport(encoded []byte) (*Verification, error) {
	report := &pb.FileReport{}
	if err := userfilecache.DecodeMessage(encoded, report); err != nil {
		return nil, err
	}
	v := &Verification{Changes: report.Changes, UsedPaths: make([]string, 0, len(report.FactIds)), MissedPaths: make([]string, 0, len(report.MissedNames))}
	if err := cmp.Or(j.verifyFacts(report, v), j.verifyAbsences(report, v)); err != nil {
		return nil, err
	}
	switch {
	case v.ChangedPath != "":
		return &Verification{ChangedPath: v.ChangedPath}, nil
	case report.LostPath != "" && j.server.findNode(report.LostPath).hasPendingFact():
		return &Verification{LostPath: report.LostPath}, nil
	case report.FallbackReason != "":
		return &Verification{FallbackReason: report.FallbackReason}, nil
	}
	for _, id := range report.LockedFactIds {
		record, err := j.server.findRecord(id)
		if err != nil {
			return nil, err
		} else if hasAdvisoryLock(record.node.path) {
			return &Verification{FallbackReason: fmt.Sprintf("it locks %s, on which a process on this machine has a lock", record.node.path)}, nil
		}
	}
	replacedFiles := map[string]string{}
	for _, change := range report.Changes {
		if fallbackReason, err := j.checkChange(change, replacedFiles); fallbackReason != "" || err != nil {
			return &Verification{FallbackReason: fallbackReason}, err
		}
	}
	v.Time, v.IsSignaled, v.UsedNetwork = time.Unix(0, j.outputTimeNs), report.IsSignaled, report.UsedNetwork
	v.HasLeftProcesses, v.NeedsPrefixMap, v.StdoutSize = report.HasLeftProcesses, report.NeedsPrefixMap, int(report.StdoutSize)
	v.server, v.factIDs, v.HasYielded = j.server, report.FactIds, report.HasYielded
	v.HasDiscardedFailure, v.StartError = report.HasDiscardedFailure, string(report.StartError)
	if j.config.IsTest {
		v.DirectoryTimeRanks = j.rankDirectories(report)
	}
	slices.Sort(v.factIDs)
	return v, nil
}

// UnchangedTimeRank stands for a directory whose time a test has left alone.
const UnchangedTimeRank = -1

// rankDirectories returns Verification.DirectoryTimeRanks.
func (j *Job) rankDirectories(report *pb.FileReport) map[string]int64 {
	ranks := map[string]int64{}
	for _, change := range report.Changes {
		ranks[path.Dir(change.Path)] = UnchangedTimeRank
	}
	for _, directory := range report.TouchedDirectories {
		ranks[directory.Path] = int64(directory.TimeRank)
	}
	maps.DeleteFunc(ranks, func(name string, _ int64) bool {
		return name != path.Clean(name) || !slices.ContainsFunc(j.server.roots, func(root string) bool { return filetree.IsWithin(name, root) })
	})
	return ranks
}

func (j *Job) rejectFact(record factRecord, v *Verification) {
	v.ChangedPath, j.corrections = cmp.Or(v.ChangedPath, record.node.path, "/"), append(j.corrections, record)
}

func (j *Job) verifyFacts(report *pb.FileReport, v *Verification) error {
	s := j.server
	for _, id := range report.FactIds {
		record, err := s.findRecord(id)
		if err != nil {
			return err
		}
		observe := s.observeNode
		switch {
		case record.fact.Kind == pb.FileKind_FILE_KIND_LISTING:
			observe, v.Listings = s.observeListing, append(v.Listings, record.fact)
		case record.fact.Kind != pb.FileKind_FILE_KIND_DIRECTORY:
			v.UsedPaths = append(v.UsedPaths, record.node.path)
		case record.node != s.top:
			v.UsedDirectories = append(v.UsedDirectories, record.node.path)
		}
		if j.recordInputTime(record.fact); observe(record.node, j.startTime).Id != id {
			j.rejectFact(record, v)
		}
	}
	return nil
}

func (j *Job) verifyAbsences(report *pb.FileReport, v *Verification) error {
	if len(report.MissedDirectoryIds) != len(report.MissedNames) {
		return fmt.Errorf("the report has %d missed names for %d directories", len(report.MissedNames), len(report.MissedDirectoryIds))
	}
	s, isChanged := j.server, make(map[string]bool, len(report.Changes))
	for _, change := range report.Changes {
		isChanged[change.Path] = true
	}
	for index, name := range report.MissedNames {
		record, err := s.findRecord(report.MissedDirectoryIds[index])
		name, mayBeFile := strings.CutSuffix(name, "/")
		if err != nil || !isValidName(name) {
			return cmp.Or(err, fmt.Errorf("the report has missed %q, expected a file name", name))
		}
		node := record.node.getChild(name)
		if !j.replacedOutputs[node] && !s.isAbsent(node, j.startTime) {
			if mayBeFile && s.observeNode(node, j.startTime).Kind == pb.FileKind_FILE_KIND_REGULAR {
				v.UsedPaths = append(v.UsedPaths, node.path)
				continue
			}
			j.rejectFact(factRecord{node: node}, v)
			if record.node.hasCachedFilter.Swap(false) {
				s.invalidatePath(node.path)
			}
		}
		if !isChanged[node.path] {
			v.MissedPaths = append(v.MissedPaths, node.path)
		}
	}
	return nil
}

// checkChange keeps the pool from writing where the command's node could not even have looked. It maintains replacedFiles, which maps
// each directory among the earlier changes to the file or link, at or above its path, that the command has replaced with a directory.
func (j *Job) checkChange(change *pb.FileFact, replacedFiles map[string]string) (fallbackReason string, err error) {
	s := j.server
	directory, name := userfilecache.SplitPath(change.Path)
	isFile := change.Kind == pb.FileKind_FILE_KIND_REGULAR
	if !path.IsAbs(change.Path) || path.Clean(change.Path) != change.Path || !isValidName(name) || change.Kind > pb.FileKind_FILE_KIND_LINK ||
		isFile && change.Artifact == nil && change.Content == nil || change.Permissions > 0o777 {
		return "", fmt.Errorf("the report changes %q to a %v, expected a clean absolute path and a file, directory or link", change.Path, change.Kind)
	}
	if slices.ContainsFunc(j.config.HiddenPaths, func(hidden string) bool { return filetree.IsWithin(change.Path, hidden) }) {
		return "", nil
	}
	// What is below a replaced file needs the permission to write that file.
	replacedFile := replacedFiles[directory]
	if replacedFile != "" {
		directory, name = userfilecache.SplitPath(replacedFile)
	}
	if change.Kind == pb.FileKind_FILE_KIND_DIRECTORY {
		if kind := s.observeNode(s.findNode(change.Path), j.startTime).Kind; kind == pb.FileKind_FILE_KIND_REGULAR || kind == pb.FileKind_FILE_KIND_LINK {
			replacedFile = change.Path
		}
		replacedFiles[change.Path] = replacedFile
	}
	if resolved := s.findNode(directory); !s.canWrite(resolved, name, j.replacedOutputs[resolved.getChild(name)], j.startTime) && !j.isNewTemporaryPath(change.Path) {
		return fmt.Sprintf("it wrote to %q, which is outside the directories that it may use on a node", change.Path), nil
	}
	return findWriteRestriction(change.Path), nil
}

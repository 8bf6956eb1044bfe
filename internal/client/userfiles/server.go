// Package userfiles tells the nodes of a build what the user's machine has at each path, and verifies their results.
//
// A fact is the state of one path at some time, and has an id. Nodes cache facts, and report the ids of those that a
// command has used. The result is accepted only if each has been true here since the job's hints were made.
// journal/user-files.md has the reasons.
package userfiles

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/client/exclusion"
	"allstop/internal/exec/userfilecache"
	"allstop/internal/store/artifact"
)

// recentInvalidationCount is how many invalidations a node may miss before it forgets all facts.
const recentInvalidationCount = 16

// Config holds the dependencies of a Server. All paths in this package are absolute.
type Config struct {
	// User is the name of the build's owner.
	User string
	// Roots are the directories of the project: the build directory first, then those of the sources.
	Roots []string
	// Exclusions has been passed to ReadRules with Roots.
	Exclusions *exclusion.Tracker
	// StatePath is the file that keeps the digests of files below Roots between builds, and SharedStatePath the one for
	// all other files, which build directories can share. Nothing is kept for an empty path.
	StatePath, SharedStatePath string
	// ReserveInodes is as outputdownload.StagingArea.ReserveInodes. It may be nil.
	ReserveInodes func(directory string, kind pb.FileKind, count int) []uint64
	// Upload pins sources for the build, and returns their handles in the same order.
	Upload func(ctx context.Context, sources []artifact.Source) ([]*pb.ArtifactRef, error)
}

// Server serves one build. It is safe for concurrent use.
type Server struct {
	config Config
	// roots are the outermost of config.Roots, and buildDirectory the first, without links.
	roots          []string
	buildDirectory string
	umask          uint32
	policy         *policy
	state          *stateFiles
	// top is the node of "/".
	top         *pathNode
	commonPaths commonPaths

	mutex sync.RWMutex
	// records is indexed by the id of a fact.
	records       []factRecord
	invalidations pb.Invalidations
}

// factRecord is a fact that has been issued. Only the node's current one is true.
type factRecord struct {
	node *pathNode
	fact *pb.FileFact
}

// NewServer returns a server that has revealed nothing. Close must follow.
func NewServer(config Config) *Server {
	s := &Server{config: config, umask: readUmask(), policy: newPolicy(config.Exclusions.AddExternalPath), top: &pathNode{}}
	s.top.fact = &pb.FileFact{Kind: pb.FileKind_FILE_KIND_DIRECTORY}
	s.records = []factRecord{{s.top, s.top.fact}}
	for index, root := range config.Roots {
		if resolved, err := filepath.EvalSymlinks(root); err == nil {
			root = resolved
		}
		if s.policy.revealPath(root); index == 0 {
			s.buildDirectory = root
		}
		// Sources that a package has installed, such as /usr/src/googletest, have one path for all users, which outputs may name.
		isInstalled := filetree.IsWithin(root, "/usr") && !filetree.IsWithin(s.buildDirectory, "/usr")
		if !isInstalled && !slices.ContainsFunc(s.roots, func(other string) bool { return filetree.IsWithin(root, other) }) {
			s.roots = append(slices.DeleteFunc(s.roots, func(other string) bool { return filetree.IsWithin(other, root) }), root)
		}
	}
	s.state = newStateFiles(config, s.roots)
	return s
}

// Close saves the state files.
func (s *Server) Close() error { return s.state.saveFiles() }

// issueFact gives fact the path of node and a new id.
func (s *Server) issueFact(node *pathNode, fact *pb.FileFact) *pb.FileFact {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if fact.Path = node.path; fact.Kind != pb.FileKind_FILE_KIND_UNSPECIFIED {
		fact.Id, s.records = uint32(len(s.records)), append(s.records, factRecord{node, fact})
	}
	return fact
}

func (s *Server) findRecord(id uint32) (factRecord, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if int(id) >= len(s.records) {
		return factRecord{}, errors.New("the message names a fact that the client has not issued")
	}
	return s.records[id], nil
}

// invalidatePath makes caches forget path and the filter of its directory, once they see the hints of a later job.
func (s *Server) invalidatePath(path string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	paths := s.invalidations.RecentPaths
	s.invalidations.Count++
	s.invalidations.RecentPaths = append(slices.Clip(paths[max(len(paths)+1-recentInvalidationCount, 0):]), path)
}

func (s *Server) getInvalidations() *pb.Invalidations {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return &pb.Invalidations{Count: s.invalidations.Count, RecentPaths: s.invalidations.RecentPaths}
}

// ExpectOutputs announces paths that the build may write, so that no node assumes their absence.
func (s *Server) ExpectOutputs(paths []string) {
	directories := map[string]*pathNode{}
	for _, output := range paths {
		directory, name := userfilecache.SplitPath(path.Clean(output))
		if directories[directory] == nil {
			directories[directory] = s.findNode(resolveDirectory(directory))
		}
		for node := directories[directory].getChild(name); node.setOutputFlag(&node.isExpected); {
			node = node.parent
		}
	}
}

// resolveDirectory resolves the links among those ancestors of the clean path directory that exist.
func resolveDirectory(directory string) string {
	if directory == "" {
		return ""
	}
	resolved, err := filepath.EvalSymlinks(directory)
	if err != nil {
		parent, name := userfilecache.SplitPath(directory)
		return resolveDirectory(parent) + "/" + name
	}
	if resolved == "/" {
		return ""
	}
	return resolved
}

// AddPendingOutputs makes the Changes of an accepted verification count as present, with its Time as the modification time of those that have none.
func (s *Server) AddPendingOutputs(verification *Verification) {
	for _, change := range verification.Changes {
		node, fact := s.findNode(change.Path), change.CloneVT()
		switch fact.Kind {
		case pb.FileKind_FILE_KIND_REGULAR:
			fact.ModifiedNs = cmp.Or(fact.ModifiedNs, verification.Time.UnixNano())
		case pb.FileKind_FILE_KIND_DIRECTORY:
			now := readClock()
			fact.DirectoryModeBits = userfilecache.PredictDirectoryModeBits(s.observeNode(node, now), s.observeNode(node.parent, now).DirectoryModeBits)
		}
		if fact.Content != nil {
			hasher := userfilecache.NewHasher()
			hasher.Write(fact.Content)
			_, secret := hasher.FinishContent()
			fact.Proof = secret.ComputeProof(s.config.User)
		}
		node.setOutputFlag(&node.isOutput)
		s.hideEntries(node, change)
		node.mutex.Lock()
		s.replaceFact(node, fact)
		node.setPendingLocked(true, verification.Time.UnixNano())
		node.stamp, node.observationTime = filestamp.Stamp{}, 0
		node.mutex.Unlock()
	}
}

// MarkInstalled declares that a pending output, or an output of a local command, is on the disk now.
func (s *Server) MarkInstalled(name string) {
	node := s.findOutput(name)
	node.setOutputFlag(&node.isOutput)
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if node.isPending && node.fact.Kind == pb.FileKind_FILE_KIND_REGULAR {
		// The installer has verified the content. A later write would give the file a later time than that of the fact.
		if info, err := os.Lstat(node.path); err == nil && matchesFile(node.fact, info) {
			node.stamp, node.digest = filestamp.NewStamp(info), node.fact.Artifact.GetDigest()
			s.config.Exclusions.MarkPublic(node.path, node.stamp)
			if node.isRacy = !filestamp.HasReliableTimes(node.path); node.digest != nil && !node.isRacy {
				s.state.rememberFile(node.path, node.stamp, node.fact.Proof, node.fact.Artifact)
			}
		}
	}
	s.endPendingLocked(node)
}

// DropPendingOutput declares that a pending output will not be installed.
func (s *Server) DropPendingOutput(name string) {
	node := s.findOutput(name)
	node.mutex.Lock()
	defer node.mutex.Unlock()
	s.endPendingLocked(node)
}

func (s *Server) endPendingLocked(node *pathNode) {
	// Only a fact that is in a cache needs an observation before its next use.
	if node.setPendingLocked(false, 0); node.isCached {
		s.observeLocked(node, node.parent.getAccess(), readClock())
	}
	// That observation has not covered the ancestors.
	node.observationTime = 0
}

// findOutput returns the node of the path name, which may have links among its ancestors.
func (s *Server) findOutput(name string) *pathNode {
	if node := s.findNode(path.Clean(name)); node.isOutput.Load() || node.isExpected.Load() {
		return node
	}
	directory, name := userfilecache.SplitPath(path.Clean(name))
	return s.findNode(resolveDirectory(directory)).getChild(name)
}

package fileview

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/pb"
	"allstop/internal/exec/intercept"
)

// A node shows no extended attributes, and its changes carry neither those nor the times of directories and links.
// A command that could tell the difference runs on its client.

// checkAttributes fails if the command may read the extended attributes or special mode bits of fact, which may be nil. A compilation does not.
func (u *UserFiles) checkAttributes(fact *pb.FileFact) error {
	switch {
	case len(u.Hints.PreprocessorArgv) > 0:
	case fact.GetHasAttributes():
		return &InputError{Path: fact.Path, cause: errors.New("it has extended attributes, which a node does not show")}
	case fact.GetHasSpecialMode() && !u.Hints.IsTest && !u.Hints.ActionOptions.GetHasNoFallback():
		return &InputError{Path: fact.Path, cause: errors.New("it has the setuid, setgid or sticky bit, which a node does not show")}
	}
	return nil
}

// checkMetadataUse fails if a call with effect on e may behave differently on the user's machine. Only a session with a tracer has a result to protect.
func (s *Session) checkMetadataUse(e *entry, effect intercept.Effect) error {
	if s.tracer == nil {
		return nil
	}
	if effect&intercept.SetsMetadata != 0 && e.fact.GetKind() == pb.FileKind_FILE_KIND_DIRECTORY && !s.isActionPath(e) {
		return fmt.Errorf("it sets the time or an extended attribute of the directory %q", e.path)
	}
	if effect&intercept.SetsOwner != 0 && e.fact != nil && !e.isRelinked && !s.isActionPath(e) {
		return fmt.Errorf("it sets the owner or group of %q", e.path)
	}
	if err := s.userFiles.checkAttributes(e.fact); err != nil {
		return err
	}
	return e.checkWriteProtection(effect)
}

// dependencyPragmaPattern matches the words of `#pragma GCC dependency`, which may also be an argument of _Pragma or of a macro.
var dependencyPragmaPattern = regexp.MustCompile(`(GCC|clang)([\s\\]|/\*.*?\*/)+dependency`)

// HasDependencyPragma reports whether a compiler may have compared the modification times of two of its inputs.
func (s *Session) HasDependencyPragma() bool {
	hasCompiler := s.HasReadFile(compilerPattern)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return hasCompiler && slices.ContainsFunc(s.entries, func(e *entry) bool {
		if !e.hasContent || !e.isFile() || !e.containsText([]string{"dependency"}) {
			return false
		}
		isFound, err := deriveResult(e.layerNode.file, e.diskPath, dependencyPragmaPattern.String(), func(file *os.File) (bool, error) {
			return dependencyPragmaPattern.MatchReader(bufio.NewReader(file)), nil
		})
		return isFound || err != nil
	})
}

// restoreTime undoes the effect of a new or removed entry on the modification time of the directory n.
func (n *layerNode) restoreTime() error {
	if n.fact.GetModifiedNs() == 0 {
		return nil
	}
	return filestamp.SetModificationTime(n.diskPath, n.fact.ModifiedNs)
}

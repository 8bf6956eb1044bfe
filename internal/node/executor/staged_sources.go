package executor

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/exec/backtrace"
	"allstop/internal/exec/command"
	"allstop/internal/store/archive"
)

// sourceChecker decides whether a program of one command was compiled from the source of a breakpoint. The name in its debug
// information is no proof, since a build can stage any file under any input name.
type sourceChecker struct {
	executor *Executor
	inputs   []*pb.CommandFile
	// directory is the command's working directory, as the agent sees it.
	directory string
}

// checkSource is a breakpoints.SourceCheck.
func (c sourceChecker) checkSource(ctx context.Context, source *pb.SourceIdentity, module, file string) error {
	names, programs := listInputNames(file, source.PrefixMaps), c.listInputsAt(backtrace.TrimWorkDirectory(module))
	isOwnProgram := len(programs) == 0 || !c.isUnchanged(backtrace.TrimWorkDirectory(module))
	if len(names) == 0 || !isOwnProgram && programs[0].Artifact.Producer == nil {
		// The file was no input, or the program was compiled outside the build.
		return nil
	}
	digest, err := c.findSourceDigest(ctx, names, programs, isOwnProgram)
	if err == nil && len(source.Digest) == 0 {
		err = errors.New("the debugger cannot read your file")
	}
	if name := backtrace.TrimWorkDirectory(file); err != nil {
		return fmt.Errorf("cannot tell whether %s of %s is your file: %w. A function breakpoint native:%[1]s:LINE stops in every source of that name", name, path.Base(module), err)
	} else if !bytes.Equal(digest, source.Digest) {
		return fmt.Errorf("does not apply to %s, whose %s has other content than your file", path.Base(module), name)
	}
	return nil
}

// findSourceDigest returns the digest of the one content that the commands behind a program had under any of names.
func (c sourceChecker) findSourceDigest(ctx context.Context, names []string, programs []*pb.CommandFile, isOwnProgram bool) (found []byte, _ error) {
	for _, name := range names {
		var ownInputs []*pb.CommandFile
		if isOwnProgram {
			ownInputs = c.listInputsAt(name)
			programs = slices.DeleteFunc(slices.Clone(c.inputs), func(input *pb.CommandFile) bool { return input.Path == name })
		}
		inputs, err := c.executor.listAncestorInputs(ctx, programs, name)
		if err != nil {
			return nil, err
		}
		for index, input := range slices.Concat(ownInputs, inputs) {
			digest, err := c.executor.readInputDigest(ctx, input, name)
			switch {
			case errors.Is(err, fs.ErrNotExist):
			case err != nil:
				return nil, err
			case index < len(ownInputs) && !c.isUnchanged(name) || found != nil && !bytes.Equal(found, digest):
				return nil, errAmbiguousSource
			default:
				found = digest
			}
		}
	}
	if found == nil {
		return nil, errors.New("no command had an input of that name")
	}
	return found, nil
}

// listInputsAt returns the input that is or contains name, if there is one.
func (c sourceChecker) listInputsAt(name string) []*pb.CommandFile {
	return slices.DeleteFunc(slices.Clone(c.inputs), func(input *pb.CommandFile) bool { return !filetree.IsWithin(name, input.Path) })
}

func (c sourceChecker) isUnchanged(name string) bool {
	info, err := os.Lstat(filepath.Join(c.directory, name))
	return err == nil && command.IsUnchangedInput(info, info.Size())
}

// listInputNames returns the input names that a compiler can have recorded as file, given the build's prefixMaps. It returns nil for a
// file outside the working directory.
func listInputNames(file string, prefixMaps []*pb.PrefixMap) (names []string) {
	addName := func(name string) {
		if name = backtrace.TrimWorkDirectory(path.Clean(name)); !path.IsAbs(name) && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	addName(file)
	for _, prefixMap := range prefixMaps {
		// The name of a source is clean, so it lacks a leading "./" of the replacement.
		rest, hasPrefix := strings.CutPrefix(file, prefixMap.Replacement)
		if path.Clean(prefixMap.Replacement) == "." && !path.IsAbs(file) {
			rest, hasPrefix = "/"+file, true
		}
		if !hasPrefix {
			continue
		}
		// A shell or a format expands a prefix such as $PWD, which may then be any directory that the name includes.
		for addName(prefixMap.Prefix + rest); strings.ContainsAny(prefixMap.Prefix, "$`%{") && rest != ""; _, rest, _ = strings.Cut(rest, "/") {
			addName(rest)
		}
	}
	return names
}

// readInputDigest returns the digest of the regular file name, which is input or lies in it. The error wraps fs.ErrNotExist if input lacks it.
func (e *Executor) readInputDigest(ctx context.Context, input *pb.CommandFile, name string) ([]byte, error) {
	member, isMember := strings.CutPrefix(name, input.Path+"/")
	switch ref := input.Artifact; {
	case ref.Kind == pb.ArtifactKind_ARTIFACT_KIND_UNSPECIFIED && !isMember:
		return ref.Digest, nil
	case ref.Kind != pb.ArtifactKind_ARTIFACT_KIND_DIRECTORY:
		return nil, errAmbiguousSource
	}
	key := [2]string{string(input.Artifact.Digest), member}
	if cached, isCached := e.memberDigests.Load(key); isCached {
		return cached.([]byte), nil
	}
	hash := sha256.New()
	var memberErr error
	err := e.Artifacts.ScanArtifact(ctx, e.Build, input.Artifact, func(content io.Reader) {
		var file io.Reader
		if file, memberErr = archive.OpenMember(content, member); memberErr == nil {
			hash.Reset()
			_, memberErr = io.Copy(hash, file)
		}
	})
	if err != nil {
		return nil, fmt.Errorf("read the input %s: %s", input.Path, err.Error())
	} else if memberErr != nil {
		return nil, memberErr
	}
	e.memberDigests.Store(key, hash.Sum(nil))
	return hash.Sum(nil), nil
}

package actioncache

import (
	"bytes"
	"cmp"
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/exec/fileview"
	"allstop/internal/exec/userfilecache"
)

// encodedPathMarkers occur in object code that holds paths in a form which a search does not find: the compressed or
// bit-packed sections of link-time optimization, and names with the hash of a path.
var encodedPathMarkers = []string{
	".gnu.lto_", ".llvm.lto", ".llvmbc", ".zdebug", ".__uniq.", "__clangast", ".llvm.offloading", "_cuid_", "__llvm_prf", "__llvm_cov",
	"__omp_offloading_", ".gnu.offload_lto_",
}

// symbolReplacer turns a root into the part of a symbol that tools derive from it.
var symbolReplacer = strings.NewReplacer("/", "_", ".", "_", "+", "_", "@", "_", "-", "_")

var (
	errSearchPathInOutput = errors.New("it contains the value of PATH or TMPDIR, which differs on a node")
	// searchPathExpansionPattern matches the use of PATH by a shell. A compiler may store that value in pieces, which no search finds.
	searchPathExpansionPattern = regexp.MustCompile(`\$(\{#?)?PATH\b`)
)

// Outputs are the changes of one run on a user's files.
type Outputs struct {
	Changes []*pb.FileFact
	// NeedsPrefixMap is as in pb.FileReport.
	NeedsPrefixMap bool
	// secrets holds that of each file, by its path.
	secrets map[string]userfilecache.Secret
	// mayDependOnRoots is set if a file other than the depfile names a root, or could hide one.
	mayDependOnRoots bool
}

func newSectionReader(change *pb.FileFact, file *os.File) *io.SectionReader {
	return io.NewSectionReader(file, 0, change.Size)
}

// StoreOutputs returns the changes of the command that has ended in session with output. It passes each file but the depfile to storeFile.
func (a *SharedAction) StoreOutputs(session *fileview.Session, output []byte, storeFile func(*os.File) (*pb.ArtifactRef, error)) (*Outputs, error) {
	if a.files.HasSearchMarker() && bytes.Contains(output, []byte(fileview.SearchMarker)) {
		return nil, fmt.Errorf("the command's output: %w", errSearchPathInOutput)
	}
	if a.files.HasSearchMarker() && slices.ContainsFunc(a.request.Argv, searchPathExpansionPattern.MatchString) {
		return nil, fmt.Errorf("the command: %w", errSearchPathInOutput)
	}
	// Any command may have run a compiler.
	if path := session.FindEqualHeader(); path != "" && !a.files.Hints.ActionOptions.GetHasNoFallback() {
		return nil, fmt.Errorf("it read %q and a file with equal content, which #pragma once tells apart by their times or inodes", path)
	}
	outputs := &Outputs{secrets: map[string]userfilecache.Secret{}}
	var err error
	outputs.Changes, err = session.ScanChanges(func(change *pb.FileFact, file *os.File) error {
		secret, _, err := userfilecache.ComputeSecret(newSectionReader(change, file))
		if err != nil {
			return err
		}
		outputs.secrets[change.Path], change.Proof = secret, a.files.ComputeProof(secret)
		if change.Path == a.files.Hints.Depfile && change.Size <= limits.CommandOutputSize {
			change.Content, err = io.ReadAll(file)
			return err
		}
		if err := a.inspectOutput(outputs, newSectionReader(change, file)); err != nil {
			return err
		}
		change.Artifact, err = storeFile(file)
		return err
	})
	return outputs, err
}

func (a *SharedAction) inspectOutput(outputs *Outputs, content *io.SectionReader) (err error) {
	if a.files.HasSearchMarker() {
		if hasMarker, err := fileview.ContainsText(io.NewSectionReader(content, 0, content.Size()), []string{fileview.SearchMarker, command.SandboxPath + "/tmp/"}); hasMarker || err != nil {
			return cmp.Or(err, errSearchPathInOutput)
		}
	}
	if !a.request.Cache || a.relocation.GetRoots() == nil || outputs.mayDependOnRoots || content.Size() == 0 {
		return nil
	}
	if outputs.mayDependOnRoots = !fileview.IsObjectCode(content) || hasCompressedSection(content); !outputs.mayDependOnRoots {
		texts := slices.Concat(a.relocation.GetRoots(), a.relocation.ListMapTexts(), encodedPathMarkers)
		for _, root := range a.relocation.GetRoots() {
			texts = append(texts, symbolReplacer.Replace(root))
		}
		// A thin archive has the paths from itself to its members, which may pass through the name of a root.
		if isThinArchive(content) {
			texts = append(texts, "../")
		}
		if outputs.mayDependOnRoots, err = fileview.ContainsText(content, texts); outputs.mayDependOnRoots {
			outputs.NeedsPrefixMap, err = a.needsPrefixMap(content)
		}
	}
	return err
}

// needsPrefixMap reports whether object names a root, and no flag ties the compilation to its directory.
func (a *SharedAction) needsPrefixMap(object *io.SectionReader) (bool, error) {
	if !a.isCompilation() || a.relocation.HasPrefixMap() || listRelocatableWords(a.request.Argv) == nil {
		return false, nil
	}
	return fileview.ContainsText(io.NewSectionReader(object, 0, object.Size()), a.relocation.GetRoots())
}

func isThinArchive(content io.ReaderAt) bool {
	var magic [8]byte
	_, _ = content.ReadAt(magic[:], 0) // The rest of a short file stays zero.
	return string(magic[:]) == "!<thin>\n"
}

// hasCompressedSection also returns true for an ELF file that is malformed.
func hasCompressedSection(content *io.SectionReader) (isCompressed bool) {
	var magic [len(elf.ELFMAG)]byte
	if _, _ = content.ReadAt(magic[:], 0); string(magic[:]) != elf.ELFMAG {
		return false
	}
	// Package elf may panic on a file that a command has crafted.
	defer func() { isCompressed = recover() != nil || isCompressed }()
	object, err := elf.NewFile(content)
	return err != nil || slices.ContainsFunc(object.Sections, func(section *elf.Section) bool { return section.Flags&elf.SHF_COMPRESSED != 0 })
}

// findExpansion reports whether the text that the preprocessor has written in session may lead the compiler to a root.
func (a *SharedAction) findExpansion(session *fileview.Session) (isFound bool) {
	texts, fileCount := a.listRootSources(session), 0
	_, err := session.ScanChanges(func(change *pb.FileFact, file *os.File) (err error) {
		if change.Path != a.files.Hints.Depfile && !isFound {
			fileCount++
			isFound, err = fileview.ContainsText(file, texts)
			isFound = isFound || fileview.IsObjectCode(file)
		}
		return err
	})
	return isFound || err != nil || fileCount == 0
}

package ninjabuild

import (
	"cmp"
	"crypto/sha256"
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"regexp"
	"slices"
	"strings"

	"allstop/internal/ninja"
	"allstop/internal/pb"
)

// Meson and GN give a link the symbol file of each shared library as an input, and not the library, so that an edit to a function
// relinks nothing else. The linker still reads the library. The record of such an edge therefore has the library's interface
// in place of its content. The action cache always compares the content. journal/ninja-rebuilds.md has the reasons.
const (
	// Meson has an edge for each symbol file. In GN it is a second output of the library's edge.
	mesonSymbolFileRule = "SHSYM"
	gnSymbolFileSuffix  = ".TOC"
	// interfaceSuffix follows the path of a library in the pb.NinjaFile of its interface. No clean path contains it.
	interfaceSuffix = "//interface"
)

// linkRulePattern excludes the other rules that may have a symbol file as an input, such as GN's actions.
var linkRulePattern = regexp.MustCompile(`_LINKER(_FOR_BUILD)?(_RSP)?$|(^|_)(link|solink|solink_module)$`)

func isInterface(file *pb.NinjaFile) bool { return strings.HasSuffix(file.Path, interfaceSuffix) }

// findLibrary returns the library of symbolFile, or nil if that is no symbol file.
func findLibrary(symbolFile *ninja.Node) *ninja.Node {
	switch edge := symbolFile.Producer; {
	case edge == nil:
	case edge.Rule.Name == mesonSymbolFileRule && len(edge.Inputs) == 1:
		return edge.Inputs[0]
	case findSymbolOutput(edge) == symbolFile:
		return edge.Outputs[0]
	}
	return nil
}

// findSymbolOutput returns the symbol file that edge writes together with its library, or nil.
func findSymbolOutput(edge *ninja.Edge) *ninja.Node {
	if len(edge.Outputs) > 1 && edge.Outputs[1].Path == edge.Outputs[0].Path+gnSymbolFileSuffix {
		return edge.Outputs[1]
	}
	return nil
}

// getDependencyKind returns how an edge that uses output depends on its producer. Beside a symbol file, restat applies to no other output.
func getDependencyKind(output *ninja.Node) dependencyKind {
	if output.Producer != nil && !output.Producer.IsPhony() && cmp.Or(findSymbolOutput(output.Producer), output) != output {
		return dependsOnRun
	}
	return dependsOnOutput
}

// listLinkedLibraries returns pb.NinjaEdge.LinkedLibraries.
func (d *Driver) listLinkedLibraries(edge *ninja.Edge) (libraries []string) {
	for _, input := range edge.ImplicitInputs {
		if library := findLibrary(input); library != nil && linkRulePattern.MatchString(edge.Rule.Name) {
			libraries = append(libraries, d.getFile(library).Path)
		}
	}
	return libraries
}

// examineInterfaces makes the interface of each library with a symbol file a dependency.
func (d *Driver) examineInterfaces() {
	var files []*pb.NinjaFile
	for _, node := range d.graph.Nodes {
		if library := findLibrary(node); library != nil {
			index := d.state.addFile(d.getFile(library).Path + interfaceSuffix)
			if file := d.state.Files[index]; !file.IsDependency {
				file.IsDependency, files = true, append(files, file)
			}
		}
	}
	d.state.examineFiles(files, false)
}

// substituteInterfaces replaces the index of each of libraries in dependencies with that of its interface.
func (s *state) substituteInterfaces(dependencies []int, libraries []string) []int {
	for _, library := range libraries {
		if interfaceIndex, found := s.fileIndexes[library+interfaceSuffix]; found && isRegular(s.findFile(library)) {
			libraryIndex := s.fileIndexes[library]
			dependencies = append(slices.DeleteFunc(dependencies, func(index int) bool { return index == libraryIndex }), interfaceIndex)
		}
	}
	return dependencies
}

// hashInterface hashes what a linker takes from a shared library. That is the whole content of a file that is no ELF library.
func hashInterface(libraryPath string) ([]byte, error) {
	opened, err := openSource(libraryPath)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	hasher := sha256.New()
	if library, err := elf.NewFile(opened); err != nil || writeInterface(hasher, library) != nil {
		return hashFile(&pb.NinjaFile{Path: libraryPath})
	}
	return hasher.Sum(nil), nil
}

func writeInterface(output io.Writer, library *elf.File) error {
	symbols, err := library.DynamicSymbols()
	fmt.Fprintln(output, library.Class, library.Machine, library.OSABI, library.Type)
	for _, tag := range []elf.DynTag{elf.DT_SONAME, elf.DT_NEEDED, elf.DT_RPATH, elf.DT_RUNPATH} {
		values, tagErr := library.DynString(tag)
		err = errors.Join(err, tagErr)
		fmt.Fprintf(output, "%q\n", values)
	}
	aliases := map[uint64]string{}
	for _, symbol := range symbols {
		// A versioned import, such as a function of the C library, is bound to a needed library.
		if symbol.Section == elf.SHN_UNDEF && symbol.Library != "" {
			continue
		}
		fmt.Fprintln(output, symbol.Name, symbol.Info, symbol.Other, symbol.Section == elf.SHN_UNDEF, symbol.Version, symbol.VersionIndex.IsHidden())
		switch {
		case symbol.Section == elf.SHN_UNDEF:
		case int(symbol.Section) >= len(library.Sections):
			fmt.Fprintln(output, symbol.Section, symbol.Value, symbol.Size)
		case elf.ST_TYPE(symbol.Info) != elf.STT_FUNC:
			// A copy relocation reproduces the size, alignment, write permission and aliases of a variable.
			section := library.Sections[symbol.Section]
			fmt.Fprintln(output, symbol.Size, bits.TrailingZeros64(symbol.Value|section.Addralign), section.Name, aliases[symbol.Value])
			aliases[symbol.Value] = symbol.Name
		}
	}
	return err
}

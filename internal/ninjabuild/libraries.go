package ninjabuild

import (
	"crypto/sha256"
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"strings"

	"allstop/internal/ninja"
	"allstop/internal/pb"
)

// Meson gives a link the symbol file of each shared library as an input, and not the library, so that an edit to a function
// relinks nothing else. The linker still reads the library. The record of such an edge therefore has the library's interface
// in place of its content. The action cache always compares the content. journal/ninja-rebuilds.md has the reasons.
const (
	symbolFileRule = "SHSYM"
	// interfaceSuffix follows the path of a library in the pb.NinjaFile of its interface. No clean path contains it.
	interfaceSuffix = "//interface"
)

func isInterface(file *pb.NinjaFile) bool { return strings.HasSuffix(file.Path, interfaceSuffix) }

// findLibrary returns the absolute path of the library whose symbol file edge writes, or "". edge may be nil.
func (d *Driver) findLibrary(edge *ninja.Edge) string {
	if edge == nil || edge.Rule.Name != symbolFileRule || len(edge.Inputs) != 1 {
		return ""
	}
	return d.getFile(edge.Inputs[0]).Path
}

// listLinkedLibraries returns pb.NinjaEdge.LinkedLibraries.
func (d *Driver) listLinkedLibraries(edge *ninja.Edge) (libraries []string) {
	for _, input := range edge.ImplicitInputs {
		if library := d.findLibrary(input.Producer); library != "" {
			libraries = append(libraries, library)
		}
	}
	return libraries
}

// examineInterfaces makes the interface of each library with a symbol file a dependency.
func (d *Driver) examineInterfaces() {
	var files []*pb.NinjaFile
	for _, edge := range d.graph.Edges {
		if library := d.findLibrary(edge); library != "" {
			index := d.state.addFile(library + interfaceSuffix)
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

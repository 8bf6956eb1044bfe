package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
)

const (
	// A source file has a log-normal number of template instantiations. Each takes about 0.27 s to compile, and the headers 0.3 s.
	instantiationMu, instantiationSigma, maxInstantiationCount = 0.45, 1.1, 44
	// Each source file includes a few of the project's headers, some of which are far more popular than others.
	headerCount, includeCount = 200, 8
)

const commonHeader = `#pragma once
#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "version.h"

// Returns first_key + 7.
template <class Record> uint64_t FindLargestKey(uint64_t first_key) {
  std::vector<Record> records;
  for (uint64_t index = 0; index < 8; index++) records.push_back(Record{first_key + index});
  std::sort(records.begin(), records.end(), [](const Record &a, const Record &b) { return a.key > b.key; });
  return records.front().key;
}
`

const manifestRules = `rule version
  command = echo '#define VERSION 1' >$out
rule compile
  command = g++ -O2 -g -fPIC -I. -I../include -MD -MF $out.d -c $in -o $out
  depfile = $out.d
  deps = gcc
rule library
  command = g++ -shared -o $out $in
rule program
  command = g++ -o $out $in '-Wl,-rpath,$$ORIGIN'
build version.h: version
`

// project is a generated C++ project with shared libraries and one program, which prints a sum over all its source files.
type project struct {
	directory               string
	fileCount, libraryCount int
	// expectedSum is what the program prints.
	expectedSum uint64
	// outputs is relative to the build directory.
	outputs []string
	// editedFile is a source file of median size, and editCount the number of its edits.
	editedFile string
	editCount  uint64
}

func (p *project) getBuildDirectory() string { return filepath.Join(p.directory, "build") }

// generateFiles writes the project. No file but the common header is the same for two seeds, so a new seed gives a cold cache.
func (p *project) generateFiles(seed uint64) error {
	random := rand.New(rand.NewPCG(seed, 0))
	files := map[string]string{"include/common.h": commonHeader}
	headerKeys := make([]uint64, headerCount)
	for index := range headerKeys {
		headerKeys[index] = uint64(random.Uint32())
		files[fmt.Sprintf("include/module%d/keys%d.h", index%10, index)] = fmt.Sprintf("#pragma once\n#include \"common.h\"\nconstexpr uint64_t kKey%d = %d;\n", index, headerKeys[index])
	}
	popularity := rand.NewZipf(random, 1.1, 1, headerCount-1)
	var manifest, declarations, calls, libraries strings.Builder
	manifest.WriteString(manifestRules)
	for library := range p.libraryCount {
		var objects strings.Builder
		for file := library; file < p.fileCount; file += p.libraryCount {
			name := fmt.Sprintf("library%d/unit%d", library, file)
			instantiationCount := min(int(math.Exp(instantiationMu+instantiationSigma*random.NormFloat64())), maxInstantiationCount)
			if p.editedFile == "" || instantiationCount == 1 {
				p.editedFile = "src/" + name + ".cc"
			}
			files["src/"+name+".cc"] = p.formatSource(file, instantiationCount, headerKeys, popularity)
			fmt.Fprintf(&manifest, "build %s.o: compile ../src/%s.cc || version.h\n", name, name)
			fmt.Fprintf(&objects, " %s.o", name)
			fmt.Fprintf(&declarations, "unsigned long AddUnit%d();\n", file)
			fmt.Fprintf(&calls, "AddUnit%d,\n", file)
			p.outputs = append(p.outputs, name+".o")
		}
		fmt.Fprintf(&manifest, "build lib%d.so: library%s\n", library, &objects)
		fmt.Fprintf(&libraries, " lib%d.so", library)
		p.outputs = append(p.outputs, fmt.Sprintf("lib%d.so", library))
	}
	files["src/main.cc"] = fmt.Sprintf("#include <cstdio>\n%sunsigned long (*units[])() = {\n%s};\n"+
		"int main() {\n  unsigned long sum = %d;\n  for (auto unit : units) sum += unit();\n  printf(\"%%lu\\n\", sum);\n}\n", &declarations, &calls, seed)
	files["build/build.ninja"] = fmt.Sprintf("%sbuild main.o: compile ../src/main.cc\nbuild app: program main.o%s\n", &manifest, &libraries)
	p.expectedSum, p.outputs = p.expectedSum+seed, append(p.outputs, "main.o", "app")
	for name, content := range files {
		path := filepath.Join(p.directory, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(content), 0o644)); err != nil {
			return err
		}
	}
	return nil
}

// formatSource returns source file number file, and adds its value to expectedSum.
func (p *project) formatSource(file, instantiationCount int, headerKeys []uint64, popularity *rand.Zipf) string {
	var source, key, sum strings.Builder
	var keyValue uint64
	for range includeCount {
		header := popularity.Uint64()
		fmt.Fprintf(&source, "#include \"module%d/keys%d.h\"\n", header%10, header)
		fmt.Fprintf(&key, " + kKey%d", header)
		keyValue += headerKeys[header]
	}
	for index := range instantiationCount {
		fmt.Fprintf(&source, "struct Record%d_%d { uint64_t key; };\n", file, index)
		fmt.Fprintf(&sum, " + FindLargestKey<Record%d_%d>(key)", file, index)
		p.expectedSum += keyValue + 7
	}
	p.expectedSum += keyValue
	fmt.Fprintf(&source, "static uint64_t offset;\nunsigned long AddUnit%d() {\n  uint64_t key = 0%s;\n  return offset + key%s;\n}\n", file, &key, &sum)
	return source.String()
}

// editSource raises the program's sum by one.
func (p *project) editSource() error {
	file, err := os.OpenFile(filepath.Join(p.directory, p.editedFile), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	p.editCount, p.expectedSum = p.editCount+1, p.expectedSum+1
	_, err = fmt.Fprintf(file, "static uint64_t edit%d = ++offset;\n", p.editCount)
	return errors.Join(err, file.Close())
}

// cleanBuildDirectory leaves only the manifest, as in a new checkout.
func (p *project) cleanBuildDirectory() error {
	manifestPath := filepath.Join(p.getBuildDirectory(), "build.ninja")
	manifest, err := os.ReadFile(manifestPath)
	if err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(p.getBuildDirectory()), os.Mkdir(p.getBuildDirectory(), 0o755), os.WriteFile(manifestPath, manifest, 0o644))
}

// hashOutputs returns one digest of all outputs, and their total size.
func (p *project) hashOutputs() (digest string, size int64, err error) {
	hash := sha256.New()
	for _, name := range p.outputs {
		file, err := os.Open(filepath.Join(p.getBuildDirectory(), name))
		if err != nil {
			return "", 0, err
		}
		fileSize, err := io.Copy(hash, file)
		if err := errors.Join(err, file.Close()); err != nil {
			return "", 0, err
		}
		size += fileSize
	}
	return fmt.Sprintf("%.8x", hash.Sum(nil)), size, nil
}

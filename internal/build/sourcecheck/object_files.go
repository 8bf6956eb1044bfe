package sourcecheck

import (
	"bytes"
	"context"
	"debug/elf"
	"io/fs"
	"path/filepath"
	"slices"
)

// For a program that Ninja has not built, the object files that remain are the only record of when its sources were compiled.

const objectExtension = ".o"

type objectFile struct {
	path string
	// modifiedNs is as of the listing.
	modifiedNs int64
}

func listObjectFiles(roots []string) (objects []objectFile) {
	for _, root := range roots {
		_ = filepath.WalkDir(root+"/", func(path string, entry fs.DirEntry, err error) error { // The callback returns no error.
			switch {
			case err == nil && entry.IsDir() && (entry.Name() == ".git" || slices.Contains(roots, path)):
				return fs.SkipDir
			case err == nil && entry.Type().IsRegular() && filepath.Ext(path) == objectExtension:
				objects = append(objects, objectFile{path, getModificationTime(path)})
			}
			return nil
		})
	}
	return objects
}

// hasOutdatedObject reports whether one of objects names source and is older than it. It also returns true if ctx ends first.
func hasOutdatedObject(ctx context.Context, objects []objectFile, source fs.FileInfo) bool {
	sourceTime := source.ModTime().UnixNano()
	return slices.ContainsFunc(objects, func(object objectFile) bool {
		return object.modifiedNs < sourceTime && getModificationTime(object.path) < sourceTime && (ctx.Err() != nil || namesSource(object.path, source))
	})
}

// namesSource reports whether the line table of the ELF file at path has the base name of source.
func namesSource(path string, source fs.FileInfo) bool {
	file, err := elf.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	return slices.ContainsFunc(file.Sections, func(section *elf.Section) bool {
		if section.Name != ".debug_line_str" && section.Name != ".debug_line" {
			return false
		}
		content, err := section.Data()
		return err != nil || bytes.Contains(content, []byte(source.Name()+"\x00"))
	})
}

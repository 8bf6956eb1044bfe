package sourcecheck

import (
	"encoding/hex"
	"io/fs"
	"os"
	"path/filepath"

	"allstop/internal/base/pb"
)

// moduleLineage is the result of readLineage for one state of a program's file.
type moduleLineage struct {
	file    fs.FileInfo
	sources map[string]string
}

// loadLineage returns nil if the module of candidate has been replaced, or lacks a record.
func (c *Checker) loadLineage(candidate *pb.SourceCandidate) map[string]string {
	file, err := os.Stat(candidate.Module)
	if err != nil || !file.Mode().IsRegular() || file.ModTime().UnixNano() != candidate.ModuleModifiedNs {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	known := c.lineages[candidate.Module]
	if known.file == nil || !os.SameFile(known.file, file) || !known.file.ModTime().Equal(file.ModTime()) {
		if len(c.lineages)%maxLineageCount == 0 {
			c.lineages = map[string]moduleLineage{}
		}
		known = moduleLineage{file, readLineage(candidate.Module)}
		c.lineages[candidate.Module] = known
	}
	return known.sources
}

// maxLineageCount bounds Checker.lineages.
const maxLineageCount = 16

// matchesLineage reports whether the module of candidate was compiled from source, and only from its present content.
func (c *Checker) matchesLineage(candidate *pb.SourceCandidate, source fs.FileInfo) (isSource bool) {
	for name, digest := range c.loadLineage(candidate) {
		// The names of an action are relative.
		if filepath.IsAbs(name) != (c.config.Workspace == "") {
			continue
		}
		if info, err := os.Stat(filepath.Join(c.config.Workspace, name)); err != nil || !os.SameFile(info, source) {
			continue
		}
		if digest != hex.EncodeToString(candidate.Digest) {
			return false
		}
		isSource = true
	}
	return isSource
}

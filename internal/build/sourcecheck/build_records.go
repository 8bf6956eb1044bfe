package sourcecheck

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"allstop/internal/build/ninjabuild"
	"allstop/internal/language/ninja"
)

// buildRecords holds the manifest and the logs of a Ninja build directory. It is immutable.
type buildRecords struct {
	directory string
	graph     *ninja.Graph
	// sourceTimes is the result of ninjabuild.ReadSourceTimes.
	sourceTimes map[*ninja.Edge]int64
	depsLog     *ninja.DepsLog
	// modificationTimes has the result of getModificationTime for each file that was read.
	modificationTimes map[string]int64
}

// getModificationTime returns 0 if path is missing.
func getModificationTime(path string) int64 {
	info, err := os.Stat(path)
	if err != nil {
		return 0
	}
	return info.ModTime().UnixNano()
}

// loadRecords returns nil if the project has no valid manifest.
func (c *Checker) loadRecords() *buildRecords {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.records != nil && !c.records.hasChangedFile() {
		return c.records
	}
	directory, manifest := c.config.Directory, c.config.Manifest
	if manifest == "" {
		manifest = "build.ninja"
		for getModificationTime(filepath.Join(directory, manifest)) == 0 && directory != filepath.Dir(directory) {
			directory = filepath.Dir(directory)
		}
	}
	c.records = readBuildRecords(directory, manifest)
	return c.records
}

func readBuildRecords(directory, manifest string) *buildRecords {
	r := &buildRecords{directory: directory, modificationTimes: map[string]int64{}}
	graph, err := ninja.ParseManifest(manifest, func(name string) (string, error) {
		content, err := os.ReadFile(ninja.ResolvePath(directory, name))
		return string(content), err
	})
	if r.graph = graph; err != nil {
		return nil
	}
	// The regeneration of a manifest changes the build log too.
	readLog := func(name string) []byte {
		path := ninja.ResolvePath(directory, filepath.Join(graph.LogDirectory, name))
		r.modificationTimes[path] = getModificationTime(path)
		content, _ := os.ReadFile(path) // As for Ninja, a missing or damaged log lacks records.
		return content
	}
	buildLog, _, _ := ninja.ParseBuildLog(string(readLog(".ninja_log")))
	r.sourceTimes = ninjabuild.ReadSourceTimes(directory, graph, buildLog)
	r.depsLog, _, _ = ninja.ParseDepsLog(readLog(".ninja_deps"))
	return r
}

func (r *buildRecords) hasChangedFile() bool {
	for path, modificationTime := range r.modificationTimes {
		if getModificationTime(path) != modificationTime {
			return true
		}
	}
	return false
}

// isSameFile reports whether name, which is a path of the manifest, is a spelling of file.
func (r *buildRecords) isSameFile(name string, file fs.FileInfo) bool {
	if filepath.Base(name) != file.Name() {
		return false
	}
	info, err := os.Stat(ninja.ResolvePath(r.directory, name))
	return err == nil && os.SameFile(info, file)
}

// findProducer returns the edge whose command writes the file at path, or nil. The file may exist only on the pool.
func (r *buildRecords) findProducer(path string) *ninja.Edge {
	file, err := os.Stat(path)
	for _, node := range r.graph.Nodes {
		if node.Producer != nil && !node.Producer.IsPhony() &&
			(filepath.Clean(ninja.ResolvePath(r.directory, node.Path)) == path || err == nil && r.isSameFile(node.Path, file)) {
			return node.Producer
		}
	}
	return nil
}

// hasInput reports whether the manifest or the deps log lists source as an input of the command of edge.
func (r *buildRecords) hasInput(edge *ninja.Edge, source fs.FileInfo) bool {
	inputs := ninja.ListPaths(slices.Concat(edge.Inputs, edge.ImplicitInputs))
	if record := r.depsLog.FindRecord(edge.GetName()); record != nil {
		for id := range record.ListInputs() {
			inputs = append(inputs, r.depsLog.Paths[id])
		}
	}
	return !edge.IsPhony() && slices.ContainsFunc(inputs, func(input string) bool { return r.isSameFile(input, source) })
}

// listReaders returns the edges that have source as an input, among producer and the edges from whose outputs it is built. producer may be nil.
func (r *buildRecords) listReaders(producer *ninja.Edge, source fs.FileInfo) (readers []*ninja.Edge) {
	isVisited := map[*ninja.Edge]bool{nil: true}
	for queue := []*ninja.Edge{producer}; len(queue) > 0; queue = queue[1:] {
		edge := queue[0]
		if isVisited[edge] {
			continue
		}
		if isVisited[edge] = true; r.hasInput(edge, source) {
			readers = append(readers, edge)
		}
		for _, input := range slices.Concat(edge.Inputs, edge.ImplicitInputs) {
			queue = append(queue, input.Producer)
		}
	}
	return readers
}

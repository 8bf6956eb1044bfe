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

// findProducer returns the edge whose command writes the file at path, or nil.
func (r *buildRecords) findProducer(path string) *ninja.Edge {
	file, err := os.Stat(path)
	if err != nil {
		return nil
	}
	for _, node := range r.graph.Nodes {
		if node.Producer != nil && !node.Producer.IsPhony() && r.isSameFile(node.Path, file) {
			return node.Producer
		}
	}
	return nil
}

// getRunTime returns the modification time that no input of the last run of edge exceeded.
func (r *buildRecords) getRunTime(edge *ninja.Edge) int64 {
	if sourceTime, isLogged := r.sourceTimes[edge]; isLogged {
		return sourceTime
	}
	return getModificationTime(ninja.ResolvePath(r.directory, edge.GetName()))
}

// isOutdated reports whether source is an input of edge that has changed since its last run.
func (r *buildRecords) isOutdated(edge *ninja.Edge, source fs.FileInfo) bool {
	if edge.IsPhony() || source.ModTime().UnixNano() <= r.getRunTime(edge) {
		return false
	}
	inputs := ninja.ListPaths(slices.Concat(edge.Inputs, edge.ImplicitInputs))
	if record := r.depsLog.FindRecord(edge.GetName()); record != nil {
		for id := range record.ListInputs() {
			inputs = append(inputs, r.depsLog.Paths[id])
		}
	} else if filepath.Ext(edge.GetName()) == objectExtension && namesSource(ninja.ResolvePath(r.directory, edge.GetName()), source) {
		return true
	}
	return slices.ContainsFunc(inputs, func(input string) bool { return r.isSameFile(input, source) })
}

// hasOutdatedAncestor reports whether isOutdated holds for an edge from whose outputs edge is built.
func (r *buildRecords) hasOutdatedAncestor(edge *ninja.Edge, source fs.FileInfo) bool {
	isVisited := map[*ninja.Edge]bool{nil: true, edge: true}
	for queue := []*ninja.Edge{edge}; len(queue) > 0; queue = queue[1:] {
		for _, input := range slices.Concat(queue[0].Inputs, queue[0].ImplicitInputs) {
			if isVisited[input.Producer] {
				continue
			}
			if r.isOutdated(input.Producer, source) {
				return true
			}
			isVisited[input.Producer], queue = true, append(queue, input.Producer)
		}
	}
	return false
}

package ninjabuild

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"path"
	"sync"

	"allstop/internal/language/ninja"
)

// logs are Ninja's .ninja_log and .ninja_deps.
type logs struct {
	buildFile, depsFile logFile
	build               *ninja.BuildLog
	deps                *ninja.DepsLog
	// lines is nil, or locates the entries that the build log had at the first call of invalidateEntries since it was read or replaced.
	lines map[string]ninja.LogLine
	// depsNodes has the nodes of a prefix of deps.Paths.
	depsNodes []*ninja.Node
	// corruption has, for each log, nil or why a part of it was discarded.
	corruption [2]error
}

// loadLogs reads the logs in logDirectory, which is the value of builddir.
func loadLogs(files *directory, logDirectory string) (*logs, error) {
	newFile := func(name string) logFile {
		return logFile{files: files, name: path.Join(logDirectory, name), isReadOnly: files.isReadOnly}
	}
	l := &logs{buildFile: newFile(".ninja_log"), depsFile: newFile(".ninja_deps")}
	var buildErr, depsErr error
	var loader sync.WaitGroup
	loader.Go(func() { l.corruption[0], buildErr = l.readBuildLog() })
	l.corruption[1], depsErr = l.readDepsLog()
	loader.Wait()
	return l, cmp.Or(buildErr, depsErr)
}

func (l *logs) reportCorruption(printer *statusPrinter) {
	for _, corruption := range l.corruption {
		if corruption != nil {
			printer.printWarning(corruption.Error())
		}
	}
}

func (l *logs) readBuildLog() (corruption, err error) {
	content, err := l.buildFile.readContent()
	l.lines = nil
	l.build, l.buildFile.validSize, corruption = ninja.ParseBuildLog(convertToString(content))
	return corruption, err
}

func (l *logs) readDepsLog() (corruption, err error) {
	content, err := l.depsFile.readContent()
	l.deps, l.depsFile.validSize, corruption = ninja.ParseDepsLog(content)
	l.depsNodes = nil
	return corruption, err
}

// addDepsNodes extends depsNodes to all paths.
func (l *logs) addDepsNodes(graph *ninja.Graph) {
	paths := l.deps.Paths[len(l.depsNodes):]
	if len(paths) == 0 {
		return
	}
	nodes := make([]*ninja.Node, len(paths))
	forEachChunk(len(paths), func(start, end int) {
		for index := start; index < end; index++ {
			nodes[index] = graph.FindNode(paths[index])
		}
	})
	for index, node := range nodes {
		if node == nil {
			nodes[index] = graph.AddNode(paths[index])
		}
	}
	l.depsNodes = append(l.depsNodes, nodes...)
}

// compactLogs rewrites a log that consists mostly of superseded records, or both if isForced is set.
func (l *logs) compactLogs(graph *ninja.Graph, isForced bool) error {
	if l.buildFile.isReadOnly {
		return nil
	}
	findProducer := func(output string) *ninja.Edge {
		if node := graph.FindNode(output); node != nil {
			return node.Producer
		}
		return nil
	}
	if l.build.Version != 0 && (isForced || l.build.NeedsCompaction()) {
		// An output that still exists may belong to another manifest, or to a dyndep file.
		maps.DeleteFunc(l.build.Entries, func(output string, _ ninja.LogEntry) bool {
			return findProducer(output) == nil && l.buildFile.files.statFile(output) == fileStatus{}
		})
		if err := l.buildFile.replaceContent(l.build.EncodeLog()); err != nil {
			return err
		}
	}
	if l.depsFile.validSize == 0 || !isForced && !l.deps.NeedsCompaction() {
		return nil
	}
	content, err := l.deps.EncodeLog(func(output string) bool {
		producer := findProducer(output)
		return producer != nil && producer.HasVariable("deps")
	})
	if err == nil {
		err = l.depsFile.replaceContent(content)
	}
	_, readErr := l.readDepsLog()
	return errors.Join(err, readErr)
}

// prepareBuildLog takes over what a command has done to the log, as CMake and Meson do with `ninja -t restat`,
// and gives a new log the version of the installed Ninja.
func (l *logs) prepareBuildLog() (err error) {
	if l.buildFile.isOutdated() {
		_, err = l.readBuildLog()
	}
	if l.build.Version == 0 {
		l.build.Version = findInstalledLogVersion()
	}
	return err
}

// addEntries must follow prepareBuildLog.
func (l *logs) addEntries(outputs []*ninja.Node, entry ninja.LogEntry) error {
	var header, lines []byte
	if l.buildFile.validSize == 0 {
		header = (&ninja.BuildLog{Version: l.build.Version}).EncodeLog()
	}
	for _, output := range outputs {
		lines = l.build.AddEntry(lines, output.Path, entry)
	}
	err := l.buildFile.appendRecords(header, lines)
	for _, output := range outputs {
		// The line that invalidateEntries has changed is superseded, and gets its text back for the tools that show earlier builds.
		if line, isLocated := l.lines[output.Path]; isLocated && err == nil {
			err = l.buildFile.overwriteContent(line.Offset, line.Text)
			delete(l.lines, output.Path)
		}
	}
	return err
}

// invalidateEntries makes edge out of date for both tools until its next entry, whatever happens to its outputs and to this process.
// The hash 0 matches no command, and the time 0 does the same for a generator, whose hash is ignored. An existing line is changed
// in place, because readers such as ninjatracing take each line for a run, and a falling end time for the start of a build.
func (l *logs) invalidateEntries(edge *ninja.Edge) error {
	if err := l.prepareBuildLog(); err != nil {
		return err
	}
	if l.lines == nil {
		text, err := l.buildFile.files.readText(l.buildFile.name, nil)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		l.lines = ninja.LocateLogLines(text)
	}
	for _, output := range edge.Outputs {
		var err error
		entry, isLogged := l.build.Entries[output.Path]
		entry.TimeNs, entry.CommandHash = 0, 0
		if line, isLocated := l.lines[output.Path]; isLocated && isLogged {
			l.build.Entries[output.Path], err = entry, l.buildFile.overwriteContent(line.Offset, line.FormatInvalidated())
		} else if delete(l.lines, output.Path); isLogged || edge.HasVariable("generator") {
			err = l.addEntries([]*ninja.Node{output}, entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addDeps records the discovered inputs of outputs, to which statuses is parallel.
func (l *logs) addDeps(outputs []*ninja.Node, statuses []fileStatus, inputs []string) (err error) {
	if l.depsFile.isOutdated() {
		_, err = l.readDepsLog()
	}
	var records []byte
	for index := 0; index < len(outputs) && err == nil; index++ {
		records, err = l.deps.AddRecord(records, outputs[index].Path, statuses[index].time, inputs)
	}
	return errors.Join(err, l.depsFile.appendRecords([]byte(ninja.DepsLogHeader), records))
}

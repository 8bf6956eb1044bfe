package ninjabuild

import (
	"bytes"
	"cmp"
	"errors"
	"os"

	"allstop/internal/ninja"
)

// exportRecords adds the edges that have become up to date to Ninja's own logs. Without that, `meson test`
// and `cmake --build`, which run ninja, would build everything again.
func (p *planner) exportRecords() error {
	var steps []*step
	for _, s := range p.steps {
		if s != nil && p.state.Records[s.GetName()].GetNeedsExport() && !s.isPending() && !p.wouldRunAgain(s) {
			steps = append(steps, s)
		}
	}
	if steps == nil {
		return nil
	}
	spellings := make([]string, len(p.state.Files))
	for _, node := range p.graph.Nodes {
		spellings[p.fileIndexes[node.Index]] = node.Path
	}
	buildLogPath, depsLogPath := p.state.directory+"/.ninja_log", p.state.directory+"/.ninja_deps"
	// A log that cannot be read is started again.
	oldBuildLog, _ := os.ReadFile(buildLogPath)
	oldDepsLog, _ := os.ReadFile(depsLogPath)
	var buildLog []byte
	if len(oldBuildLog) == 0 {
		buildLog = []byte(ninja.BuildLogHeader)
	}
	depsLog := ninja.NewDepsLog(oldDepsLog)
	for _, s := range steps {
		record := p.state.Records[s.GetName()]
		buildLog = ninja.AppendBuildLog(buildLog, s.Edge, record.DurationMs, p.scanTime.UnixNano())
		if s.HasVariable("deps") {
			var prerequisites []string
			for index := range decodeIndexes(record.Dependencies) {
				if file := p.state.Files[index]; isRegular(file) && !isInterface(file) {
					prerequisites = append(prerequisites, cmp.Or(spellings[index], file.Path))
				}
			}
			for _, output := range s.Outputs {
				depsLog.AddRecord(output.Path, p.getModificationTime(output.Path), prerequisites)
			}
		}
		record.NeedsExport, p.state.isModified = false, true
	}
	return errors.Join(replaceTail(buildLogPath, bytes.LastIndexByte(oldBuildLog, '\n')+1, buildLog), replaceTail(depsLogPath, depsLog.Offset, depsLog.Addition))
}

func replaceTail(path string, offset int, tail []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	if err = file.Truncate(int64(offset)); err == nil {
		_, err = file.WriteAt(tail, int64(offset))
	}
	return errors.Join(err, file.Close())
}

package ninjabuild

import (
	"context"
	"fmt"
	"slices"

	"allstop/internal/pb"
)

// CheckHostFiles makes the edges out of date that have used a version of a file which no node of pool has any more,
// as after an upgrade of the nodes' compiler. It must precede PrepareRound.
func (d *Driver) CheckHostFiles(ctx context.Context, pool Pool) error {
	var files []*pb.HostFile
	for _, file := range d.state.Files {
		for _, fingerprint := range file.HostFingerprints {
			files = append(files, &pb.HostFile{Path: file.Path, Fingerprint: fingerprint})
		}
	}
	if files == nil {
		return nil
	}
	replaced, err := pool.FindReplacedFiles(ctx, files)
	if err != nil {
		return fmt.Errorf("compare the files of the nodes with those of the last build: %w", err)
	}
	for _, version := range replaced {
		if file := d.state.findFile(version.Path); file != nil {
			file.HostFingerprints = slices.DeleteFunc(file.HostFingerprints, func(fingerprint uint64) bool { return fingerprint == version.Fingerprint })
			file.HostGeneration, d.state.isModified, d.state.UpToDateRequest = d.state.Generation+1, true, nil
		}
	}
	return nil
}

// findHostReason returns why CheckHostFiles has made the edge of record out of date, or "".
func (s *state) findHostReason(record *pb.NinjaRecord) string {
	for _, list := range [][]byte{record.Dependencies, record.FailedLookups} {
		for index := range decodeIndexes(list) {
			if file := s.Files[index]; file.HostGeneration > record.Generation {
				return file.Path + " changed on the nodes"
			}
		}
	}
	return ""
}

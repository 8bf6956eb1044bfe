package ninjabuild

import (
	"cmp"
	"fmt"
	"path"
	"strconv"

	"github.com/klauspost/compress/s2"
	"go.starlark.net/starlark"

	"allstop/internal/interpreter/value"
	"allstop/internal/pb"
)

// report is the value that ninja.star publishes for one edge.
type report struct {
	// edge is nil for the notice that edges are left to another build.
	edge *pb.NinjaEdge
	// precedingCount is the number of successful reports whose changes the command saw.
	precedingCount, durationMs int
	isSuccess, isCached        bool
	changes                    []*pb.TreeEntry
	accessRef                  *pb.ArtifactRef

	// downloadResults gets one value once accesses is filled, and one for each change i, once any content is at getStagingPath(i).
	downloadResults chan error
	stagingPrefix   string
	accesses        pb.AccessList
}

func decodeReport(attachment *pb.Value, round *pb.NinjaRound) (*report, error) {
	decoded, err := value.Codec{}.DecodeValue(attachment)
	fields, isDict := decoded.(*starlark.Dict)
	if err != nil || !isDict || fields.Len() == 0 {
		return &report{}, err
	}
	getField := func(name string) starlark.Value {
		field, _, _ := fields.Get(starlark.String(name)) // A string is hashable.
		return field
	}
	getNumber := func(name string) int {
		number, _ := starlark.AsInt32(getField(name)) // An absent one is 0.
		return number
	}
	index := getNumber("index")
	if index < 0 || index >= len(round.Edges) {
		return nil, fmt.Errorf("the build reported edge %d of %d", index, len(round.Edges))
	}
	accesses, _ := getField("accesses").(value.Artifact)
	changes, isSuccess := getField("changes").(*starlark.Dict)
	r := &report{
		edge: round.Edges[index], precedingCount: getNumber("preceding_count"), durationMs: getNumber("duration_ms"),
		isSuccess: isSuccess, isCached: getField("cached") == starlark.True, accessRef: accesses.Ref,
	}
	if !isSuccess {
		return r, nil
	}
	for key, change := range changes.Entries() {
		entry := &pb.TreeEntry{Kind: &pb.TreeEntry_Deleted{Deleted: true}}
		if entry.Path, _ = starlark.AsString(key); entry.Path != path.Clean(entry.Path) || !containsPath(round.Roots, entry.Path) {
			return nil, fmt.Errorf("%s wrote %s, which is outside the uploaded directories", r.edge.Outputs[0], key)
		}
		switch change := change.(type) {
		case value.Artifact:
			entry.Kind = &pb.TreeEntry_File{File: change.Ref}
		case starlark.String:
			entry.Kind = &pb.TreeEntry_Link{Link: string(change)}
		case starlark.Bool, starlark.Int:
			permissions, _ := starlark.AsInt32(change) // True gives 0.
			entry.Kind, entry.DirectoryPermissions = &pb.TreeEntry_Directory{Directory: true}, uint32(permissions)
		}
		r.changes = append(r.changes, entry)
	}
	return r, nil
}

func (r *report) decodeAccesses(compressed []byte) error {
	encoded, err := s2.Decode(nil, compressed)
	return cmp.Or(err, r.accesses.UnmarshalVT(encoded))
}

func (r *report) getStagingPath(changeIndex int) string {
	return r.stagingPrefix + strconv.Itoa(changeIndex)
}

func (r *report) waitForDownloads() (err error) {
	for range cap(r.downloadResults) {
		err = cmp.Or(err, <-r.downloadResults)
	}
	return err
}

package value

import (
	"encoding/binary"

	"allstop/internal/base/pb"
)

// artifactOrigin selects the lineage record from which a lost artifact is regenerated.
type artifactOrigin struct {
	producer    Thread
	commandHash uint64
}

func getOrigin(ref *pb.ArtifactRef) artifactOrigin {
	return artifactOrigin{NewThread(ref.GetProducer()), ref.GetCommandHash()}
}

type variantKey struct {
	identity Identity
	origin   artifactOrigin
}

// variantTable collects the variants of a value: the handles that equal an earlier one, but have another origin.
type variantTable struct {
	refs []*pb.ArtifactRef
	// refIndexes and refIndexesByHandle hold indexes into refs. The key of the latter counts all earlier handles.
	refIndexes         map[variantKey]int
	refIndexesByHandle map[int]int
	// handleCount counts all handles, and indexCount those up to the last variant.
	handleCount, indexCount int
}

// addHandle records the next handle of the value. firstRef is the first one that equals artifact.
func (t *variantTable) addHandle(artifact Artifact, firstRef *pb.ArtifactRef) {
	t.handleCount++
	origin := getOrigin(artifact.Ref)
	if origin == getOrigin(firstRef) {
		return
	}
	if t.refs == nil {
		t.refIndexes, t.refIndexesByHandle = map[variantKey]int{}, map[int]int{}
	}
	key := variantKey{artifact.GetIdentity(), origin}
	if _, found := t.refIndexes[key]; !found {
		t.refIndexes[key] = len(t.refs)
		t.refs = append(t.refs, artifact.Ref)
	}
	t.refIndexesByHandle[t.handleCount-1], t.indexCount = t.refIndexes[key], t.handleCount
}

func (t *variantTable) estimateSize() int {
	return len(t.refs)*handleSize + t.indexCount*binary.MaxVarintLen32
}

// appendToValue adds the variants to encoded, which has all distinct artifacts.
func (t *variantTable) appendToValue(encoded *pb.Value) {
	encoded.VariantIndexes = make([]uint32, t.indexCount)
	for handleIndex, refIndex := range t.refIndexesByHandle {
		encoded.VariantIndexes[handleIndex] = uint32(len(encoded.Artifacts) + refIndex)
	}
	encoded.Artifacts = append(encoded.Artifacts, t.refs...)
}

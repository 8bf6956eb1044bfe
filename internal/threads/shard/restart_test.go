package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

func TestValueEqualityIgnoresVariantsOfArtifacts(t *testing.T) {
	first, variant, other := &pb.ArtifactRef{Digest: []byte{1}}, &pb.ArtifactRef{Digest: []byte{1}, CommandHash: 2}, &pb.ArtifactRef{Digest: []byte{2}}
	withVariant := &pb.Value{Artifacts: []*pb.ArtifactRef{first, variant}, VariantIndexes: []uint32{0, 1}}
	require.True(t, areValuesEqual(&pb.Value{Artifacts: []*pb.ArtifactRef{first}}, withVariant))
	require.False(t, areValuesEqual(&pb.Value{Artifacts: []*pb.ArtifactRef{other}}, withVariant))
}

package value

import (
	"bytes"
	"encoding/json"
	"math"
	"math/big"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

// noFunctions is the FunctionTable of a program without functions.
type noFunctions struct{ FunctionNames }

func (noFunctions) GetFunction(uint32) starlark.Value { return nil }

var (
	testCodec     = Codec{Functions: noFunctions{}}
	testArtifacts = func() (refs []*pb.ArtifactRef) {
		for index := range 20 {
			refs = append(refs, &pb.ArtifactRef{Digest: []byte{byte(index / 2)}, Executable: index%2 == 0})
		}
		return refs
	}()
)

func generateValue(random *rand.Rand, depth int) starlark.Value {
	if depth == 0 || random.IntN(4) == 0 {
		number := int64(random.Uint64()) >> random.IntN(64)
		scalars := []starlark.Value{
			starlark.None, starlark.Bool(number < 0), starlark.MakeInt64(number), starlark.MakeInt64(math.MinInt64),
			starlark.MakeBigInt(new(big.Int).Lsh(big.NewInt(number), 40)), starlark.Float(math.Float64frombits(uint64(number))),
			starlark.String("é\xff\"" + strconv.Itoa(int(number))), starlark.Bytes("\x00"), Thread{ID: uint32(number), Shard: 2},
			Artifact{testArtifacts[random.IntN(len(testArtifacts))]},
		}
		return scalars[random.IntN(len(scalars))]
	}
	elements, dict, set, fields := starlark.Tuple{}, new(starlark.Dict), new(starlark.Set), starlark.StringDict{}
	for index := range random.IntN(6) {
		element, key := generateValue(random, depth-1), generateValue(random, 0)
		elements, fields[strconv.Itoa(index)] = append(elements, element), element
		_, _ = dict.SetKey(key, element), set.Insert(key) // Scalars are hashable.
	}
	return []starlark.Value{elements, starlark.NewList(elements), dict, set, starlarkstruct.FromStringDict(starlarkstruct.Default, fields)}[random.IntN(5)]
}

func TestValuesSurviveEncodingAndFormatAsInStarlark(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		original := generateValue(random, 4)
		encoded, err := testCodec.EncodeValue(original)
		require.NoError(t, err)
		decoded, err := testCodec.DecodeValue(encoded)
		require.NoError(t, err, original.String())
		text, err := FormatValue(decoded, math.MaxInt, nil)
		require.NoError(t, err)
		require.Equal(t, original.String(), text)
		require.True(t, json.Valid(AppendJSON(nil, decoded)), text)
	}
}

func TestJSONKeepsKeysWithEqualText(t *testing.T) {
	dict := starlark.NewDict(2)
	require.NoError(t, dict.SetKey(starlark.MakeInt(1), starlark.True))
	require.NoError(t, dict.SetKey(starlark.String("2"), starlark.True))
	require.JSONEq(t, `{"1": true, "2": true}`, string(AppendJSON(nil, dict)))
	require.NoError(t, dict.SetKey(starlark.String("1"), starlark.False))
	require.JSONEq(t, `{"1": true, "\"2\"": true, "\"1\"": false}`, string(AppendJSON(nil, dict)))
}

func TestArtifactIdentityIgnoresHints(t *testing.T) {
	var original, relocated starlark.Tuple
	for _, ref := range testArtifacts {
		moved := ref.CloneVT()
		moved.Node, moved.Producer = "node-1", &pb.ThreadRef{Id: 4}
		original, relocated = append(original, Artifact{ref}), append(relocated, Artifact{moved})
	}
	set := new(starlark.Set)
	require.NoError(t, set.InsertAll(append(original, relocated...).Iterate()))
	require.Equal(t, len(testArtifacts), set.Len())

	expected, err := testCodec.EncodeValue(starlark.Tuple{original, original})
	require.NoError(t, err)
	actual, err := testCodec.EncodeValue(starlark.Tuple{original, relocated})
	require.NoError(t, err)
	require.Equal(t, expected.Data, actual.Data)
	require.Equal(t, testArtifacts, expected.Artifacts)
	require.Equal(t, testArtifacts, actual.Artifacts[:actual.VariantIndexes[len(original)]])
}

func TestEqualArtifactsKeepTheirOrigins(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var handles starlark.Tuple
	for range 500 {
		ref := testArtifacts[random.IntN(len(testArtifacts))].CloneVT()
		ref.Producer, ref.CommandHash = &pb.ThreadRef{Id: random.Uint32N(2)}, random.Uint64N(2)
		handles = append(handles, Artifact{ref})
	}
	encoded, err := testCodec.EncodeValue(handles)
	require.NoError(t, err)
	require.LessOrEqual(t, len(encoded.Artifacts), 4*len(testArtifacts))
	decoded, err := testCodec.DecodeValue(encoded)
	require.NoError(t, err)
	for index, handle := range decoded.(starlark.Tuple) {
		require.True(t, handles[index].(Artifact).Ref.EqualVT(handle.(Artifact).Ref), index)
	}
	encoded.VariantIndexes[0] = uint32(len(encoded.Artifacts))
	_, err = testCodec.DecodeValue(encoded)
	require.ErrorIs(t, err, ErrMalformed)
}

func TestEqualArtifactsKeepTheirOriginsAtTheSizeLimit(t *testing.T) {
	padding := starlark.String(make([]byte, limits.ValueSize-2*handleSize))
	encoded, err := testCodec.EncodeValue(starlark.Tuple{Artifact{&pb.ArtifactRef{CommandHash: 1}}, Artifact{&pb.ArtifactRef{CommandHash: 2}}, padding})
	require.NoError(t, err)
	decoded, err := testCodec.DecodeValue(encoded)
	require.NoError(t, err)
	require.Equal(t, uint64(2), decoded.(starlark.Tuple)[1].(Artifact).Ref.CommandHash)
}

func TestValueWithTooManyOriginsIsRefused(t *testing.T) {
	handles := make(starlark.Tuple, limits.ValueSize/handleSize)
	for index := range handles {
		handles[index] = Artifact{&pb.ArtifactRef{CommandHash: uint64(index)}}
	}
	_, err := testCodec.EncodeValue(handles)
	require.ErrorContains(t, err, "262144 artifact handles")
	_, err = testCodec.EncodeValue(handles[:243000])
	require.NoError(t, err)
}

// A rehash has no safe point. All rehashes of a table together allocate about as much as its last one.
func TestDecodedTablesAreNotRehashed(t *testing.T) {
	const keyCount = 110000
	measureAllocation := func(run func()) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		run()
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	set, dict := new(starlark.Set), new(starlark.Dict)
	for table, insertKey := range map[starlark.Value]func(starlark.Value) error{
		set: set.Insert, dict: func(key starlark.Value) error { return dict.SetKey(key, starlark.None) },
	} {
		sizeWithRehashes := measureAllocation(func() {
			for index := range keyCount {
				require.NoError(t, insertKey(starlark.MakeInt(index)))
			}
		})
		encoded, err := testCodec.EncodeValue(table)
		require.NoError(t, err)
		require.Less(t, measureAllocation(func() { _, err = testCodec.DecodeValue(encoded) }), sizeWithRehashes*3/4, table.Type())
		require.NoError(t, err)
	}
}

func TestEncodingLimits(t *testing.T) {
	var nested starlark.Value = starlark.None
	for range limits.ValueDepth {
		nested = starlark.Tuple{nested}
	}
	encoded, err := testCodec.EncodeValue(nested)
	require.NoError(t, err)
	_, err = testCodec.DecodeValue(encoded)
	require.NoError(t, err)
	_, err = testCodec.EncodeValue(starlark.Tuple{nested})
	require.ErrorContains(t, err, "limit of 200 levels")

	var amplified starlark.Value = new(starlark.Dict)
	for range 40 {
		amplified = starlark.Tuple{amplified, amplified}
	}
	_, err = testCodec.EncodeValue(amplified)
	require.ErrorContains(t, err, "bytes of memory")
}

func TestMalformedDataIsRefused(t *testing.T) {
	for problem, data := range map[string][]byte{
		"trailing bytes":           {tagNone, tagNone},
		"truncated data":           {tagFloat, 0},
		"invalid number":           {tagList, 0xff, 0xff, 0xff, 0xff, 0x0f},
		"integer of excess length": {tagPositiveInt, 0},
		"invalid dict key":         {tagDict, 1, tagList, 0, tagNone},
		"invalid set element":      {tagSet, 2, tagNone, tagNone},
		"unsorted struct fields":   {tagStruct, 2, 1, 'a', tagNone, 1, 'a', tagNone},
		"artifact index":           {tagArtifact, 0},
		"unknown function":         {tagFunction, 0},
		"unknown tag":              {0xff},
		"excess nesting":           bytes.Repeat([]byte{tagList, 1}, 1000),
	} {
		_, err := testCodec.DecodeValue(&pb.Value{Data: append([]byte{formatVersion}, data...)})
		require.ErrorIs(t, err, ErrMalformed)
		require.ErrorContains(t, err, problem)
	}
	_, err := testCodec.DecodeValue(&pb.Value{Data: []byte{2, tagNone}})
	require.ErrorContains(t, err, "format version 2, expected 1")
}

// FuzzDecode checks that DecodeValue accepts only canonical encodings.
func FuzzDecode(f *testing.F) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 30 {
		encoded, err := testCodec.EncodeValue(generateValue(random, 2))
		require.NoError(f, err)
		f.Add(encoded.Data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := testCodec.DecodeValue(&pb.Value{Data: data, Artifacts: testArtifacts})
		if err != nil || len(data) == 0 {
			return
		}
		encoded, err := testCodec.EncodeValue(decoded)
		require.NoError(t, err)
		require.Equal(t, data, encoded.Data)
		require.True(t, json.Valid(AppendJSON(nil, decoded)))
	})
}

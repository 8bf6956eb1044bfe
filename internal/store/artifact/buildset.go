package artifact

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"math/bits"
	"slices"
	"unique"

	"allstop/internal/base/ids"
)

// A word of a buildSet is an index and a bitmap of the 64 builds from 64 times that index.
const (
	buildsPerWord = 64
	buildWordSize = 16
)

// buildSet is an immutable set of build ids: a sparse bitmap of words by ascending index. Equal sets
// share their memory, so the files of a workspace that many builds pin hold one set between them.
// The zero value is empty.
type buildSet struct {
	words unique.Handle[string]
}

func newBuildSet(build ids.Build) buildSet {
	return internWords(appendWord(nil, uint64(build)/buildsPerWord, 1<<(build%buildsPerWord)))
}

// collectBuilds returns the set of builds, which it sorts.
func collectBuilds(builds []ids.Build) buildSet {
	var words []byte
	for slices.Sort(builds); len(builds) > 0; {
		index, bitmap := uint64(builds[0])/buildsPerWord, uint64(0)
		for ; len(builds) > 0 && uint64(builds[0])/buildsPerWord == index; builds = builds[1:] {
			bitmap |= 1 << (builds[0] % buildsPerWord)
		}
		words = appendWord(words, index, bitmap)
	}
	return internWords(words)
}

// parseBuildSet is the inverse of getEncoding. It refuses the empty set.
func parseBuildSet(encoded []byte) (buildSet, error) {
	isValid := len(encoded) > 0 && len(encoded)%buildWordSize == 0
	var minIndex uint64
	for rest := string(encoded); isValid && rest != ""; rest = rest[buildWordSize:] {
		index, bitmap := readWord(rest)
		isValid, minIndex = minIndex <= index && index <= math.MaxUint64/buildsPerWord && bitmap != 0, index+1
	}
	if !isValid {
		return buildSet{}, fmt.Errorf("%w: set of builds of %d bytes is empty or malformed", errInvalid, len(encoded))
	}
	return internWords(encoded), nil
}

func internWords(words []byte) buildSet {
	if len(words) == 0 {
		return buildSet{}
	}
	return buildSet{unique.Make(string(words))}
}

func appendWord(words []byte, index, bitmap uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(words, index), bitmap)
}

// readWord returns an index above all others for the empty string.
func readWord(words string) (index, bitmap uint64) {
	if words == "" {
		return math.MaxUint64, 0
	}
	return binary.LittleEndian.Uint64([]byte(words[:8])), binary.LittleEndian.Uint64([]byte(words[8:buildWordSize]))
}

func (s buildSet) isEmpty() bool { return s == buildSet{} }

func (s buildSet) getEncoding() string {
	if s.isEmpty() {
		return ""
	}
	return s.words.Value()
}

func (s buildSet) containsBuild(build ids.Build) bool {
	for words := s.getEncoding(); words != ""; words = words[:len(words)-buildWordSize] {
		if index, bitmap := readWord(words[len(words)-buildWordSize:]); index <= uint64(build)/buildsPerWord {
			return index == uint64(build)/buildsPerWord && bitmap>>(build%buildsPerWord)&1 != 0
		}
	}
	return false
}

// iterateBuilds yields the newest build first.
func (s buildSet) iterateBuilds() iter.Seq[ids.Build] {
	return func(yield func(ids.Build) bool) {
		for words := s.getEncoding(); words != ""; words = words[:len(words)-buildWordSize] {
			for index, bitmap := readWord(words[len(words)-buildWordSize:]); bitmap != 0; {
				position := bits.Len64(bitmap) - 1
				if bitmap &^= 1 << position; !yield(ids.Build(index*buildsPerWord + uint64(position))) {
					return
				}
			}
		}
	}
}

// getNewestBuild returns 0 for the empty set.
func (s buildSet) getNewestBuild() ids.Build {
	for build := range s.iterateBuilds() {
		return build
	}
	return 0
}

func (s buildSet) addBuilds(other buildSet) buildSet {
	switch {
	case s.isEmpty():
		return other
	case other.isEmpty() || s == other:
		return s
	}
	return s.combineWords(other, func(left, right uint64) uint64 { return left | right })
}

func (s buildSet) removeBuilds(other buildSet) buildSet {
	switch {
	case s == other:
		return buildSet{}
	case s.isEmpty() || other.isEmpty():
		return s
	}
	return s.combineWords(other, func(left, right uint64) uint64 { return left &^ right })
}

func (s buildSet) combineWords(other buildSet, combine func(left, right uint64) uint64) buildSet {
	left, right := s.getEncoding(), other.getEncoding()
	words := make([]byte, 0, 32*buildWordSize)
	for left != "" || right != "" {
		leftIndex, _ := readWord(left)
		rightIndex, _ := readWord(right)
		index := min(leftIndex, rightIndex)
		if bitmap := combine(takeBitmap(&left, index), takeBitmap(&right, index)); bitmap != 0 {
			words = appendWord(words, index, bitmap)
		}
	}
	return internWords(words)
}

// takeBitmap removes the first word if it has index, and returns its bitmap. Otherwise it returns 0.
func takeBitmap(words *string, index uint64) uint64 {
	firstIndex, bitmap := readWord(*words)
	if firstIndex != index {
		return 0
	}
	*words = (*words)[buildWordSize:]
	return bitmap
}

// memoizeSets returns a function that calls compute once for each distinct set. A pass over all objects meets few.
func memoizeSets[Result any](compute func(buildSet) Result) func(buildSet) Result {
	results := map[buildSet]Result{}
	return func(set buildSet) Result {
		result, found := results[set]
		if !found {
			result = compute(set)
			results[set] = result
		}
		return result
	}
}

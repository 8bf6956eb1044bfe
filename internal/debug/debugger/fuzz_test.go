package debugger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzFilterSurvivesFormatting(f *testing.F) {
	f.Add("hit name=a*,b label=os=linux id=1", "ab")
	f.Add(`(\* file=[`, "\xff")
	f.Fuzz(func(t *testing.T, text, name string) {
		filter, err := ParseFilter(text)
		if err != nil {
			return
		}
		reparsed, err := ParseFilter(filter.String())
		require.NoError(t, err)
		thread := &Thread{Name: name, Frames: []Frame{{Function: name}}}
		require.Equal(t, filter.MatchesThread(thread), reparsed.MatchesThread(thread))
	})
}

package userfilecache

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRelayReturnsAnEmptyAnswerOfTheClient(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := NewRelay().AnswerQuery(ctx, "node-0", nil, func(context.Context, []byte) ([]byte, error) { return nil, nil })
	require.NoError(t, err)
}

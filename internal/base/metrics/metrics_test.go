package metrics

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestServeReportsHealthAndMetrics(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var healthy atomic.Bool
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() {
		result <- serveListener(ctx, listener, func() error {
			if !healthy.Load() {
				return errors.New("no quorum")
			}
			return nil
		})
	}()
	checkResponse := func(path string, expectedCode int, expectedText string) {
		response, err := http.Get("http://" + listener.Addr().String() + path)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, expectedCode, response.StatusCode)
		require.Contains(t, string(body), expectedText)
	}

	checkResponse("/healthz", http.StatusServiceUnavailable, "no quorum")
	healthy.Store(true)
	checkResponse("/healthz", http.StatusOK, "ok")
	checkResponse("/metrics", http.StatusOK, "go_goroutines")
	require.ErrorContains(t, ServeMetrics(ctx, listener.Addr().String(), nil), "listen for metrics")

	cancel()
	require.NoError(t, <-result)
}

package userfiles

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"allstop/internal/base/filestamp"
)

func TestWriteThroughAMappingChangesTheFact(t *testing.T) {
	config := newTestConfig(t)
	path := config.Roots[0] + "/state"
	require.NoError(t, os.WriteFile(path, []byte("INIT"), 0o644))
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	mapping, err := unix.Mmap(int(file.Fd()), 0, 4, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	copy(mapping, "GOOD")
	require.Eventually(t, func() bool { return !filestamp.ReadStamp(path).IsRacy() }, time.Minute, filestamp.FineResolution)
	server := NewServer(config)
	proof := queryFact(t, server, path).Proof
	require.NoError(t, server.Close())
	copy(mapping, "FAIL")
	require.NoError(t, unix.Munmap(mapping))
	require.NotEqual(t, proof, queryFact(t, server, path).Proof)
	require.NotEqual(t, proof, queryFact(t, NewServer(config), path).Proof)
}

package userfiles

import (
	"errors"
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
	server := startServer(t, config)
	proof := queryFact(t, server, path).Proof
	require.NoError(t, server.Close())
	copy(mapping, "FAIL")
	require.NoError(t, unix.Munmap(mapping))
	require.NotEqual(t, proof, queryFact(t, server, path).Proof)
	require.NotEqual(t, proof, queryFact(t, startServer(t, config), path).Proof)
}

func TestMappedWriteOnATmpfsChangesTheFact(t *testing.T) {
	directory, err := os.MkdirTemp("/dev/shm", "allstop-test") //nolint:usetesting // It must be on a tmpfs.
	if err != nil {
		t.Skip(err)
	}
	defer os.RemoveAll(directory)
	path, server := directory+"/state", startServer(t, Config{Roots: []string{directory}})
	require.NoError(t, os.WriteFile(path, []byte("GOOD"), 0o644))
	require.Eventually(t, func() bool { return !filestamp.ReadStamp(path).IsRacy() }, time.Minute, filestamp.FineResolution)
	proof := queryFact(t, server, path).Proof
	require.NotEmpty(t, proof)
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	mapping, err := unix.Mmap(int(file.Fd()), 0, 4, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	require.Equal(t, "GOOD", string(mapping))
	copy(mapping, "FAIL")
	require.NoError(t, errors.Join(unix.Munmap(mapping), file.Close()))
	require.NotEqual(t, proof, queryFact(t, server, path).Proof)
}

package harness

import (
	"crypto/rand"
	"encoding/json"
	"io"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"
)

// WriteSlowConfig returns the path of a client configuration whose connections carry bytesPerSecond in each
// direction. The rest of what is sent waits in the buffers of the sockets, as it does before a slow link.
func (c *Cluster) WriteSlowConfig(bytesPerSecond int) string {
	content, err := os.ReadFile(c.ConfigPath)
	require.NoError(c.t, err)
	config := DecodeJSON[map[string]any](c.t, content)
	addresses := config["controllers"].([]any)
	for index, address := range addresses {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(c.t, err)
		c.t.Cleanup(func() { listener.Close() })
		addresses[index] = listener.Addr().String()
		go forwardSlowly(listener, address.(string), bytesPerSecond)
	}
	content, err = json.Marshal(config)
	require.NoError(c.t, err)
	path := filepath.Join(c.t.TempDir(), "slow.json")
	require.NoError(c.t, os.WriteFile(path, content, 0o600))
	return path
}

func forwardSlowly(listener net.Listener, address string, bytesPerSecond int) {
	copySlowly := func(destination, source net.Conn) {
		defer destination.Close()
		for buffer := make([]byte, 8<<10); ; {
			size, err := source.Read(buffer)
			time.Sleep(time.Duration(size) * time.Second / time.Duration(bytesPerSecond))
			if _, writeErr := destination.Write(buffer[:size]); err != nil || writeErr != nil {
				return
			}
		}
	}
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		if server, err := net.Dial("tcp", address); err != nil {
			client.Close()
		} else {
			go copySlowly(server, client)
			go copySlowly(client, server)
		}
	}
}

// WriteRandomFile puts a file of size random bytes, called name, into the workspace of program.
func (c *Cluster) WriteRandomFile(program, name string, size int64) {
	content, err := io.ReadAll(io.LimitReader(rand.Reader, size))
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(filepath.Join(filepath.Dir(program), name), content, 0o644))
}

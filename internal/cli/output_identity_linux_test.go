package cli

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOutputFileKeepsItsLinksAndDescriptors(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "trace"))
	require.NoError(t, err)
	defer file.Close()
	descriptorPath := fmt.Sprint("/proc/self/fd/", file.Fd())
	require.NoError(t, os.Link(file.Name(), file.Name()+".hard"))
	require.NoError(t, os.Symlink(descriptorPath, file.Name()+".symbolic"))
	for _, expected := range []string{"first", "a longer text", "short", ""} {
		require.NoError(t, writeOutputFile(file.Name()+".symbolic", []byte(expected)))
		for _, path := range []string{file.Name(), file.Name() + ".hard", descriptorPath} {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, expected, string(content), path)
		}
	}
}

func TestOutputFileKeepsItsACL(t *testing.T) {
	const attributeName, undefinedID = "system.posix_acl_access", 1<<32 - 1
	path := filepath.Join(t.TempDir(), "report")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	// Version 2, then the tag with its permissions and the id of user::rw-, user:4321:r--, group::---, mask::r-- and other::---.
	expected, err := binary.Append(nil, binary.LittleEndian, []uint32{2, 0x60001, undefinedID, 0x40002, 4321, 0x4, undefinedID, 0x40010, undefinedID, 0x20, undefinedID})
	require.NoError(t, err)
	if err := unix.Setxattr(path, attributeName, expected, 0); err != nil {
		t.Skipf("the test needs a file system with ACLs: %v", err)
	}
	require.NoError(t, writeOutputFile(path, []byte("text")))
	actual := make([]byte, len(expected))
	_, err = unix.Getxattr(path, attributeName, actual)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

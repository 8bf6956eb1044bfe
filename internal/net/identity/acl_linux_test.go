package identity

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestKeyThatAGroupCanReadIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.pem")
	require.NoError(t, WriteCredentials(path, issueBundle(t, createTestAuthority(t), RoleNode, "node-1")))
	require.NoError(t, os.Chmod(path, 0o640))
	_, err := LoadCredentials(path)
	require.ErrorContains(t, err, "exposes its private key to a group")

	for groupPermissions, isAccepted := range map[uint16]bool{0: true, 4: false} {
		list := binary.LittleEndian.AppendUint32(nil, 2)
		// The owner, one named user, the owning group, the mask and all others.
		for _, entry := range [][2]uint16{{0x01, 6}, {0x02, 4}, {aclOwningGroup, groupPermissions}, {0x10, 4}, {0x20, 0}} {
			list = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(list, entry[0]), entry[1])
			list = binary.LittleEndian.AppendUint32(list, uint32(os.Getuid()))
		}
		err := unix.Setxattr(path, "system.posix_acl_access", list, 0)
		if errors.Is(err, unix.ENOTSUP) {
			t.Skip("the file system has no access control lists")
		}
		require.NoError(t, err)
		_, err = LoadCredentials(path)
		require.Equal(t, isAccepted, err == nil, "group permissions %d: %v", groupPermissions, err)
	}
}

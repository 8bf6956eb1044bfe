package clientagent

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"allstop/internal/base/durablefile"
)

// The message of a logpoint in a local process reaches its debugger through the coordinator, in order with the stops. It quotes
// memory, which stays on this machine, so it is encrypted with a key that only this account can read here.

const messageKeySize = 32

// unreadableMessageNotice replaces a message that this account on this machine has not sealed.
const unreadableMessageNotice = "(only a debugger of the same account on the client's machine can read this message)"

var loadMessageCipher = sync.OnceValues(func() (cipher.AEAD, error) {
	directory, err := os.UserCacheDir()
	if err != nil {
		return nil, err
	}
	path, key := filepath.Join(directory, "allstop", "logpoint.key"), make([]byte, messageKeySize)
	rand.Read(key)
	if err = os.MkdirAll(filepath.Dir(path), 0o700); err == nil {
		err = durablefile.CreateFile(path, key, 0o600)
	}
	if errors.Is(err, fs.ErrExist) {
		key, err = os.ReadFile(path)
	}
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
})

// sealMessage never returns an empty result. Without a key, nobody can open it.
func sealMessage(text string) []byte {
	aead, err := loadMessageCipher()
	if err != nil {
		slog.Warn("cannot load the key for the messages of logpoints", "error", err)
		return []byte{0}
	}
	return aead.Seal(nil, nil, []byte(text), nil)
}

// OpenMessage returns the text of a log line of ids.ClientShard, or unreadableMessageNotice.
func OpenMessage(sealed []byte) string {
	aead, err := loadMessageCipher()
	if err != nil {
		return "(cannot load the key for this message: " + err.Error() + ")"
	}
	text, err := aead.Open(nil, nil, sealed, nil)
	if err != nil {
		return unreadableMessageNotice
	}
	return string(text)
}

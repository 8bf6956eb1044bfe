package poolsession

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"allstop/internal/client"
	"allstop/internal/client/clientagent"
)

const (
	// withheldDirectoryName has one subdirectory, with withheldLogName, for each build that has withheld output.
	withheldDirectoryName = "withheld"
	withheldLogName       = "output.log"
	withheldLogRetention  = 7 * 24 * time.Hour
)

// withheldLog is the file on the client with the messages that outputPolicy keeps from the pool. A detached client prints them nowhere.
type withheldLog struct {
	mutex sync.Mutex
	// path is empty until the first message.
	path string
}

// withholdMessage saves the message of the task taskName on the client, and returns the notice that the pool gets instead.
func (s *Session) withholdMessage(taskName, message string) string {
	s.withheldLog.mutex.Lock()
	defer s.withheldLog.mutex.Unlock()
	if err := s.appendWithheldText(fmt.Sprintf("[%s]\n%s\n", taskName, message)); err != nil {
		return clientagent.WithheldOutputNotice + "\nThe client could not save it: " + strings.ToValidUTF8(err.Error(), "\uFFFD")
	}
	return clientagent.WithheldOutputNotice + "\nThe client has saved it in " + strings.ToValidUTF8(s.withheldLog.path, "\uFFFD")
}

func (s *Session) appendWithheldText(text string) error {
	if s.withheldLog.path == "" {
		buildID := client.FormatBuildID(s.id)
		directory, err := os.UserCacheDir()
		if err == nil {
			directory, err = createExcludedDirectory(filepath.Join(directory, "allstop", withheldDirectoryName), buildID)
		}
		if err != nil {
			// This is only the fallback, because an .allstopignore in the project withholds the output of later builds too.
			if directory, err = createExcludedDirectory(s.getStatePath(withheldDirectoryName), buildID); err != nil {
				return err
			}
		}
		removeExpiredLogs(filepath.Dir(directory))
		s.withheldLog.path = filepath.Join(directory, withheldLogName)
	}
	file, err := os.OpenFile(s.withheldLog.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString(text)
	return errors.Join(err, file.Close())
}

// createExcludedDirectory returns a new directory in parent whose files no client sends to a pool.
func createExcludedDirectory(parent, prefix string) (string, error) {
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return "", err
	}
	// A client caches the rules of a directory, so they must exist before the directory has its final name.
	temporaryPath, err := os.MkdirTemp(parent, prefix+"-*.tmp")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(temporaryPath)
	if err := os.WriteFile(filepath.Join(temporaryPath, ".allstopignore"), []byte("*\n"), 0o600); err != nil {
		return "", err
	}
	directory := strings.TrimSuffix(temporaryPath, ".tmp")
	return directory, os.Rename(temporaryPath, directory)
}

// removeExpiredLogs ignores errors, because a log that stays takes only space.
func removeExpiredLogs(parent string) {
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		directory := filepath.Join(parent, entry.Name())
		if info, err := os.Stat(filepath.Join(directory, withheldLogName)); err == nil && time.Since(info.ModTime()) > withheldLogRetention {
			_ = os.RemoveAll(directory)
		}
	}
}

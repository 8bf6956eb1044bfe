package sourcecheck

import (
	"crypto/sha256"
	"encoding/gob"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"allstop/internal/base/limits"
)

// recordLifetime is the time for which a record stays after a build has last written or read it.
const recordLifetime = 30 * 24 * time.Hour

// compilationRecord says from what a compiler or linker has made one object or program. Its file is named after the digest of that output.
type compilationRecord struct {
	// Sources has the digest of each source by its name. A source with the digest "" had not been modified after TimeNs.
	Sources map[string]string
	TimeNs  int64
	// Objects has the digests of the inputs that have debug information themselves.
	Objects []string
}

// getRecordDirectory removes the expired records at its first call.
var getRecordDirectory = sync.OnceValues(func() (string, error) {
	directory, err := os.UserCacheDir()
	directory = filepath.Join(directory, "allstop", "compilations")
	if err == nil {
		go removeExpiredRecords(directory)
	}
	return directory, err
})

// removeExpiredRecords ignores errors. What stays takes only space.
func removeExpiredRecords(directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > recordLifetime {
			_ = os.Remove(filepath.Join(directory, entry.Name()))
		}
	}
}

func computeDigest(content io.Reader) (string, error) {
	hash := sha256.New()
	_, err := io.Copy(hash, content)
	return hex.EncodeToString(hash.Sum(nil)), err
}

func computeFileDigest(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return computeDigest(file)
}

// RecordCompilation notes that a command has made outputs from inputs, none of which had been modified after inputTime. All paths are absolute.
// After an error, frames lack their source text.
func RecordCompilation(outputs, inputs []string, inputTime time.Time) error {
	return recordOutputs(outputs, inputs, inputTime.UnixNano(), func(path string, record *compilationRecord) (err error) {
		record.Sources[path] = ""
		return nil
	})
}

// RecordAction is RecordCompilation for a command whose inputs in directory include copies of the files of workspace, under the same names.
// It leaves out the sources that canSendFile refuses.
func RecordAction(outputs, inputs []string, directory, workspace string, canSendFile func(path string) bool) error {
	return recordOutputs(outputs, inputs, 0, func(path string, record *compilationRecord) (err error) {
		name, _ := filepath.Rel(directory, path) // Both paths are absolute.
		if info, statErr := os.Stat(filepath.Join(workspace, name)); statErr == nil && info.Size() <= limits.NativeSourceSize && canSendFile(path) {
			record.Sources[name], err = computeFileDigest(path)
		}
		return err
	})
}

func recordOutputs(outputs, inputs []string, timeNs int64, addSource func(path string, record *compilationRecord) error) error {
	var outputDigests []string
	for _, path := range outputs {
		digest, err := identifyOutput(path)
		if err != nil {
			return err
		} else if digest != "" {
			outputDigests = append(outputDigests, digest)
		}
	}
	if len(outputDigests) == 0 {
		return nil
	}
	record := &compilationRecord{Sources: map[string]string{}, TimeNs: timeNs}
	for _, path := range inputs {
		if !isObjectName(path) {
			if err := addSource(path, record); err != nil {
				return err
			}
			continue
		}
		digests, err := identifyObjects(path)
		if record.Objects = append(record.Objects, digests...); err != nil {
			return err
		}
	}
	var err error
	for _, digest := range outputDigests {
		// An action that copies an object must not replace the record of its compilation.
		if !slices.Contains(record.Objects, digest) {
			err = errors.Join(err, writeRecord(digest, record))
		}
	}
	return err
}

// writeRecord does not sync, since a truncated record cannot be decoded.
func writeRecord(digest string, record *compilationRecord) error {
	directory, err := getRecordDirectory()
	if err == nil {
		err = os.MkdirAll(directory, 0o700)
	}
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(directory, "partial-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(gob.NewEncoder(file).Encode(record), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), filepath.Join(directory, digest))
}

func readRecord(digest string) (*compilationRecord, error) {
	directory, err := getRecordDirectory()
	if err != nil {
		return nil, err
	}
	file, err := os.Open(filepath.Join(directory, digest))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	record := &compilationRecord{}
	return record, errors.Join(gob.NewDecoder(file).Decode(record), os.Chtimes(file.Name(), time.Time{}, time.Now()))
}

// readLineage returns the records of the program at path and of all its objects, or nil if one is missing. That object could have any text of any source.
func readLineage(path string) (records []*compilationRecord) {
	digest, err := computeFileDigest(path)
	if err != nil {
		return nil
	}
	isVisited := map[string]bool{}
	for queue := []string{digest}; len(queue) > 0; queue = queue[1:] {
		if isVisited[queue[0]] {
			continue
		}
		record, err := readRecord(queue[0])
		if err != nil {
			return nil
		}
		isVisited[queue[0]], records, queue = true, append(records, record), append(queue, record.Objects...)
	}
	return records
}

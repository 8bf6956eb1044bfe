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

	"allstop/internal/base/filestamp"
	"allstop/internal/base/limits"
)

// recordLifetime is the time for which a record stays after a build has last written or read it.
const recordLifetime = 30 * 24 * time.Hour

// compilationRecord says from what a compiler or linker has made one object or program. Its file is named after the digest of that output.
type compilationRecord struct {
	// Sources has the digest of each source by its name.
	Sources map[string]string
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

// sourceDigests saves each compilation the reading of the headers that others have included.
var sourceDigests = filestamp.Cache[string]{MaxCount: 1 << 16}

// RecordCompilation notes that a command has made outputs from inputs. All paths are absolute. hasChanged reports whether an input
// with stamp differs from what the command has read. After an error, frames lack their source text.
func RecordCompilation(outputs, inputs []string, hasChanged func(path string, stamp filestamp.Stamp) bool) error {
	return recordOutputs(outputs, inputs, func(path string, record *compilationRecord) (err error) {
		switch stamp := filestamp.ReadStamp(path); {
		case stamp.IsRegular() && stamp.Size <= limits.NativeSourceSize:
			record.Sources[path], err = sourceDigests.ComputeValue(path, stamp, func(file *os.File) (string, error) { return computeDigest(file) })
			if err == nil && hasChanged(path, stamp) {
				err = filestamp.ErrChanged
			}
		case stamp.IsLink():
			// Debug information names the link, which may later lead to another source.
			if info, statErr := os.Stat(path); statErr == nil && info.Mode().IsRegular() && info.Size() <= limits.NativeSourceSize {
				record.Sources[path], err = computeFileDigest(path)
			}
		}
		return err
	})
}

// RecordAction is RecordCompilation for a command whose inputs in directory include copies of the files of workspace, under the same names.
// It leaves out the sources that canSendFile refuses.
func RecordAction(outputs, inputs []string, directory, workspace string, canSendFile func(path string) bool) error {
	return recordOutputs(outputs, inputs, func(path string, record *compilationRecord) (err error) {
		name, _ := filepath.Rel(directory, path) // Both paths are absolute.
		if info, statErr := os.Stat(filepath.Join(workspace, name)); statErr == nil && info.Size() <= limits.NativeSourceSize && canSendFile(path) {
			record.Sources[name], err = computeFileDigest(path)
		}
		return err
	})
}

func recordOutputs(outputs, inputs []string, addSource func(path string, record *compilationRecord) error) error {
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
	record := &compilationRecord{Sources: map[string]string{}}
	for _, path := range inputs {
		if !isObjectFile(path) {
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

// readLineage returns the digest of each source of the program at path, or "" for one of which it has several texts. It returns nil if
// the record of an object is missing. That object could have any text of any source.
func readLineage(path string) map[string]string {
	digest, err := computeFileDigest(path)
	if err != nil {
		return nil
	}
	sources, isVisited := map[string]string{}, map[string]bool{}
	for queue := []string{digest}; len(queue) > 0; queue = queue[1:] {
		if isVisited[queue[0]] {
			continue
		}
		record, err := readRecord(queue[0])
		if err != nil {
			return nil
		}
		for name, digest := range record.Sources {
			if other, isKnown := sources[name]; isKnown && other != digest {
				digest = ""
			}
			sources[name] = digest
		}
		isVisited[queue[0]], queue = true, append(queue, record.Objects...)
	}
	return sources
}

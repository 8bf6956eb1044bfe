package dump

import (
	"archive/zip"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"google.golang.org/protobuf/proto"

	"allstop/internal/base/durablefile"
	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
	"allstop/internal/debug/replay"
	"allstop/internal/threads/tieredlog"
)

const (
	// fileVersion is the version of pb.Dump, and of the numbering of statements that its recordings use.
	fileVersion      = 1
	contentEntryName = "dump"
	// maxContentSize is the limit of a protocol buffer message.
	maxContentSize = 1<<31 - 1
)

func formatEntryName(ref *pb.ArtifactRef) string { return fmt.Sprintf("artifacts/%x", ref.GetDigest()) }

// WriteFile replaces the file at path with the dump, every artifact that replay can need, and otherArtifacts.
// Only its owner may read the file.
func (d *Dump) WriteFile(ctx context.Context, path string, otherArtifacts ...*pb.ArtifactRef) error {
	return durablefile.ReplaceFileWith(path, 0o600, func(file io.Writer) error {
		w := &fileWriter{dump: d, archive: zip.NewWriter(file), isWritten: map[string]bool{}}
		// Concatenation merges messages, which avoids a copy of the content.
		encoded, err := proto.Marshal(d.Content)
		version, _ := proto.Marshal(&pb.Dump{FormatVersion: fileVersion})
		if encoded = append(encoded, version...); len(encoded) > maxContentSize {
			err = fmt.Errorf("the threads and messages have %d bytes, which exceeds the limit of %d", len(encoded), maxContentSize)
		}
		if err == nil {
			err = w.writeEntry(contentEntryName, zip.Deflate, encoded)
		}
		if err == nil {
			err = w.copyArtifacts(ctx, otherArtifacts)
		}
		return errors.Join(err, w.archive.Close())
	})
}

type fileWriter struct {
	dump *Dump

	mutex     sync.Mutex
	archive   *zip.Writer
	isWritten map[string]bool
	size      int64
}

func (w *fileWriter) writeEntry(name string, method uint16, content []byte) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isWritten[name] {
		return nil
	}
	if w.size += int64(len(content)); w.size > limits.DumpSize {
		return fmt.Errorf("the dump has at least %d bytes, which exceeds the limit of %d", w.size, int64(limits.DumpSize))
	}
	entry, err := w.archive.CreateHeader(&zip.FileHeader{Name: name, Method: method})
	if w.isWritten[name] = true; err == nil {
		_, err = entry.Write(content)
	}
	return err
}

// copyArtifact is a replay.ArtifactReader that also adds the artifact to the file. Segments are compressed already.
func (w *fileWriter) copyArtifact(ctx context.Context, ref *pb.ArtifactRef) ([]byte, error) {
	content, err := w.dump.readArtifact(ctx, ref)
	if err != nil {
		return nil, err
	}
	return content, w.writeEntry(formatEntryName(ref), zip.Store, content)
}

func (w *fileWriter) copyArtifacts(ctx context.Context, refs []*pb.ArtifactRef) error {
	content := w.dump.Content
	if manifest := content.Program.GetWorkspace(); manifest != nil {
		refs = append(refs, manifest)
	}
	if _, err := FetchAll(ctx, refs, w.copyArtifact); err != nil {
		return err
	}
	replayer, err := replay.New(ctx, content.Program, w.copyArtifact)
	if err != nil {
		return err
	}
	copyHistory := func(ctx context.Context, recording *pb.ThreadRecording) (_ struct{}, err error) {
		if timeline, notStartedErr := replayer.NewTimeline(recording); notStartedErr == nil {
			err = timeline.ReadArtifacts(ctx)
		}
		return struct{}{}, err
	}
	if _, err := FetchAll(ctx, content.Threads, copyHistory); err != nil {
		return err
	}
	_, err = FetchAll(ctx, content.Archives, func(ctx context.Context, archive *pb.RecordingArchive) (_ struct{}, err error) {
		reader := tieredlog.NewReader(archive.Log, replay.NewSegmentStore(ctx, w.copyArtifact))
		for index := 0; index < len(archive.Offsets) && err == nil; index++ {
			recording := &pb.ThreadRecording{}
			if _, err = reader.ReadEntry(archive.Offsets[index], recording); err == nil {
				_, err = copyHistory(ctx, recording)
			}
		}
		return struct{}{}, err
	})
	return err
}

// OpenFile verifies the checksums of the whole file at path, and reads all but its artifacts.
func OpenFile(path string) (*Dump, error) {
	archive, err := zip.OpenReader(path)
	if _, isFileError := errors.AsType[*fs.PathError](err); isFileError {
		return nil, err
	}
	if err != nil {
		return nil, fmt.Errorf("%s is truncated or damaged, or is not a dump of allstop: %w", path, err)
	}
	content, err := readContent(&archive.Reader)
	if err != nil {
		err = fmt.Errorf("%s is damaged, or is not a dump of allstop: %w", path, err)
	} else if content.FormatVersion != fileVersion {
		err = fmt.Errorf("%s has dump format version %d, and this allstop reads version %d", path, content.FormatVersion, fileVersion)
	}
	if err != nil {
		return nil, errors.Join(err, archive.Close())
	}
	opened := New(content, CacheArtifacts(func(_ context.Context, ref *pb.ArtifactRef) ([]byte, error) {
		artifact, err := fs.ReadFile(archive, formatEntryName(ref))
		if err != nil {
			return nil, fmt.Errorf("%s is damaged: %w", path, err)
		}
		return artifact, nil
	}))
	opened.Close = func() { _ = archive.Close() } // The file was only read.
	return opened, nil
}

func readContent(archive *zip.Reader) (*pb.Dump, error) {
	content, isRead := &pb.Dump{}, map[string]bool{}
	for _, entry := range archive.File {
		if isRead[entry.Name] {
			return nil, fmt.Errorf("it has two entries called %q", entry.Name)
		}
		isRead[entry.Name] = true
		if err := verifyEntry(entry, content); err != nil {
			return nil, fmt.Errorf("entry %q: %w", entry.Name, err)
		}
	}
	if content.FormatVersion > fileVersion {
		return content, nil
	}
	if content.Status == nil || content.Program == nil || content.Snapshot == nil {
		return nil, errors.New("it has no status, program or snapshot")
	}
	return content, nil
}

// verifyEntry reads entry, which makes package zip check its size and CRC. It decodes the content entry into content.
func verifyEntry(entry *zip.File, content *pb.Dump) error {
	sizeLimit := uint64(limits.ReadSize)
	if entry.Name == contentEntryName {
		sizeLimit = maxContentSize
	}
	if entry.UncompressedSize64 > sizeLimit {
		return fmt.Errorf("it has %d bytes, which exceeds the limit of %d", entry.UncompressedSize64, sizeLimit)
	}
	if entry.Name != contentEntryName && entry.Method != zip.Store && content.FormatVersion <= fileVersion {
		return errors.New("it is compressed, unlike the artifacts of a dump")
	}
	reader, err := entry.Open()
	if err != nil {
		return err
	}
	defer reader.Close()
	if entry.Name == contentEntryName {
		return decodeContent(reader, entry.CompressedSize64, content)
	}
	hasher := sha256.New()
	if _, err := io.Copy(hasher, reader); err != nil {
		return err
	}
	if expected := formatEntryName(&pb.ArtifactRef{Digest: hasher.Sum(nil)}); entry.Name != expected && content.FormatVersion <= fileVersion {
		return fmt.Errorf("its content belongs under the name %q", expected)
	}
	return nil
}

package reapi

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"time"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"allstop/internal/base/limits"
)

const (
	// blobLifetime is the time after its last use for which a blob stays. Bazel assumes three hours.
	blobLifetime = 4 * time.Hour
	// maxMessageSize bounds an encoded Action, Command or Directory. A command is copied into an event log, as limits.ValueSize allows.
	maxMessageSize = limits.ValueSize / 4
)

var (
	hashPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)
	emptyDigest = computeDigest(nil)
)

// digest is a valid repb.Digest.
type digest struct {
	hash string
	size int64
}

func parseDigest(message *repb.Digest) (digest, error) {
	d := digest{message.GetHash(), message.GetSizeBytes()}
	if !hashPattern.MatchString(d.hash) || d.size < 0 {
		return d, newInvalidArgument("the digest is %.100q, expected a lowercase hexadecimal SHA-256 and a size of at least 0", d)
	}
	return d, nil
}

func computeDigest(content []byte) digest {
	return digest{fmt.Sprintf("%x", sha256.Sum256(content)), int64(len(content))}
}

func (d digest) String() string { return fmt.Sprintf("%s/%d", d.hash, d.size) }

func (d digest) convertToMessage() *repb.Digest { return &repb.Digest{Hash: d.hash, SizeBytes: d.size} }

func newInvalidArgument(format string, arguments ...any) error {
	return status.Errorf(codes.InvalidArgument, format, arguments...)
}

// missingError lists blobs that the client must upload.
type missingError []digest

func (e missingError) Error() string {
	return fmt.Sprintf("%d blobs are missing, the first is %v", len(e), e[0])
}

// GRPCStatus is the status of a read.
func (e missingError) GRPCStatus() *status.Status { return status.New(codes.NotFound, e.Error()) }

// convertToPrecondition returns the status of an execution, after which clients upload the blobs and execute again.
func (e missingError) convertToPrecondition() *status.Status {
	failure := &errdetails.PreconditionFailure{}
	for _, d := range e {
		failure.Violations = append(failure.Violations, &errdetails.PreconditionFailure_Violation{Type: "MISSING", Subject: "blobs/" + d.String()})
	}
	result, _ := status.New(codes.FailedPrecondition, e.Error()).WithDetails(failure) // The message is valid.
	return result
}

// blobDirectory holds what the user's clients have uploaded, and the outputs that they may download. Processes of that user share it.
// The modification time of a file is that of its last use. Nothing is synced, so each read verifies the content.
type blobDirectory string

func (b blobDirectory) getPath(d digest) string {
	return filepath.Join(string(b), fmt.Sprintf("%s-%d", d.hash, d.size))
}

// renewBlob extends the life of the blob, and reports whether it exists with its size. A power loss may have truncated it.
func (b blobDirectory) renewBlob(d digest) bool {
	if d == emptyDigest {
		return true
	}
	info, err := os.Stat(b.getPath(d))
	return err == nil && info.Size() == d.size && os.Chtimes(b.getPath(d), time.Time{}, time.Now()) == nil
}

func copyAndHash(destination io.Writer, source io.Reader) (digest, error) {
	hash := sha256.New()
	size, err := io.Copy(io.MultiWriter(destination, hash), source)
	return digest{hex.EncodeToString(hash.Sum(nil)), size}, err
}

// storeBlob adds the content of source. It fails if that differs from expected, which may be nil.
func (b blobDirectory) storeBlob(source io.Reader, expected *digest) (digest, error) {
	if expected != nil {
		if expected.size > limits.ArtifactSize {
			return digest{}, newInvalidArgument("blob %v exceeds the limit of %d bytes", expected, int64(limits.ArtifactSize))
		}
		source = io.LimitReader(source, expected.size+1)
	}
	// The user may have removed the directory.
	if err := os.MkdirAll(string(b), 0o700); err != nil {
		return digest{}, err
	}
	file, err := os.CreateTemp(string(b), "upload-")
	if err != nil {
		return digest{}, err
	}
	defer os.Remove(file.Name())
	actual, err := copyAndHash(file, source)
	if err = errors.Join(err, file.Close()); err != nil {
		return digest{}, err
	}
	if expected != nil && actual != *expected {
		return digest{}, newInvalidArgument("the content has the digest %v, expected %v", actual, expected)
	}
	return actual, os.Rename(file.Name(), b.getPath(actual))
}

func (b blobDirectory) storeContent(content []byte) (*repb.Digest, error) {
	d := computeDigest(content)
	if b.renewBlob(d) {
		return d.convertToMessage(), nil
	}
	_, err := b.storeBlob(bytes.NewReader(content), nil)
	return d.convertToMessage(), err
}

func (b blobDirectory) storeMessage(message proto.Message) (*repb.Digest, error) {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		return nil, err
	}
	return b.storeContent(encoded)
}

// copyBlob returns a missingError if the blob is absent or damaged, in which case destination may have received wrong content.
func (b blobDirectory) copyBlob(destination io.Writer, d digest) error {
	if d == emptyDigest {
		return nil
	}
	b.renewBlob(d)
	file, err := os.Open(b.getPath(d))
	if errors.Is(err, fs.ErrNotExist) {
		return missingError{d}
	} else if err != nil {
		return err
	}
	defer file.Close()
	actual, err := copyAndHash(destination, file)
	if err == nil && actual != d {
		_ = os.Remove(file.Name()) // Another reader may have removed it.
		return missingError{d}
	}
	return err
}

func (b blobDirectory) readMessage(d digest, message proto.Message) error {
	name := message.ProtoReflect().Descriptor().Name()
	if d.size > maxMessageSize {
		return newInvalidArgument("the %s %v exceeds the limit of %d bytes", name, d, maxMessageSize)
	}
	var content bytes.Buffer
	if err := b.copyBlob(&content, d); err != nil {
		return err
	}
	if err := proto.Unmarshal(content.Bytes(), message); err != nil {
		return newInvalidArgument("blob %v is no %s: %v", d, name, err)
	}
	return nil
}

// removeExpiredBlobs also removes the partial uploads of processes that have been killed. What it cannot remove takes only space.
func (b blobDirectory) removeExpiredBlobs() {
	entries, _ := os.ReadDir(string(b))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > blobLifetime {
			_ = os.Remove(filepath.Join(string(b), entry.Name()))
		}
	}
}

package reapi

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/bytestream"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"allstop/internal/build/reapi/reapitest"
)

func TestMain(m *testing.M) {
	_ = flag.Set("rapid.seed", "1") // The command line overrides it.
	m.Run()
}

var contentGenerator = rapid.SampledFrom([]string{"", "a", "b", "ab", "longer content"})

// The model of the storage is the set of its contents, which always has the empty one.
func TestStorageMatchesItsModel(t *testing.T) {
	f := startServer(t, 0)
	encoder, _ := zstd.NewWriter(nil)
	decoder, _ := zstd.NewReader(nil)
	defer decoder.Close()
	rapid.Check(t, func(r *rapid.T) {
		paths, _ := filepath.Glob(filepath.Join(f.directory, "blobs", "*"))
		for _, path := range paths {
			require.NoError(r, os.Remove(path))
		}
		isStored := map[string]bool{"": true}
		drawBlob := func() (content string, d *repb.Digest) {
			content = contentGenerator.Draw(r, "content")
			return content, reapitest.ComputeDigest(content)
		}
		drawName := func(infix string, d *repb.Digest) (name string, isCompressed bool) {
			kind := rapid.SampledFrom([]string{"blobs", "compressed-blobs/zstd"}).Draw(r, "kind")
			return fmt.Sprintf("%s%s%s/%s/%d", rapid.SampledFrom([]string{"", "main/", "a/b/"}).Draw(r, "instance"), infix, kind, d.Hash, d.SizeBytes), kind != "blobs"
		}
		r.Repeat(map[string]func(*rapid.T){
			"FindMissingBlobs": func(r *rapid.T) {
				content, d := drawBlob()
				extraSize := rapid.Int64Range(0, 1).Draw(r, "extra size")
				d.SizeBytes += extraSize
				response, err := f.FindMissingBlobs(t.Context(), &repb.FindMissingBlobsRequest{BlobDigests: []*repb.Digest{d}})
				require.NoError(r, err)
				require.Equal(r, isStored[content] && extraSize == 0, len(response.MissingBlobDigests) == 0)
			},
			"BatchUpdateBlobs": func(r *rapid.T) {
				content, d := drawBlob()
				data, expected := contentGenerator.Draw(r, "data"), codes.InvalidArgument
				if data == content {
					isStored[content], expected = true, codes.OK
				}
				response, err := f.BatchUpdateBlobs(t.Context(), &repb.BatchUpdateBlobsRequest{Requests: []*repb.BatchUpdateBlobsRequest_Request{{Digest: d, Data: []byte(data)}}})
				require.NoError(r, err)
				require.EqualValues(r, expected, response.Responses[0].Status.Code)
			},
			"BatchReadBlobs": func(r *rapid.T) {
				content, d := drawBlob()
				expected := codes.OK
				if !isStored[content] {
					content, expected = "", codes.NotFound
				}
				response, err := f.BatchReadBlobs(t.Context(), &repb.BatchReadBlobsRequest{Digests: []*repb.Digest{d}})
				require.NoError(r, err)
				require.EqualValues(r, expected, response.Responses[0].Status.Code)
				require.Equal(r, content, string(response.Responses[0].Data))
			},
			"Write": func(r *rapid.T) {
				content, d := drawBlob()
				name, isCompressed := drawName("uploads/id/", d)
				text := contentGenerator.Draw(r, "data")
				data := []byte(text)
				if isCompressed {
					data = encoder.EncodeAll(data, nil)
				}
				split := rapid.IntRange(0, len(data)).Draw(r, "split")
				committedSize, err := f.WriteResource(name, data[:split], data[split:])
				switch {
				case isStored[content] && isCompressed:
					require.EqualValues(r, -1, committedSize, err)
				case isStored[content]:
					require.NoError(r, err)
					require.EqualValues(r, len(content), committedSize)
				case text == content:
					require.EqualValues(r, len(data), committedSize, err)
					isStored[content] = true
				default:
					require.Equal(r, codes.InvalidArgument, status.Code(err), err)
				}
				state, err := f.QueryWriteStatus(t.Context(), &bytestream.QueryWriteStatusRequest{ResourceName: name})
				require.NoError(r, err)
				require.Equal(r, isStored[content], state.Complete)
			},
			"Read": func(r *rapid.T) {
				content, d := drawBlob()
				name, isCompressed := drawName("", d)
				offset, limit := rapid.IntRange(-1, 3).Draw(r, "offset"), rapid.IntRange(0, 2).Draw(r, "limit")
				data, err := f.ReadResource(&bytestream.ReadRequest{ResourceName: name, ReadOffset: int64(offset), ReadLimit: int64(limit)})
				switch {
				case isCompressed && limit > 0:
					require.Equal(r, codes.InvalidArgument, status.Code(err))
				case offset < 0 || offset > len(content):
					require.Equal(r, codes.OutOfRange, status.Code(err))
				case !isStored[content]:
					require.Equal(r, codes.NotFound, status.Code(err))
				default:
					if require.NoError(r, err); isCompressed {
						data, err = decoder.DecodeAll(data, nil)
						require.NoError(r, err)
					}
					if content = content[offset:]; limit > 0 {
						content = content[:min(limit, len(content))]
					}
					require.Equal(r, content, string(data))
				}
			},
		})
	})
}

// drawDirectory uploads a canonical tree, and adds the encoding of each directory to directories by its hash.
func (f fixture) drawDirectory(r *rapid.T, depth int, directories map[string][]byte) *repb.Digest {
	directory := &repb.Directory{}
	for _, name := range []string{"-a", "B", "a b", "é"} {
		switch kind := rapid.IntRange(0, 3).Draw(r, "kind"); {
		case kind == 1:
			directory.Files = append(directory.Files, &repb.FileNode{Name: name, Digest: f.UploadContent(contentGenerator.Draw(r, "content")), IsExecutable: rapid.Bool().Draw(r, "executable")})
		case kind == 2:
			directory.Symlinks = append(directory.Symlinks, &repb.SymlinkNode{Name: name, Target: rapid.SampledFrom([]string{"B", "../x", "/absent"}).Draw(r, "target")})
		case kind == 3 && depth > 0:
			directory.Directories = append(directory.Directories, &repb.DirectoryNode{Name: name, Digest: f.drawDirectory(r, depth-1, directories)})
		}
	}
	d := f.UploadMessage(directory)
	directories[d.Hash], _ = proto.Marshal(directory)
	return d
}

// In the model, a copy of a tree has the digest of that tree, and both Tree and GetTree list each of its directories once.
func TestCopiedTreesKeepTheirDigests(t *testing.T) {
	f := startServer(t, 0)
	rapid.Check(t, func(r *rapid.T) {
		expected := map[string][]byte{}
		input := f.drawDirectory(r, 2, expected)
		requireDirectories := func(directories []*repb.Directory) {
			require.Len(r, directories, len(expected))
			actual := map[string][]byte{}
			for _, directory := range directories {
				encoded, _ := proto.Marshal(directory)
				actual[reapitest.ComputeDigest(string(encoded)).Hash] = encoded
			}
			require.True(r, maps.EqualFunc(expected, actual, bytes.Equal))
		}
		root := &repb.Directory{Directories: []*repb.DirectoryNode{{Name: "input", Digest: input}}}
		outputs := f.RequireResult(f.UploadAction(&repb.Action{}, reapitest.NewScript("cp -a input parent/copy", "absent", "parent/copy"), root)).Result.OutputDirectories
		require.Len(r, outputs, 1)
		require.Equal(r, input.Hash, outputs[0].RootDirectoryDigest.Hash)
		tree := &repb.Tree{}
		require.NoError(r, proto.Unmarshal([]byte(f.ReadContent(outputs[0].TreeDigest)), tree))
		requireDirectories(append(slices.Clip(tree.Children), tree.Root))

		var listed []*repb.Directory
		for request := (&repb.GetTreeRequest{RootDigest: input, PageSize: 2}); len(listed) == 0 || request.PageToken != ""; {
			stream, err := f.GetTree(t.Context(), request)
			require.NoError(r, err)
			page, err := stream.Recv()
			require.NoError(r, err)
			require.LessOrEqual(r, len(page.Directories), 2)
			for listed, request.PageToken = append(listed, page.Directories...), page.NextPageToken; !errors.Is(err, io.EOF); _, err = stream.Recv() {
				require.NoError(r, err)
			}
		}
		requireDirectories(listed)
	})
}

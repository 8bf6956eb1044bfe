package artifact

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"allstop/internal/base/pb"
	"allstop/internal/net/identity"
)

var corpusPattern = flag.String("corpus", os.Args[0], "pattern of the files that the benchmarks of transfers use as content")

// peerRate is what a client receives from one peer on the machines of docs/performance.md, in bytes a second.
const peerRate = 55e6

func readCorpus(b *testing.B) (contents [][]byte) {
	paths, err := filepath.Glob(*corpusPattern)
	require.NoError(b, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(b, err)
		contents = append(contents, content)
	}
	require.NotEmpty(b, contents)
	return contents
}

// putOutputs stores distinct parts of the corpus on nodes in turn. Their sizes are heavy-tailed, with a mean of about 425 KB.
func putOutputs(b *testing.B, nodes []*testNode, count int) (refs []*pb.ArtifactRef) {
	corpus, random := slices.Concat(readCorpus(b)...), rand.New(rand.NewPCG(1, 0))
	for index := range count {
		size := min(int(150e3/math.Pow(1-random.Float64(), 1/1.5)), len(corpus))
		offset := random.IntN(len(corpus) - size + 1)
		refs = append(refs, nodes[index%len(nodes)].putContent(binary.AppendUvarint(slices.Clone(corpus[offset:offset+size]), uint64(index))))
	}
	return refs
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureOnce times operation, whose effect a repetition would find done, and reports the traffic between nodes other than routers.
func measureOnce(b *testing.B, c *testCluster, operation func() error) {
	startTime, startCPUTime := time.Now(), getCPUTime()
	require.NoError(b, operation())
	b.ReportMetric(float64(time.Since(startTime)), "ns/op")
	b.ReportMetric((getCPUTime() - startCPUTime).Seconds(), "cpu-s")
	var pairCount, maxReaderCount, maxSentSize int64
	for _, source := range c.statuses {
		var readerCount, sentSize int64
		for index, reader := range c.nodes {
			if size := reader.getTraffic(source.Record.Peer.Address).ReceivedSize.Load(); size > 0 && !source.Record.Router && !c.statuses[index].Record.Router {
				readerCount, sentSize = readerCount+1, sentSize+size
			}
		}
		pairCount, maxReaderCount, maxSentSize = pairCount+readerCount, max(maxReaderCount, readerCount), max(maxSentSize, sentSize)
	}
	b.ReportMetric(float64(pairCount), "pairs")
	b.ReportMetric(float64(maxReaderCount), "readers/node")
	b.ReportMetric(float64(maxSentSize)/1e6, "MB/node")
}

// limitRate returns the address of a proxy that passes peerRate bytes a second from address to its one client.
func limitRate(b *testing.B, address string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	b.Cleanup(func() { listener.Close() })
	server, err := net.Dial("tcp", address)
	require.NoError(b, err)
	go func() {
		defer server.Close()
		client, err := listener.Accept()
		if err != nil {
			return
		}
		defer client.Close()
		go func() { _, _ = io.Copy(server, client) }()
		limiter := rate.NewLimiter(peerRate, 2*chunkSize)
		_ = copyChunks(writerFunc(func(content []byte) error {
			time.Sleep(limiter.ReserveN(time.Now(), len(content)).Delay())
			_, err := client.Write(content)
			return err
		}), server)
	}()
	return listener.Addr().String()
}

// The following benchmarks need -benchtime 1x.

func BenchmarkDownloadOutputs(b *testing.B) {
	for _, gatewayCount := range []uint64{1, 3} {
		b.Run(fmt.Sprint(gatewayCount, " gateways"), func(b *testing.B) {
			c := startCountedCluster(b, 60)
			refs, directory := putOutputs(b, c.nodes, 4000), b.TempDir()
			var connections []grpc.ClientConnInterface
			for range gatewayCount {
				target := c.startGateway()
				target.Address = limitRate(b, target.Address)
				connections = append(connections, c.connectAs(identity.RoleUser, "alice", target))
			}
			downloader := NewDownloader(c.ctx, func(ctx context.Context, affinity uint64, call func(context.Context, grpc.ClientConnInterface) error) error {
				return call(ctx, connections[affinity%gatewayCount])
			}, testBuild)
			b.ReportMetric(float64(sumSizes(refs))/1e6, "MB")
			measureOnce(b, c, func() error {
				var group errgroup.Group
				for index, ref := range refs {
					group.Go(downloader.StartDownload(c.ctx, ref, filepath.Join(directory, strconv.Itoa(index)), 0).Wait)
				}
				return group.Wait()
			})
		})
	}
}

func BenchmarkReadInputsOn600Nodes(b *testing.B) {
	c := startCountedCluster(b, 600)
	var sources []Source
	for _, content := range readCorpus(b) {
		sources = append(sources, newSource(content, new(atomic.Int32)))
	}
	refs, err := UploadInputs(c.ctx, c.newGatewayCaller("alice"), testBuild, sources)
	require.NoError(b, err)
	measureOnce(b, c, func() error {
		var group errgroup.Group
		for _, n := range c.nodes {
			group.Go(func() error { return n.FetchPinned(c.ctx, testBuild, refs...) })
		}
		return group.Wait()
	})
}

func BenchmarkLinkOf100Outputs(b *testing.B) {
	const linkCount, inputCount = 20, 100
	for _, routerCount := range []int{0, 8} {
		b.Run(fmt.Sprint(routerCount, " routers"), func(b *testing.B) {
			c := startCountedCluster(b, inputCount+linkCount+routerCount)
			for _, n := range c.nodes[inputCount+linkCount:] {
				n.updateStatus(func(status *pb.NodeStatus) { status.Record.Router = true })
			}
			refs := putOutputs(b, c.nodes[:inputCount], linkCount*inputCount)
			measureOnce(b, c, func() error {
				var group errgroup.Group
				for index, n := range c.nodes[inputCount:][:linkCount] {
					group.Go(func() error { return n.FetchPinned(c.ctx, testBuild, refs[index*inputCount:][:inputCount]...) })
				}
				return group.Wait()
			})
		})
	}
}

func BenchmarkLimitCompression(b *testing.B) {
	corpus := slices.Concat(readCorpus(b)...)
	for name, codec := range map[string]pb.ChunkCodec{"S2": nodeCodec, "Zstandard": clientCodec} {
		b.Run(name, func(b *testing.B) { benchmarkCodec(b, corpus, codec) })
	}
}

func benchmarkCodec(b *testing.B, corpus []byte, codec pb.ChunkCodec) {
	var chunks []*pb.ArtifactChunk
	b.Run("encode", func(b *testing.B) {
		b.SetBytes(int64(len(corpus)))
		var encodedSize int
		for b.Loop() {
			chunks, encodedSize = nil, 0
			for content := range slices.Chunk(corpus, chunkSize) {
				chunks = append(chunks, encodeChunk(content, codec))
				encodedSize += len(chunks[len(chunks)-1].Content)
			}
		}
		b.ReportMetric(float64(len(corpus))/float64(encodedSize), "ratio")
	})
	b.Run("decode", func(b *testing.B) {
		b.SetBytes(int64(len(corpus)))
		for b.Loop() {
			require.NoError(b, handleChunks(chunks, newChunkDecoder(io.Discard)))
		}
	})
}

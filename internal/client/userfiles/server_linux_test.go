package userfiles

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/filestamp"
	"allstop/internal/base/pb"
	"allstop/internal/client/exclusion"
	"allstop/internal/exec/userfilecache"
)

func newTestConfig(t *testing.T) Config {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(directory+"/project", 0o755))
	return Config{User: "alice", Roots: []string{directory + "/project"}, StatePath: directory + "/state"}
}

// startServer reads the rules as a build with jobs does at its start.
func startServer(t *testing.T, config Config, jobs ...JobConfig) *Server {
	config.Exclusions = exclusion.NewTracker(config.Roots[0], "build.ninja")
	t.Cleanup(config.Exclusions.Close)
	ReadRules(config.Exclusions, config.Roots, jobs...)
	return NewServer(config)
}

func queryFact(t *testing.T, server *Server, path string) *pb.FileFact {
	query, err := (&pb.FileQuery{Kind: pb.FileQueryKind_FILE_QUERY_KIND_LOOKUP, Path: path}).MarshalVT()
	require.NoError(t, err)
	encoded, err := server.AnswerQuery(t.Context(), query)
	require.NoError(t, err)
	answer := &pb.FileAnswer{}
	require.NoError(t, userfilecache.DecodeMessage(encoded, answer))
	return answer.Facts[0]
}

// hideWrite changes the content of path, and gives node its new status, as if that had stayed the same.
func hideWrite(t *testing.T, server *Server, path, content string) {
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	require.NoError(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
	info, err = os.Stat(path)
	require.NoError(t, err)
	server.findNode(path).stamp = filestamp.NewStamp(info)
}

func TestRacyFileIsHashedAgainAndNotRemembered(t *testing.T) {
	config := newTestConfig(t)
	server, path := startServer(t, config), config.Roots[0]+"/file"
	var first *pb.FileFact
	for first == nil || !server.findNode(path).stamp.IsRacy() {
		require.NoError(t, os.WriteFile(path, []byte("old"), 0o644))
		first = queryFact(t, server, path)
	}
	require.Nil(t, server.state.findFile(path, server.findNode(path).stamp))
	hideWrite(t, server, path, "new")
	second := queryFact(t, server, path)
	require.NotEqual(t, first.Id, second.Id)
	require.NotEqual(t, first.Proof, second.Proof)
}

func TestInstalledLinkKeepsTheIDOfItsPendingFact(t *testing.T) {
	config := newTestConfig(t)
	server, path := startServer(t, config), config.Roots[0]+"/link"
	change := &pb.FileFact{Path: path, Kind: pb.FileKind_FILE_KIND_LINK, Text: "target", ModifiedNs: time.Now().UnixNano()}
	server.AddPendingOutputs(&Verification{Changes: []*pb.FileFact{change}})
	pending := queryFact(t, server, path)
	require.Equal(t, "target", pending.Text)
	require.NoError(t, os.Symlink("target", path))
	server.MarkInstalled(path)
	require.Equal(t, pending.Id, queryFact(t, server, path).Id)
}

func TestDigestsAreRememberedByStatus(t *testing.T) {
	config := newTestConfig(t)
	path := config.Roots[0] + "/file"
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o644))
	server := startServer(t, config)
	for queryFact(t, server, path); server.findNode(path).isRacy; queryFact(t, server, path) {
		time.Sleep(filestamp.FineResolution)
	}
	stamp, proof := server.findNode(path).stamp, queryFact(t, server, path).Proof
	require.NoError(t, server.Close())
	require.Equal(t, proof, startServer(t, config).state.findFile(path, stamp).GetProof())

	hideWrite(t, server, path, "new")
	require.NotEqual(t, proof, queryFact(t, startServer(t, config), path).Proof, "the size and modification time are the same")
	config.User = "bob"
	require.Nil(t, startServer(t, config).state.findFile(path, stamp))
	require.NoError(t, os.WriteFile(config.StatePath, []byte("damaged"), 0o600))
	require.Equal(t, pb.FileKind_FILE_KIND_REGULAR, queryFact(t, startServer(t, config), path).Kind)
}

func TestNamedPathsRevealNeitherHomeNorWhatLinksHide(t *testing.T) {
	config := newTestConfig(t)
	home := filepath.Dir(config.Roots[0])
	t.Setenv("HOME", home)
	expectedKinds := map[string]pb.FileKind{}
	for name, isRevealed := range map[string]bool{
		"diary": false, "named.h": true, "bin/cc": true, "tools/bin/ld": true, "tools/lib/plugin": true, "vendor/sub/a.h": true, "documents/letter": false,
		".cargo/bin/tool": true, ".cargo/credentials.toml": false, "vendor/.ssh": false,
	} {
		path := filepath.Join(home, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, nil, 0o755))
		if expectedKinds[path] = pb.FileKind_FILE_KIND_WITHHELD; isRevealed {
			expectedKinds[path] = pb.FileKind_FILE_KIND_REGULAR
		}
	}
	require.NoError(t, os.Symlink("..", config.Roots[0]+"/up"))
	expectedKinds[config.Roots[0]+"/up/diary"] = pb.FileKind_FILE_KIND_UNSPECIFIED
	server := startServer(t, config)
	server.BeginJob(JobConfig{
		Directory: config.Roots[0], Env: []string{"PATH=" + home + "/bin:" + home + "/tools/bin"}, Programs: []string{"cc", "ld", "../.cargo/bin/tool"},
		Arguments: []string{"-I" + home, "-I..", "-include", home + "/named.h", "-isystem../vendor", "-I/"},
	})
	queryFact(t, server, config.Roots[0]+"/up")
	for path, kind := range expectedKinds {
		require.Equal(t, kind, queryFact(t, server, path).Kind, path)
	}
}

func TestMalformedReportsAreRefused(t *testing.T) {
	config := newTestConfig(t)
	job := startServer(t, config).BeginJob(JobConfig{Directory: config.Roots[0]})
	_, err := job.EncodeHints()
	require.NoError(t, err)
	for expected, report := range map[string]*pb.FileReport{
		"has not issued":         {FactIds: []uint32{1000}},
		"1 missed names for 0":   {MissedNames: []string{"a"}},
		"expected a file name":   {MissedNames: []string{".."}, MissedDirectoryIds: []uint32{0}},
		"clean absolute path":    {Changes: []*pb.FileFact{{Path: config.Roots[0] + "/../x"}}},
		"to a FILE_KIND_REGULAR": {Changes: []*pb.FileFact{{Path: config.Roots[0] + "/x", Kind: pb.FileKind_FILE_KIND_REGULAR}}},
	} {
		_, err := job.VerifyReport(userfilecache.EncodeMessage(report))
		require.ErrorContains(t, err, expected)
	}
}

func TestOnlyOutermostDirectoriesOfTheProjectAreRoots(t *testing.T) {
	server := startServer(t, Config{Roots: []string{"/absent/src/build", "/absent/src", "/usr/src/absent", "/absent/src/vendor", "/absent/other"}})
	require.Equal(t, []string{"/absent/src", "/absent/other"}, server.roots)
}

package userfiles

import (
	"os"
	"slices"

	"allstop/internal/base/pb"
	"allstop/internal/exec/userfilecache"
)

// kernelDirectory describes this machine's hardware, so a command that needs its files belongs here.
const kernelDirectory = "/sys"

// runtimeKernelFiles are the exceptions, which the runtimes of C, Go and Rust read in programs of any kind.
var runtimeKernelFiles = []string{
	"/sys/devices/system/cpu/online", "/sys/devices/system/cpu/possible", "/sys/devices/system/cpu/present", "/sys/fs/cgroup/cpu.max",
	"/sys/kernel/mm/transparent_hugepage/enabled", "/sys/kernel/mm/transparent_hugepage/hpage_pmd_size",
}

// hideMemoryTopology shows the command a kernel without NUMA. The wrapper of each Bazel test runs ps, whose libnuma reads the topology
// when it is loaded, so no such test could otherwise run on a node.
func (j *Job) hideMemoryTopology(addFact func(*pathNode, *pb.FileFact)) {
	j.hidePath("/sys/devices/system/node", addFact)
}

// describeKernelFile is describeFile for a regular file below kernelDirectory or /proc, whose status says nothing about its content.
// A command has the /proc of its node, and so never needs the facts to which a link leads the client there.
func (s *Server) describeKernelFile(node *pathNode) *pb.FileFact {
	if !slices.Contains(runtimeKernelFiles, node.path) {
		return newWithheldFact("it describes this machine")
	}
	content, err := os.ReadFile(node.path)
	if err != nil {
		return newWithheldFact(err.Error())
	}
	hasher := userfilecache.NewHasher()
	hasher.Write(content)
	digest, secret := hasher.FinishContent()
	node.digest, node.isRacy = digest, true
	return &pb.FileFact{
		Kind: pb.FileKind_FILE_KIND_REGULAR, Permissions: node.stamp.Mode & 0o777, Size: int64(len(content)), Proof: secret.ComputeProof(s.config.User), IsWriteProtected: true,
	}
}

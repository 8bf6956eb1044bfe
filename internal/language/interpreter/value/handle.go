// Package value defines the values of build programs that exist outside one thread: the Thread and
// Artifact handles, the encoding in which values cross threads, and their text and JSON forms.
//
// No function of this package mutates a value, and all of them terminate on cyclic values.
package value

import (
	"encoding/hex"
	"fmt"
	"hash/crc32"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"allstop/internal/base/pb"
)

// Thread is a thread handle.
type Thread struct{ ID, Shard uint32 }

// NewThread returns the handle of ref.
func NewThread(ref *pb.ThreadRef) Thread { return Thread{ID: ref.GetId(), Shard: ref.GetShard()} }

// GetRef returns the address of the thread.
func (t Thread) GetRef() *pb.ThreadRef { return &pb.ThreadRef{Id: t.ID, Shard: t.Shard} }

func (t Thread) String() string { return fmt.Sprintf("Thread(%d)", t.ID) }

// Type implements starlark.Value.
func (Thread) Type() string { return "Thread" }

// Freeze implements starlark.Value.
func (Thread) Freeze() {}

// Truth implements starlark.Value.
func (Thread) Truth() starlark.Bool { return true }

// Hash implements starlark.Value.
func (t Thread) Hash() (uint32, error) { return t.ID, nil }

// AttrNames implements starlark.HasAttrs.
func (Thread) AttrNames() []string { return []string{"id"} }

// Attr implements starlark.HasAttrs.
func (t Thread) Attr(name string) (starlark.Value, error) {
	if name == "id" {
		return starlark.MakeUint(uint(t.ID)), nil
	}
	return nil, nil
}

// Artifact is an artifact handle. Equality and hashing ignore the location hints of Ref, which is
// shared and never mutated.
type Artifact struct{ Ref *pb.ArtifactRef }

func (a Artifact) String() string {
	suffix := ""
	if a.Ref.GetExecutable() {
		suffix = ", executable = True"
	} else if a.Ref.GetKind() != pb.ArtifactKind_ARTIFACT_KIND_UNSPECIFIED {
		suffix = fmt.Sprintf(", kind = %q", a.GetKindName())
	}
	return fmt.Sprintf(`Artifact(digest = "%x", size = %d%s)`, a.Ref.GetDigest(), a.Ref.GetSize(), suffix)
}

var kindNames = map[pb.ArtifactKind]string{
	pb.ArtifactKind_ARTIFACT_KIND_UNSPECIFIED: "file",
	pb.ArtifactKind_ARTIFACT_KIND_DIRECTORY:   "directory",
	pb.ArtifactKind_ARTIFACT_KIND_LINK:        "link",
	pb.ArtifactKind_ARTIFACT_KIND_TREE:        "tree",
}

// GetKindName returns the attribute kind.
func (a Artifact) GetKindName() string { return kindNames[a.Ref.GetKind()] }

// Type implements starlark.Value.
func (Artifact) Type() string { return "Artifact" }

// Freeze implements starlark.Value.
func (Artifact) Freeze() {}

// Truth implements starlark.Value.
func (Artifact) Truth() starlark.Bool { return true }

// Hash implements starlark.Value.
func (a Artifact) Hash() (uint32, error) { return crc32.ChecksumIEEE(a.Ref.GetDigest()), nil }

// AttrNames implements starlark.HasAttrs.
func (Artifact) AttrNames() []string { return []string{"digest", "executable", "kind", "size"} }

// Attr implements starlark.HasAttrs.
func (a Artifact) Attr(name string) (starlark.Value, error) {
	switch name {
	case "digest":
		return starlark.String(hex.EncodeToString(a.Ref.GetDigest())), nil
	case "executable":
		return starlark.Bool(a.Ref.GetExecutable()), nil
	case "kind":
		return starlark.String(a.GetKindName()), nil
	case "size":
		return starlark.MakeInt64(a.Ref.GetSize()), nil
	}
	return nil, nil
}

// CompareSameType implements starlark.Comparable.
func (a Artifact) CompareSameType(operator syntax.Token, other starlark.Value, _ int) (bool, error) {
	if operator != syntax.EQL && operator != syntax.NEQ {
		return false, fmt.Errorf("operator %s is not defined for Artifact", operator)
	}
	isEqual := a.GetIdentity() == other.(Artifact).GetIdentity()
	return isEqual == (operator == syntax.EQL), nil
}

// Identity is the comparable identity of an artifact.
type Identity struct {
	digest      string
	size        int64
	executable  bool
	kind        pb.ArtifactKind
	permissions uint32
}

// GetIdentity returns a map key that is equal for equal artifacts.
func (a Artifact) GetIdentity() Identity {
	return Identity{string(a.Ref.GetDigest()), a.Ref.GetSize(), a.Ref.GetExecutable(), a.Ref.GetKind(), a.Ref.GetPermissions()}
}

package interpreter

import (
	"errors"
	"fmt"

	"go.starlark.net/starlark"

	"allstop/internal/base/filetree"
	"allstop/internal/base/pb"
	"allstop/internal/language/interpreter/value"
)

func writeTree(t *Thread, c call) (starlark.Value, error) {
	var parent value.Artifact
	var changes *starlark.Dict
	if err := c.unpackArguments("tree", &parent, "changes", &changes); err != nil {
		return nil, err
	}
	if err := checkRequestSize(measureTexts(c)); err != nil {
		return nil, err
	}
	entries, err := convertChanges(changes)
	if err != nil {
		return nil, err
	}
	manifest := &pb.TreeManifest{FormatVersion: filetree.FormatVersion, Parent: removeLocationHints(parent.Ref), Entries: entries}
	members := []*pb.ArtifactRef{parent.Ref}
	for _, entry := range entries {
		if file := entry.GetFile(); file != nil {
			members = append(members, file)
			entry.Kind = &pb.TreeEntry_File{File: removeLocationHints(file)}
		}
	}
	if err := checkRequestSize(manifest.SizeVT()); err != nil {
		return nil, err
	}
	content, err := manifest.MarshalVT()
	if err != nil {
		return nil, err
	}
	outcome, err := t.callHost(&pb.Request{Kind: &pb.Request_WriteArtifact{WriteArtifact: content}, TreeMembers: members})
	if err != nil {
		return nil, err
	}
	ref := outcome.GetArtifact().CloneVT()
	ref.Kind = pb.ArtifactKind_ARTIFACT_KIND_TREE
	return value.Artifact{Ref: ref}, nil
}

// removeLocationHints returns the identity of ref, so that the digest of a tree does not depend on where its members were produced.
func removeLocationHints(ref *pb.ArtifactRef) *pb.ArtifactRef {
	return &pb.ArtifactRef{Digest: ref.GetDigest(), Size: ref.GetSize(), Executable: ref.GetExecutable(), Kind: ref.GetKind(), Permissions: ref.GetPermissions()}
}

func runInTree(t *Thread, c call) (starlark.Value, error) {
	var tree value.Artifact
	var cwd, prefetch, tools starlark.Value
	var changes *starlark.Dict
	var force starlark.Value = starlark.String("")
	view, shared := &pb.CommandView{}, commandArguments{cpuCount: 1, check: true}
	err := c.unpackArguments("argv", &shared.argv, "tree", &tree, "cwd", &cwd, "changes??", &changes, "prefetch??", &prefetch,
		"cache?", &shared.cache, "force??", &force, "list_accesses?", &view.ListsAccesses, "env??", &shared.env, "cpus?", &shared.cpuCount,
		"memory_mib??", &shared.memory, "timeout_ms??", &shared.timeout, "check?", &shared.check, "priority?", &view.Priority, "tools??", &tools)
	if err != nil {
		return nil, err
	}
	view.Tree = tree.Ref
	command, err := newViewCommand(c, shared, view, cwd, force)
	if err != nil {
		return nil, err
	}
	if view.Changes, err = convertChanges(changes); err != nil {
		return nil, err
	}
	if view.Prefetch, err = convertElements("prefetch", prefetch, convertString); err != nil {
		return nil, err
	}
	if view.Tools, err = convertElements("tools", tools, convertAbsolutePath); err != nil {
		return nil, err
	}
	return command.performRequest(t)
}

func runOnUserFiles(t *Thread, c call) (starlark.Value, error) {
	var cwd starlark.Value
	var hints starlark.Bytes
	var force starlark.Value = starlark.String("")
	view, shared := &pb.CommandView{}, commandArguments{cpuCount: 1, cache: true}
	err := c.unpackArguments("argv", &shared.argv, "cwd", &cwd, "hints", &hints, "env??", &shared.env, "cpus?", &shared.cpuCount,
		"memory_mib??", &shared.memory, "timeout_ms??", &shared.timeout, "priority?", &view.Priority, "cache?", &shared.cache, "force??", &force)
	if err != nil {
		return nil, err
	}
	if view.Hints = []byte(hints); hints == "" {
		return nil, errors.New("hints is empty; expected bytes from the build's client")
	}
	command, err := newViewCommand(c, shared, view, cwd, force)
	if err != nil {
		return nil, err
	}
	return command.performRequest(t)
}

func newViewCommand(c call, shared commandArguments, view *pb.CommandView, cwd, force starlark.Value) (*command, error) {
	command, err := newCommand(c, shared)
	if err != nil {
		return nil, err
	}
	command.request.View = view
	if command.request.Cwd, err = convertAbsolutePath("cwd", cwd); err != nil {
		return nil, err
	}
	command.request.ForceReason, err = convertString("force", force)
	return command, err
}

func convertAbsolutePath(parameter string, v starlark.Value) (string, error) {
	text, err := convertString(parameter, v)
	if err == nil && !filetree.IsValidPath(text) {
		err = fmt.Errorf("%s is %s; expected a clean absolute path", parameter, value.SummarizeValue(v))
	}
	return text, err
}

// convertChanges keeps the order of changes, which may be nil.
func convertChanges(changes *starlark.Dict) (entries []*pb.TreeEntry, err error) {
	if changes == nil {
		return nil, nil
	}
	for key, state := range changes.Entries() {
		entry := &pb.TreeEntry{}
		if entry.Path, err = convertAbsolutePath("a key of changes", key); err != nil {
			return nil, err
		}
		if err := setEntryKind(entry, state); err != nil {
			return nil, fmt.Errorf("changes[%s]%w", value.SummarizeValue(key), err)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func setEntryKind(entry *pb.TreeEntry, state starlark.Value) error {
	artifact, isArtifact := state.(value.Artifact)
	text, _ := state.(starlark.String)
	var permissions int64
	if number, isInt := state.(starlark.Int); isInt {
		permissions, _ = number.Int64() // It is 0 after an overflow.
	}
	switch {
	case isArtifact && artifact.Ref.GetKind() == pb.ArtifactKind_ARTIFACT_KIND_UNSPECIFIED:
		entry.Kind = &pb.TreeEntry_File{File: artifact.Ref}
	case text != "":
		target, err := convertString("", text)
		entry.Kind = &pb.TreeEntry_Link{Link: target}
		return err
	case state == starlark.True, permissions >= 0o700 && permissions <= 0o777:
		entry.Kind, entry.DirectoryPermissions = &pb.TreeEntry_Directory{Directory: true}, uint32(permissions)
	case state == starlark.None:
		entry.Kind = &pb.TreeEntry_Deleted{Deleted: true}
	default:
		return newTypeError("", state, "the Artifact of a file, the target of a link, True or a mode from 0o700 to 0o777 for a directory, or None")
	}
	return nil
}

func convertViewResult(result *pb.CommandResult) (changes *starlark.Dict, accesses starlark.Value) {
	changes, accesses = new(starlark.Dict), starlark.None
	// SetKey cannot fail for a string in a new dict.
	addChange := func(path string, state starlark.Value) { _ = changes.SetKey(starlark.String(path), state) }
	for _, entry := range result.GetChanges() {
		switch {
		case entry.DirectoryPermissions != 0:
			addChange(entry.Path, starlark.MakeInt(int(entry.DirectoryPermissions)))
		case entry.GetDirectory():
			addChange(entry.Path, starlark.True)
		case entry.GetDeleted():
			addChange(entry.Path, starlark.None)
		default:
			addChange(entry.Path, starlark.String(entry.GetLink()))
		}
	}
	for _, output := range result.GetOutputs() {
		if output.Path == "" {
			accesses = value.Artifact{Ref: output.Artifact}
		} else {
			addChange(output.Path, value.Artifact{Ref: output.Artifact})
		}
	}
	return changes, accesses
}

func convertUpdates(updates []*pb.FileUpdate) *starlark.Dict {
	offsets := starlark.NewDict(len(updates))
	for _, update := range updates {
		var offset starlark.Value = starlark.None
		if update.AppendOffset != nil {
			offset = starlark.MakeInt64(*update.AppendOffset)
		}
		_ = offsets.SetKey(starlark.String(update.Path), offset) // It cannot fail for a string in a new dict.
	}
	return offsets
}

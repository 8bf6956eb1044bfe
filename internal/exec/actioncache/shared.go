package actioncache

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/status"

	"allstop/internal/base/ids"
	"allstop/internal/base/keyvalue"
	"allstop/internal/base/pb"
	"allstop/internal/exec/command"
	"allstop/internal/exec/fileview"
	"allstop/internal/exec/userfilecache"
)

// The entries of run_on_user_files are shared by all users. A node writes one from the files that it has shown the
// command, so it is true whatever the client has claimed. A user gets one only for a proof of each file's content.
// journal/shared-cache.md has the reasons.

// ownerPrefixSize is the part of a key that selects the node of its record.
const ownerPrefixSize = 8

// SharedAction is the use of the cache by one call of run_on_user_files. It is not safe for concurrent use.
type SharedAction struct {
	cache   *Cache
	build   ids.Build
	request *pb.CommandRequest
	files   *fileview.UserFiles
	// relocation is the zero value if the result cannot be used for other roots.
	relocation fileview.Relocation
	// tiedKey is that of the runs which depend on their roots, and key that of all others.
	key, tiedKey Key
	// unconfirmed is nil unless FindResult has returned a result that needs ConfirmResult.
	unconfirmed *pb.CacheEntry
	// expandsRoots is set once the preprocessor has shown that.
	expandsRoots bool
}

// NewSharedAction returns the action of request, which runs on files for build.
func (c *Cache) NewSharedAction(build ids.Build, request *pb.CommandRequest, files *fileview.UserFiles) *SharedAction {
	a := &SharedAction{cache: c, build: build, request: request, files: files}
	if files.Hints.IsRelocatable {
		a.relocation = fileview.NewRelocation(files.Hints.Roots, a.formatCommandLine())
	}
	a.key, a.tiedKey = a.computeKey(a.relocation), a.computeKey(fileview.Relocation{})
	copy(a.tiedKey[:ownerPrefixSize], a.key[:])
	return a
}

// computeKey covers all hints that affect what an entry means.
func (a *SharedAction) computeKey(relocation fileview.Relocation) Key {
	hints, hash := a.files.Hints, sha256.New()
	fmt.Fprintf(hash, "%s shared %q %t %d %d", formatVersion, hints.Platform, hints.UsesFileTimes, len(relocation.GetRoots()), len(a.request.Argv))
	for _, text := range slices.Concat([]string{a.request.Cwd, hints.Depfile}, a.request.Argv, hints.PreprocessorArgv) {
		text = relocation.MarkCommand(text)
		fmt.Fprintf(hash, " %d %s", len(text), text)
	}
	if hints.IsAction {
		fmt.Fprint(hash, " action")
	}
	// The host name is left out, as in Bazel's own key. Machines could otherwise share no result.
	if action := hints.ActionOptions; action != nil {
		fmt.Fprint(hash, " api ", action.HasNoFallback)
	}
	if !hints.IsRelocatable {
		fmt.Fprint(hash, " ids ", hints.UserId, hints.GroupId)
	}
	return Key(hash.Sum(nil))
}

func (a *SharedAction) isCompilation() bool { return len(a.files.Hints.PreprocessorArgv) > 0 }

func (a *SharedAction) getOptions(isTiedToRoots bool) fileview.TraceOptions {
	options := fileview.TraceOptions{ComparesTimes: a.files.Hints.UsesFileTimes, ComparesPermissions: !a.isCompilation()}
	options.ComparesVisibleStatuses = a.files.HasRemoteProgram()
	if !isTiedToRoots {
		options.Relocation = a.relocation
	}
	return options
}

// listVariables returns the command's variables other than PATH.
func (a *SharedAction) listVariables() []string { return keyvalue.RemoveKeys(a.request.Env, "PATH") }

// formatCommandLine returns the arguments, and the variables other than PATH.
func (a *SharedAction) formatCommandLine() string {
	return strings.Join(slices.Concat(a.request.Argv, a.listVariables()), " ")
}

// umaskName stands for the umask among the variables. No variable has an empty name.
const umaskName = ""

// hashVariables returns the command's environment with a digest in place of each value, which may be a secret of its user.
func (a *SharedAction) hashVariables(relocation fileview.Relocation, hasSearchPath, hasUmask bool) []string {
	variables := a.listVariables()
	if hasSearchPath {
		variables = append(variables, "PATH="+strings.Join(a.listSearchPath(), ":"))
	}
	if hasUmask {
		variables = append(variables, fmt.Sprintf("%s=%o", umaskName, a.files.Hints.Umask))
	}
	for index, entry := range variables {
		name, value, _ := strings.Cut(entry, "=")
		variables[index] = fmt.Sprintf("%s=%s", name, sha256.Sum256([]byte(relocation.MarkCommand(value))))
	}
	return variables
}

func (a *SharedAction) listSearchPath() []string {
	return (&command.Process{Env: a.request.Env}).ListSearchPath()
}

func (a *SharedAction) compareVariables(run *pb.SharedRun, relocation fileview.Relocation) (difference string) {
	hasSearchPath := keyvalue.HasKey(run.Variables, "PATH")
	variables := a.hashVariables(relocation, hasSearchPath, !run.FollowsUmask)
	for _, entry := range slices.Concat(variables, run.Variables) {
		if name, _, _ := strings.Cut(entry, "="); slices.Contains(variables, entry) && slices.Contains(run.Variables, entry) {
			continue
		} else if name != umaskName {
			return fmt.Sprintf("the variable %s changed", name)
		}
		return "the umask changed"
	}
	return ""
}

func (a *SharedAction) hashRoots() []byte {
	return new(sha256.Sum256(fmt.Appendf(nil, "%q", a.files.Hints.Roots)))[:]
}

// FindResult returns the cached result, or else why the command must run. That is forceReason, unless it is empty.
// If NeedsConfirmation is set afterwards, the result is valid only after ConfirmResult.
func (a *SharedAction) FindResult(ctx context.Context, forceReason string) (result *pb.CommandResult, runReason string) {
	if reason := cmp.Or(a.request.ForceReason, forceReason); reason != "" || !a.request.Cache {
		return nil, reason
	}
	request := &pb.ListEntriesRequest{Key: a.tiedKey[:], Selector: a.files.Hints.InputHash}
	if a.key != a.tiedKey {
		request.SecondKey = a.key[:]
	}
	var report *pb.FileReport
	entry, reason := a.cache.findEntry(ctx, request, a.build, func(entry *pb.CacheEntry) (difference string) {
		run := cmp.Or(entry.SharedRun, &pb.SharedRun{})
		options := a.getOptions(run.IsTiedToRoots)
		if difference = a.compareVariables(run, options.Relocation); difference != "" {
			return difference
		}
		if a.unconfirmed = nil; len(run.UnconfirmedRoots) > 0 && !bytes.Equal(run.UnconfirmedRoots, a.hashRoots()) {
			// The preprocessor must see the files that the replay has compared.
			a.files.KeepFacts()
			a.unconfirmed = entry
		}
		report, difference = a.files.ReplayTrace(ctx, run.Trace, a.listSearchPath(), options)
		return difference
	})
	if entry == nil {
		a.unconfirmed = nil
		return nil, reason
	}
	return a.restoreResult(entry, report), ""
}

// restoreResult adds the changes of entry to report, as this user's run would have made them.
func (a *SharedAction) restoreResult(entry *pb.CacheEntry, report *pb.FileReport) *pb.CommandResult {
	run, outputs := entry.SharedRun, entry.Result.Outputs
	relocation := a.getOptions(run.IsTiedToRoots).Relocation
	for _, stored := range run.Changes {
		change := stored.CloneVT()
		if change.Path, change.Text = relocation.ExpandRoots(change.Path), relocation.ExpandRoots(change.Text); run.FollowsUmask {
			change.Permissions = a.getNewPermissions()
		}
		if change.Content != nil {
			change.Content = []byte(relocation.ExpandRoots(string(change.Content)))
			change.Size, change.Proof = int64(len(change.Content)), nil
		} else if change.Kind == pb.FileKind_FILE_KIND_REGULAR {
			change.Artifact, change.Proof, outputs = outputs[0].Artifact, a.files.ComputeProof(userfilecache.Secret(change.Proof)), outputs[1:]
		}
		report.Changes = append(report.Changes, change)
	}
	stdout := relocation.ExpandRoots(string(entry.Result.Stdout))
	report.StdoutSize = uint32(len(stdout))
	return &pb.CommandResult{
		Stdout: []byte(stdout + relocation.ExpandRoots(string(entry.Result.Stderr))), Report: userfilecache.EncodeMessage(report),
		Node: entry.Result.Node, DurationMs: entry.Result.DurationMs, Cached: true,
	}
}

func (a *SharedAction) getNewPermissions() uint32 { return 0o666 &^ a.files.Hints.Umask }

// NeedsConfirmation reports whether the result of FindResult comes from other roots, which the compiler may have seen.
func (a *SharedAction) NeedsConfirmation() bool { return a.unconfirmed != nil }

// ConfirmResult reports whether the result of FindResult is valid, given that the preprocessor has succeeded in session.
// Later users then need no confirmation.
func (a *SharedAction) ConfirmResult(ctx context.Context, session *fileview.Session) bool {
	if a.expandsRoots = a.findExpansion(session); a.expandsRoots {
		return false
	}
	a.unconfirmed.SharedRun.UnconfirmedRoots = nil
	_ = a.cache.sendEntry(ctx, a.key, a.files.Hints.InputHash, a.unconfirmed) // The next user repeats the confirmation.
	return true
}

// AddResult caches a successful run in session, or adds to the reason of result why it cannot.
func (a *SharedAction) AddResult(ctx context.Context, session *fileview.Session, outputs *Outputs, result *pb.CommandResult) {
	if !a.request.Cache {
		return
	}
	uncacheableReason := session.GetSideEffect()
	if uncacheableReason == "" && session.HasTimeZone() && session.HasReadText("__DATE__", "__TIME__", "__TIMESTAMP__") {
		uncacheableReason = "TZ is set, and an input mentions a macro for the date or time"
	}
	if uncacheableReason == "" && !a.files.Hints.UsesFileTimes && session.HasDependencyPragma() {
		uncacheableReason = "an input has a dependency pragma, which compares the times of files"
	}
	if uncacheableReason == "" {
		uncacheableReason = status.Convert(a.storeRun(ctx, session, outputs, result)).Message()
	}
	setUncacheableReason(result, uncacheableReason)
}

func (a *SharedAction) storeRun(ctx context.Context, session *fileview.Session, outputs *Outputs, result *pb.CommandResult) error {
	run, key := &pb.SharedRun{IsTiedToRoots: true}, a.tiedKey
	if isRelocatable, needsConfirmation := a.inspectRun(session, outputs, result); isRelocatable {
		if run.IsTiedToRoots, key = false, a.key; needsConfirmation {
			run.UnconfirmedRoots = a.hashRoots()
		}
	}
	options := a.getOptions(run.IsTiedToRoots)
	relocation := options.Relocation
	stored := &pb.CommandResult{Stdout: []byte(relocation.MarkRoots(string(result.Stdout))), Node: a.cache.config.NodeName, DurationMs: result.DurationMs}
	stored.Stderr, run.FollowsUmask = []byte(relocation.MarkRoots(string(result.Stderr))), a.isCompilation()
	for _, change := range outputs.Changes {
		run.FollowsUmask = run.FollowsUmask && change.Kind == pb.FileKind_FILE_KIND_REGULAR && change.Permissions == a.getNewPermissions()
		copied := &pb.FileFact{Path: relocation.MarkRoots(change.Path), Kind: change.Kind, Permissions: change.Permissions, Size: change.Size, Text: relocation.MarkRoots(change.Text)}
		copied.IsUpdate, copied.TimeRank = change.IsUpdate, change.TimeRank
		if change.Content != nil {
			copied.Content = []byte(relocation.MarkRoots(string(change.Content)))
		} else if change.Artifact != nil {
			copied.Proof, stored.Outputs = new(outputs.secrets[change.Path])[:], append(stored.Outputs, &pb.CommandFile{Artifact: change.Artifact})
		}
		run.Changes = append(run.Changes, copied)
	}
	var usesSearchPath bool
	run.Trace, usesSearchPath = session.EncodeTrace(options)
	run.Variables = a.hashVariables(relocation, usesSearchPath, !run.FollowsUmask)
	if err := a.cache.keepOutputs(stored); err != nil {
		return err
	}
	return a.cache.sendEntry(ctx, key, a.files.Hints.InputHash, &pb.CacheEntry{Result: stored, SharedRun: run})
}

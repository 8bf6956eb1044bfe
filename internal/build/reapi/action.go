package reapi

import (
	"cmp"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
)

// A tree can name a directory many times, so a few blobs could otherwise fill the disk.
const (
	maxEntryCount = 1_000_000
	maxTreeSize   = 64 << 30
	maxTreeDepth  = 256
	maxNameSize   = 255
)

// maxLinkTargetSize is the limit of symlink(2).
const maxLinkTargetSize = 4095

// action is a valid repb.Action whose blobs all existed when it was loaded.
type action struct {
	*repb.Action
	digest  digest
	command *repb.Command
	root    *inputDirectory
	// env and properties are as in Command. outputs are relative to the working directory.
	env, properties map[string]string
	outputs         []string
	// encodeName is that of the client which has requested the action.
	encodeName nameEncoder
}

// inputDirectory is a valid repb.Directory.
type inputDirectory struct {
	*repb.Directory
	// children is parallel to Directories.
	children []*inputDirectory
	// The next three fields cover the whole subtree.
	entryCount, height int
	size               int64
}

// treeLoader reads each distinct directory once.
type treeLoader struct {
	blobs       blobDirectory
	directories map[digest]*inputDirectory
	isChecked   map[digest]bool
	missing     missingError
}

// loadAction returns a missingError with all blobs that it can tell are missing.
func (b blobDirectory) loadAction(d digest) (*action, error) {
	a := &action{Action: &repb.Action{}, digest: d, command: &repb.Command{}}
	if err := b.readMessage(d, a.Action); err != nil {
		return nil, err
	}
	loader := &treeLoader{blobs: b, directories: map[digest]*inputDirectory{}, isChecked: map[digest]bool{}}
	commandDigest, err := parseDigest(a.CommandDigest)
	if err == nil {
		err = loader.missing.recordError(b.readMessage(commandDigest, a.command))
	}
	if err == nil {
		a.root, err = loader.loadDirectory(a.InputRootDigest, 0)
	}
	if err != nil {
		return nil, err
	} else if len(loader.missing) > 0 {
		return nil, loader.missing
	}
	return a, cmp.Or(a.parseCommand(), a.parsePaths())
}

// recordError returns err unless that is a missingError, whose blobs it adds to e.
func (e *missingError) recordError(err error) error {
	if missing, isMissing := errors.AsType[missingError](err); isMissing {
		*e = append(*e, missing...)
		return nil
	}
	return err
}

var errTreeSize = newInvalidArgument("the input root exceeds the limit of %d entries, %d bytes or %d levels", maxEntryCount, int64(maxTreeSize), maxTreeDepth)

func (l *treeLoader) loadDirectory(message *repb.Digest, depth int) (*inputDirectory, error) {
	d, err := parseDigest(message)
	if err != nil || l.directories[d] != nil {
		return l.directories[d], err
	} else if depth > maxTreeDepth {
		return nil, errTreeSize
	}
	directory := &inputDirectory{Directory: &repb.Directory{}}
	if err := cmp.Or(l.missing.recordError(l.blobs.readMessage(d, directory.Directory)), checkDirectory(d, directory.Directory)); err != nil {
		return nil, err
	}
	directory.entryCount = len(directory.Files) + len(directory.Directories) + len(directory.Symlinks)
	for _, file := range directory.Files {
		content, err := parseDigest(file.Digest)
		if err != nil {
			return nil, err
		}
		if !l.isChecked[content] && !l.blobs.renewBlob(content) {
			l.missing = append(l.missing, content)
		}
		l.isChecked[content], directory.size = true, directory.size+min(content.size, maxTreeSize+1)
	}
	for _, node := range directory.Directories {
		child, err := l.loadDirectory(node.Digest, depth+1)
		if err != nil {
			return nil, err
		}
		directory.children, directory.height = append(directory.children, child), max(directory.height, child.height+1)
		directory.entryCount, directory.size = directory.entryCount+child.entryCount, directory.size+child.size
	}
	if directory.entryCount > maxEntryCount || directory.size > maxTreeSize || directory.height > maxTreeDepth {
		return nil, errTreeSize
	}
	l.directories[d] = directory
	return directory, nil
}

func listNames[Node interface{ GetName() string }](nodes []Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.GetName())
	}
	return names
}

// checkDirectory requires the canonical form. No name occurs twice in it, so no input is written through a link.
func checkDirectory(d digest, directory *repb.Directory) error {
	isUsed := map[string]bool{}
	for _, names := range [][]string{listNames(directory.Files), listNames(directory.Directories), listNames(directory.Symlinks)} {
		if !slices.IsSorted(names) {
			return newInvalidArgument("the entries of directory %v are not sorted by name", d)
		}
		for _, name := range names {
			if isUsed[name] || name == "" || name == "." || name == ".." || len(name) > maxNameSize || strings.ContainsAny(name, "/\x00") {
				return newInvalidArgument("directory %v has the entry %.300q, expected a unique file name of at most %d bytes", d, name, maxNameSize)
			}
			isUsed[name] = true
		}
	}
	for _, link := range directory.Symlinks {
		if link.Target == "" || len(link.Target) > maxLinkTargetSize || strings.Contains(link.Target, "\x00") {
			return newInvalidArgument("the link %q of directory %v has the target %.300q, expected a path of at most %d bytes", link.Name, d, link.Target, maxLinkTargetSize)
		}
	}
	return nil
}

// parseCommand sets env and properties.
func (a *action) parseCommand() error {
	if argv := a.command.Arguments; len(argv) == 0 || argv[0] == "" || strings.Contains(strings.Join(argv, " "), "\x00") {
		return newInvalidArgument("arguments is %.100q, expected a program and no NUL", argv)
	}
	if a.Timeout != nil && (!a.Timeout.IsValid() || a.Timeout.AsDuration() < 0) {
		return newInvalidArgument("timeout is %v, expected at least 0", a.Timeout)
	}
	a.env, a.properties = map[string]string{}, map[string]string{}
	for _, variable := range a.command.EnvironmentVariables {
		if variable.Name == "" || strings.ContainsAny(variable.Name, "=\x00") || strings.Contains(variable.Value, "\x00") {
			return newInvalidArgument("the variable %.300q is invalid, expected a name without = and no NUL", variable.Name)
		}
		a.env[variable.Name] = variable.Value
	}
	for _, property := range cmp.Or(a.Platform, a.command.Platform).GetProperties() { //nolint:staticcheck // Bazel 7 speaks version 2.0.
		if other, exists := a.properties[property.Name]; exists && other != property.Value {
			return newInvalidArgument("the platform property %q has the values %q and %q, expected one", property.Name, other, property.Value)
		}
		a.properties[property.Name] = property.Value
	}
	return nil
}

// parsePaths sets outputs.
func (a *action) parsePaths() error {
	directory, workingDirectory := a.root, cmp.Or(a.command.WorkingDirectory, ".")
	for name := range strings.SplitSeq(workingDirectory, "/") {
		if index, found := slices.BinarySearch(listNames(directory.Directories), name); found {
			directory = directory.children[index]
		} else if name != "." {
			return newInvalidArgument("working_directory is %.300q, expected a directory of the input root", workingDirectory)
		}
	}
	if a.outputs = a.command.OutputPaths; len(a.outputs) == 0 {
		a.outputs = slices.Concat(a.command.OutputFiles, a.command.OutputDirectories) //nolint:staticcheck // Bazel 7 speaks version 2.0.
	}
	for _, output := range a.outputs {
		if output != "" && output != path.Clean(output) || path.IsAbs(output) || strings.Contains(output, "\x00") || !fs.ValidPath(a.locateOutput(output)) {
			return newInvalidArgument("the output %.300q is invalid, expected a clean relative path within the input root", output)
		}
	}
	return nil
}

// locateOutput returns the path of output relative to the input root.
func (a *action) locateOutput(output string) string {
	return path.Join(".", a.command.WorkingDirectory, output)
}

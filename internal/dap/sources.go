package dap

import (
	"bytes"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	godap "github.com/google/go-dap"

	"allstop/internal/pb"
)

// sourceMap translates between the client's paths and the modules of the submitted program.
type sourceMap struct {
	modules []*pb.Module
	// workspace is the client's spelling of its checkout; empty until known.
	workspace string
	// clientPaths holds, by module path, the spelling with which the client last named the module.
	clientPaths map[string]string
	// sources caches getSource, by module path.
	sources map[string]*godap.Source
	// copyDirectory holds the submitted text of modules whose local file is missing or differs.
	copyDirectory string
}

func newSourceMap(program *pb.Program, workspace string) *sourceMap {
	if workspace != "" && !isAbsolutePath(workspace) {
		workspace, _ = filepath.Abs(workspace) // On failure the workspace is unknown.
	}
	return &sourceMap{modules: program.Modules, workspace: workspace, clientPaths: map[string]string{}, sources: map[string]*godap.Source{}}
}

// findModule returns the module that a client's source names. The reference takes precedence.
func (m *sourceMap) findModule(clientPath string, reference int) (*pb.Module, error) {
	if reference > len(m.modules) {
		return nil, fmt.Errorf("sourceReference %d is unknown", reference)
	}
	if reference > 0 {
		return m.modules[reference-1], nil
	}
	if m.isCopy(clientPath) {
		if module := m.findInDirectory(m.copyDirectory, clientPath); module != nil {
			return module, nil
		}
	}
	module := m.findInDirectory(m.workspace, clientPath)
	if module == nil {
		module = m.findBySuffix(clientPath)
	}
	if module == nil {
		return nil, fmt.Errorf("%s is not part of this build's program", clientPath)
	}
	if isAbsolutePath(clientPath) {
		m.recordSpelling(module, clientPath)
	}
	return module, nil
}

func (m *sourceMap) findInDirectory(directory, clientPath string) *pb.Module {
	if directory == "" {
		return nil
	}
	for _, module := range m.modules {
		if normalizePath(joinPath(directory, module.Path)) == normalizePath(clientPath) {
			return module
		}
	}
	clientFile, err := os.Stat(clientPath)
	if err != nil {
		return nil
	}
	for _, module := range m.modules {
		if file, err := os.Stat(joinPath(directory, module.Path)); err == nil && os.SameFile(file, clientFile) {
			return module
		}
	}
	return nil
}

// findBySuffix matches a file of another checkout: the longest module path with which clientPath
// ends. Where the workspace is known, the content must match too.
func (m *sourceMap) findBySuffix(clientPath string) (match *pb.Module) {
	normalized := "/" + normalizePath(clientPath)
	for _, module := range m.modules {
		if strings.HasSuffix(normalized, "/"+module.Path) && len(module.Path) > len(match.GetPath()) &&
			(m.workspace == "" || normalized == "/"+module.Path || hasContent(clientPath, module.Source)) {
			match = module
		}
	}
	return match
}

// recordSpelling makes frames use the client's path for module, and the same checkout for the other modules.
func (m *sourceMap) recordSpelling(module *pb.Module, clientPath string) {
	if m.clientPaths[module.Path] == clientPath {
		return
	}
	isIdentical := hasContent(clientPath, module.Source)
	if m.workspace != "" && !isIdentical && hasContent(m.getClientPath(module), module.Source) {
		return
	}
	m.clientPaths[module.Path] = clientPath
	if isIdentical && strings.HasSuffix(strings.ReplaceAll(clientPath, `\`, "/"), "/"+module.Path) {
		m.workspace = clientPath[:len(clientPath)-len(module.Path)]
	}
	m.forgetSources()
}

func (m *sourceMap) getClientPath(module *pb.Module) string {
	if clientPath, found := m.clientPaths[module.Path]; found {
		return clientPath
	}
	if m.workspace == "" {
		absolute, _ := filepath.Abs(filepath.FromSlash(module.Path)) // On failure the file counts as missing.
		return absolute
	}
	return joinPath(m.workspace, module.Path)
}

// getSource describes a module to the client, or returns nil if there is no such module. If the
// local file is missing or differs, the source has a reference and the path of a read-only copy,
// because Helix ignores references.
func (m *sourceMap) getSource(modulePath string) *godap.Source {
	if source, found := m.sources[modulePath]; found {
		return source
	}
	index := slices.IndexFunc(m.modules, func(module *pb.Module) bool { return module.Path == modulePath })
	if index < 0 {
		return nil
	}
	module := m.modules[index]
	source := &godap.Source{Name: path.Base(modulePath), Path: m.getClientPath(module)}
	if !hasContent(source.Path, module.Source) {
		source.SourceReference, source.Origin = index+1, "as submitted"
		if copyPath, err := m.writeCopy(module); err == nil {
			source.Path = copyPath
		}
	}
	m.sources[modulePath] = source
	return source
}

// forgetSources makes getSource compare the local files again.
func (m *sourceMap) forgetSources() { clear(m.sources) }

func (m *sourceMap) writeCopy(module *pb.Module) (copyPath string, err error) {
	localPath, err := filepath.Localize(module.Path)
	if err != nil {
		return "", err
	}
	if m.copyDirectory == "" {
		if m.copyDirectory, err = os.MkdirTemp("", "allstop-sources-"); err != nil {
			return "", err
		}
	}
	copyPath = filepath.Join(m.copyDirectory, localPath)
	if hasContent(copyPath, module.Source) {
		return copyPath, nil
	}
	if err := os.MkdirAll(filepath.Dir(copyPath), 0o700); err != nil {
		return "", err
	}
	return copyPath, os.WriteFile(copyPath, module.Source, 0o400)
}

func (m *sourceMap) isCopy(clientPath string) bool {
	return m.copyDirectory != "" && strings.Contains(clientPath, filepath.Base(m.copyDirectory))
}

func (m *sourceMap) removeCopies() {
	if m.copyDirectory != "" {
		_ = os.RemoveAll(m.copyDirectory) // The directory is a temporary one.
	}
}

// hasContent ignores the difference between line endings, which depends on the checkout.
func hasContent(filePath string, expected []byte) bool {
	if info, err := os.Stat(filePath); err != nil || !info.Mode().IsRegular() || info.Size() > 2*int64(len(expected)) {
		return false
	}
	content, err := os.ReadFile(filePath)
	removeReturns := func(text []byte) []byte { return bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")) }
	return err == nil && bytes.Equal(removeReturns(content), removeReturns(expected))
}

var drivePattern = regexp.MustCompile(`^[A-Za-z]:[\\/]`)

// isAbsolutePath accepts the paths of every operating system.
func isAbsolutePath(clientPath string) bool {
	return strings.HasPrefix(clientPath, "/") || strings.HasPrefix(clientPath, `\\`) || drivePattern.MatchString(clientPath)
}

// normalizePath returns a form for comparison, with forward slashes and a lowercase drive letter.
func normalizePath(clientPath string) string {
	if drivePattern.MatchString(clientPath) {
		clientPath = strings.ToLower(clientPath[:1]) + clientPath[1:]
	}
	return path.Clean(strings.ReplaceAll(clientPath, `\`, "/"))
}

// joinPath appends a module path to directory, with the separator that directory uses.
func joinPath(directory, modulePath string) string {
	separator := "/"
	if strings.Contains(directory, `\`) && !strings.HasPrefix(directory, "/") {
		separator = `\`
	}
	return strings.TrimRight(directory, `/\`) + separator + strings.ReplaceAll(modulePath, "/", separator)
}

func (a *adapter) handleSource(_ *request, arguments godap.SourceArguments) (any, error) {
	if a.sources == nil {
		return nil, errNoBuild
	}
	source := godap.Source{SourceReference: arguments.SourceReference}
	if arguments.Source != nil && source.SourceReference <= 0 {
		source = *arguments.Source
	}
	module, err := a.sources.findModule(source.Path, source.SourceReference)
	if err != nil {
		return nil, err
	}
	return godap.SourceResponseBody{Content: string(module.Source)}, nil
}

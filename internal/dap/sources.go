package dap

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"

	godap "github.com/google/go-dap"

	"allstop/internal/debugger"
	"allstop/internal/pb"
)

// sourceMap translates between the client's sources and the modules of the submitted program.
type sourceMap struct {
	checkout *debugger.Checkout
	// clientPaths holds, by module path, the spelling with which the client last named the module.
	clientPaths map[string]string
	// sources caches getSource, by module path.
	sources map[string]*godap.Source
	// copyDirectory holds the submitted text of modules whose local file is missing or differs.
	copyDirectory   string
	createDirectory func(prefix string) (string, error)
}

func newSourceMap(checkout *debugger.Checkout, createDirectory func(prefix string) (string, error)) *sourceMap {
	return &sourceMap{checkout: checkout, createDirectory: createDirectory, clientPaths: map[string]string{}, sources: map[string]*godap.Source{}}
}

// findModule returns the module that a client's source names. The reference takes precedence. localPath
// is the user's file, or empty if the source is the submitted text.
func (m *sourceMap) findModule(clientPath string, reference int) (module *pb.Module, localPath string, err error) {
	modules := m.checkout.ListModules()
	if reference > len(modules) {
		return nil, "", fmt.Errorf("sourceReference %d is unknown", reference)
	}
	if reference > 0 {
		return modules[reference-1], "", nil
	}
	if m.copyDirectory != "" {
		if module, err := debugger.NewCheckout(&pb.Program{Modules: modules}, m.copyDirectory, true).FindModule(clientPath); err == nil && debugger.IsAbsolutePath(clientPath) {
			return module, "", nil
		}
	}
	if module, err = m.checkout.FindModule(clientPath); err != nil {
		return nil, "", err
	}
	if debugger.IsAbsolutePath(clientPath) {
		m.clientPaths[module.Path] = clientPath
	}
	// The client names a file after an edit, too.
	m.forgetSources()
	return module, m.getClientPath(module), nil
}

func (m *sourceMap) getClientPath(module *pb.Module) string {
	if clientPath, found := m.clientPaths[module.Path]; found {
		return clientPath
	}
	return m.checkout.GetPath(module)
}

// getSource describes a module to the client, or returns nil if there is no such module. If the
// local file is missing or differs, the source has a reference and the path of a read-only copy,
// because Helix ignores references.
func (m *sourceMap) getSource(modulePath string) *godap.Source {
	if source, found := m.sources[modulePath]; found {
		return source
	}
	modules := m.checkout.ListModules()
	index := slices.IndexFunc(modules, func(module *pb.Module) bool { return module.Path == modulePath })
	if index < 0 {
		return nil
	}
	module := modules[index]
	source := &godap.Source{Name: path.Base(modulePath), Path: m.getClientPath(module)}
	if !hasContent(source.Path, module) {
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
		if m.copyDirectory, err = m.createDirectory("allstop-sources-"); err != nil {
			return "", err
		}
	}
	copyPath = filepath.Join(m.copyDirectory, localPath)
	if hasContent(copyPath, module) {
		return copyPath, nil
	}
	if err := os.MkdirAll(filepath.Dir(copyPath), 0o700); err != nil {
		return "", err
	}
	return copyPath, os.WriteFile(copyPath, module.Source, 0o400)
}

func (m *sourceMap) removeCopies() {
	if m.copyDirectory != "" {
		_ = os.RemoveAll(m.copyDirectory) // The directory is a temporary one.
	}
}

func hasContent(filePath string, module *pb.Module) bool {
	lines, isEdited := debugger.CompareFile(filePath, module)
	return lines != nil && !isEdited
}

func (a *adapter) handleSource(_ *request, arguments godap.SourceArguments) (any, error) {
	if a.sources == nil {
		return nil, errNoBuild
	}
	source := godap.Source{SourceReference: arguments.SourceReference}
	if arguments.Source != nil && source.SourceReference <= 0 {
		source = *arguments.Source
	}
	module, _, err := a.sources.findModule(source.Path, source.SourceReference)
	if err != nil {
		return nil, err
	}
	return godap.SourceResponseBody{Content: string(module.Source)}, nil
}

package dap

import (
	"bytes"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"

	godap "github.com/google/go-dap"

	"allstop/internal/base/pb"
	"allstop/internal/debug/debugger"
)

// sourceMap translates between the client's sources and the modules of the submitted program.
type sourceMap struct {
	checkout *debugger.Checkout
	// clientPaths holds, by module path, the spelling with which the client last named the module.
	clientPaths map[string]string
	// sources caches getSource, by module path.
	sources map[string]*godap.Source
	// nativeFiles holds the source files of native frames. Their references follow those of the modules.
	nativeFiles []*pb.Module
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
	return m.describeSource(modules[index], m.getClientPath(modules[index]), index+1)
}

// getNativeSource is getSource for a native frame. name is absolute, or relative to the workspace.
func (m *sourceMap) getNativeSource(name string, content []byte) *godap.Source {
	index := slices.IndexFunc(m.nativeFiles, func(file *pb.Module) bool { return file.Path == name && bytes.Equal(file.Source, content) })
	if index < 0 {
		index, m.nativeFiles = len(m.nativeFiles), append(m.nativeFiles, &pb.Module{Path: name, Source: content})
	}
	// Two commands can have different files of one name.
	copyPath := fmt.Sprintf(".native-%d/%s", index, path.Base(name))
	if source, found := m.sources[copyPath]; found {
		return source
	}
	if !path.IsAbs(name) {
		name = m.checkout.GetPath(m.nativeFiles[index])
	}
	return m.describeSource(&pb.Module{Path: copyPath, Source: content}, name, len(m.checkout.ListModules())+index+1)
}

// findNativeFile returns nil unless getNativeSource has issued reference.
func (m *sourceMap) findNativeFile(reference int) *pb.Module {
	if index := reference - len(m.checkout.ListModules()) - 1; index >= 0 && index < len(m.nativeFiles) {
		return m.nativeFiles[index]
	}
	return nil
}

// describeSource adds its result to the cache.
func (m *sourceMap) describeSource(module *pb.Module, clientPath string, reference int) *godap.Source {
	source := &godap.Source{Name: path.Base(module.Path), Path: clientPath}
	if !hasContent(source.Path, module) {
		source.SourceReference, source.Origin = reference, "as submitted"
		if copyPath, err := m.writeCopy(module); err == nil {
			source.Path = copyPath
		}
	}
	m.sources[module.Path] = source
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
	if file := a.sources.findNativeFile(source.SourceReference); file != nil {
		return godap.SourceResponseBody{Content: string(file.Source)}, nil
	}
	module, _, err := a.sources.findModule(source.Path, source.SourceReference)
	if err != nil {
		return nil, err
	}
	return godap.SourceResponseBody{Content: string(module.Source)}, nil
}

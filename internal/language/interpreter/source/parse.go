// Package source reads the text of a build program: it parses the files, follows their loads, and
// numbers the functions and statements. The numbers depend only on the text, so that clients,
// coordinators and nodes agree on them.
package source

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"unicode/utf8"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

// Options selects the Starlark dialect of build programs.
var Options = &syntax.FileOptions{Set: true, While: true, Recursion: true}

// CleanPath returns the canonical form of a relative path, or an error if it leaves its directory.
func CleanPath(text string) (string, error) {
	cleaned := path.Clean(text)
	if cleaned == "." || !fs.ValidPath(cleaned) || strings.ContainsRune(text, 0) {
		return "", fmt.Errorf("path %.200q is invalid: expected a relative UTF-8 path that stays inside its directory", text)
	}
	return cleaned, nil
}

// ParseModule returns the syntax tree of a module.
func ParseModule(module *pb.Module) (*syntax.File, error) {
	if size := len(module.GetSource()); size > limits.SourceSize {
		return nil, fmt.Errorf("%s: the file has %d bytes, which exceeds the limit of %d", module.GetPath(), size, limits.SourceSize)
	}
	// The parser reads the file system when its source is nil.
	text := string(bytes.TrimPrefix(module.GetSource(), []byte("\uFEFF")))
	if err := checkEncoding(module.GetPath(), text); err != nil {
		return nil, err
	}
	file, err := Options.Parse(module.GetPath(), text, 0)
	if err != nil {
		return nil, err
	}
	return file, checkDepth(file)
}

// checkDepth refuses a tree that would overflow the stack of a recursive pass. The parser bounds nesting, but not chains such as a + b + c.
func checkDepth(file *syntax.File) (err error) {
	depth, position := 0, syntax.MakePosition(&file.Path, 1, 1)
	syntax.Walk(file, func(node syntax.Node) bool {
		// Node.Span is recursive too.
		switch node := node.(type) {
		case nil:
			depth--
			return true
		case *syntax.BinaryExpr:
			position = node.OpPos
		case *syntax.CallExpr:
			position = node.Lparen
		case *syntax.DotExpr:
			position = node.Dot
		case *syntax.IndexExpr:
			position = node.Lbrack
		case *syntax.SliceExpr:
			position = node.Lbrack
		case *syntax.IfStmt:
			position = node.If
		}
		if depth == limits.SyntaxDepth && err == nil {
			err = fmt.Errorf("%s: the chain of operations exceeds the limit of %d; divide it into statements", position, limits.SyntaxDepth)
		}
		depth++
		return err == nil
	})
	return err
}

// checkEncoding refuses what the scanner would silently misread: it takes NUL for the end of the file,
// and replaces bytes that are not UTF-8.
func checkEncoding(filePath, text string) error {
	lineNumber := 0
	for line := range strings.Lines(text) {
		lineNumber++
		if !utf8.ValidString(line) || strings.ContainsRune(line, 0) {
			return fmt.Errorf("%s:%d: the line has a NUL byte or is not valid UTF-8; save the file as UTF-8", filePath, lineNumber)
		}
	}
	return nil
}

// ListLoads returns the load statements of file.
func ListLoads(file *syntax.File) []*syntax.LoadStmt {
	var loads []*syntax.LoadStmt
	for _, statement := range file.Stmts {
		if load, isLoad := statement.(*syntax.LoadStmt); isLoad {
			loads = append(loads, load)
		}
	}
	return loads
}

type reader struct {
	readFile      func(path string) ([]byte, error)
	isPredeclared func(name string) bool
	modules       map[string]*pb.Module
	// chain holds the files whose loads are being followed.
	chain []string
}

// ReadModules returns mainFile and all that it loads, sorted by path, after checking their syntax and names.
func ReadModules(mainFile string, readFile func(path string) ([]byte, error), isPredeclared func(name string) bool) ([]*pb.Module, error) {
	r := reader{readFile: readFile, isPredeclared: isPredeclared, modules: map[string]*pb.Module{}}
	text, err := readFile(mainFile)
	if err != nil {
		return nil, fmt.Errorf("cannot read %s: %w", mainFile, err)
	}
	if err := r.addModule(&pb.Module{Path: mainFile, Source: text}); err != nil {
		return nil, err
	}
	return slices.SortedFunc(maps.Values(r.modules), func(a, b *pb.Module) int { return strings.Compare(a.Path, b.Path) }), nil
}

func (r *reader) addModule(module *pb.Module) error {
	file, err := ParseModule(module)
	if err != nil {
		return err
	}
	if err := resolve.File(file, r.isPredeclared, starlark.Universe.Has); err != nil {
		return joinResolveErrors(err)
	}
	r.modules[module.Path] = module
	r.chain = append(r.chain, module.Path)
	for _, load := range ListLoads(file) {
		loaded, err := r.readLoadedModule(load.ModuleName())
		if err != nil {
			return fmt.Errorf("%s: cannot load %s: %w", load.Module.TokenPos, load.ModuleName(), err)
		}
		if loaded != nil {
			if err := r.addModule(loaded); err != nil {
				return err
			}
		}
	}
	r.chain = r.chain[:len(r.chain)-1]
	return nil
}

// readLoadedModule returns nil for a module that has been read already.
func (r *reader) readLoadedModule(name string) (*pb.Module, error) {
	modulePath, err := CleanPath(name)
	if err != nil {
		return nil, err
	}
	if start := slices.Index(r.chain, modulePath); start >= 0 {
		return nil, fmt.Errorf("load cycle: %s -> %s", strings.Join(r.chain[start:], " -> "), modulePath)
	}
	if r.modules[modulePath] != nil {
		return nil, nil
	}
	text, err := r.readFile(modulePath)
	return &pb.Module{Path: modulePath, Source: text}, err
}

// joinResolveErrors shows several errors of a list whose own message is only the first.
func joinResolveErrors(err error) error {
	const errorLimit = 10
	var list resolve.ErrorList
	if !errors.As(err, &list) {
		return err
	}
	var shown []error
	for _, resolveError := range list[:min(len(list), errorLimit)] {
		shown = append(shown, resolveError)
	}
	return errors.Join(shown...)
}

package terminal

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"path/filepath"
	"strconv"
	"strings"

	"allstop/internal/base/pb"
	"allstop/internal/debug/debugger"
)

const listLineCount = 10

// listing is the position in the source, which `list` and a bare line number refer to.
type listing struct {
	file string
	// nextLine is the first line of the next `list`; 0 if there is no position yet.
	nextLine int
	// function is that of the frame last shown.
	function string
}

func (l *listing) centerOn(location debugger.Frame) {
	l.file, l.nextLine = location.File, max(int(location.Line)-listLineCount/2, 1)
}

// parseLocation parses FILE:LINE, LINE or FUNCTION. Empty text names the line of the selected frame.
func (s *shell) parseLocation(text string) (debugger.Frame, error) {
	if text == "" {
		frame, err := s.getSelectedFrame()
		return debugger.Frame{File: frame.File, Line: frame.Line}, err
	}
	return resolveLocation(s.session.GetProgram(), s.session.NewCheckout(""), s.getCurrentFile(), text)
}

// getCurrentFile returns the file last shown, to which a bare line number refers.
func (s *shell) getCurrentFile() string {
	return cmp.Or(s.listing.file, debugger.GetMainFile(s.session.GetProgram()))
}

// resolveLocation sets Function in its result only if text names a function.
func resolveLocation(program *pb.Program, checkout *debugger.Checkout, currentFile, text string) (debugger.Frame, error) {
	if location, found := debugger.FindTarget(program, text); found {
		return location, nil
	}
	file, lineText := currentFile, text
	if index := strings.LastIndexByte(text, ':'); index >= 0 {
		var err error
		if file, err = findModule(program, checkout, text[:index]); err != nil {
			return debugger.Frame{}, err
		}
		lineText = text[index+1:]
	}
	if line, err := strconv.ParseUint(lineText, 10, 31); err == nil && line > 0 {
		return debugger.Frame{File: file, Line: uint32(line)}, nil
	}
	for _, function := range program.Functions {
		if function.Name == text {
			return debugger.Frame{Function: text, File: function.File, Line: function.Line}, nil
		}
	}
	if debugger.IsTestBuild(program) {
		return debugger.Frame{}, fmt.Errorf("no test of this build has the name %q", text)
	} else if program.TargetMap != nil {
		return debugger.Frame{}, fmt.Errorf("no edge of this build has the output or rule %q; edges that are up to date or not needed do not run", text)
	}
	return debugger.Frame{}, fmt.Errorf("no location %q in the program, expected FILE:LINE, LINE or FUNCTION", text)
}

// findModule returns the module that name equals, or uniquely abbreviates, or else that of the local file name.
func findModule(program *pb.Program, checkout *debugger.Checkout, name string) (string, error) {
	name = path.Clean(filepath.ToSlash(name))
	var abbreviated, paths []string
	for _, module := range program.Modules {
		switch {
		case module.Path == name:
			return name, nil
		case strings.HasSuffix(module.Path, "/"+name):
			abbreviated = append(abbreviated, module.Path)
		}
		paths = append(paths, module.Path)
	}
	switch {
	case len(abbreviated) > 1:
		return "", fmt.Errorf("ambiguous file %q: %s", name, strings.Join(abbreviated, ", "))
	case len(abbreviated) == 1:
		return abbreviated[0], nil
	}
	if absolute, err := filepath.Abs(name); err == nil {
		if module, err := checkout.FindModule(absolute); err == nil {
			return module.Path, nil
		}
	}
	return "", fmt.Errorf("no file %q in the program, expected one of %s", name, strings.Join(paths, ", "))
}

func (s *shell) listSource(_ context.Context, locationText string) error {
	if locationText != "" || s.listing.nextLine == 0 {
		location, err := s.parseLocation(cmp.Or(locationText, "main"))
		if err != nil {
			return err
		}
		s.listing.centerOn(location)
	}
	lines := s.listSourceLines(s.listing.file)
	if s.lacksNativeSource(s.listing.file) {
		return fmt.Errorf("no text of %s is known to be the one that the compiler had", s.listing.file)
	} else if s.listing.nextLine > len(lines) {
		return fmt.Errorf("line %d is out of range: %s has %d lines", s.listing.nextLine, s.listing.file, len(lines))
	}
	frame, _ := s.getSelectedFrame()
	lastLine := min(s.listing.nextLine+listLineCount-1, len(lines))
	for line := s.listing.nextLine; line <= lastLine; line++ {
		marker := ""
		if frame.File == s.listing.file && int(frame.Line) == line {
			marker = " =>"
		}
		s.printf("%d%s\t%s\n", line, marker, lines[line-1])
	}
	s.listing.nextLine = lastLine + 1
	return nil
}

// printSourceLine shows the line of the selected frame, if there is one, and moves the listing there.
func (s *shell) printSourceLine() {
	frame, err := s.getSelectedFrame()
	if err != nil {
		return
	}
	s.listing.centerOn(frame)
	s.listing.function = frame.Function
	if lines := s.listSourceLines(frame.File); frame.Line >= 1 && int(frame.Line) <= len(lines) {
		s.printf("%d\t%s\n", frame.Line, lines[frame.Line-1])
	}
}

// lacksNativeSource reports whether file is that of the selected native frame, which has a line and no text.
func (s *shell) lacksNativeSource(file string) bool {
	return file != "" && file == s.nativeFrame.File && s.nativeFrame.Source == nil
}

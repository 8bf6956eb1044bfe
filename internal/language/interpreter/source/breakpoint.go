package source

import (
	"errors"
	"fmt"
	"strings"

	"go.starlark.net/syntax"

	"allstop/internal/base/limits"
	"allstop/internal/base/pb"
)

// ExpressionFile is the file name in the positions of a debugger's expression.
const ExpressionFile = "<expression>"

// Breakpoint is a pb.Breakpoint that has been placed in the program.
type Breakpoint struct {
	Line uint32
	// Sites index Index.Sites.
	Sites []int
	// Message is empty, or the expression of a logpoint: a tuple whose elements make up the text.
	Message string
}

// ResolveBreakpoint finds the sites of a breakpoint and checks the syntax of its expressions.
func (x *Index) ResolveBreakpoint(breakpoint *pb.Breakpoint) (resolved Breakpoint, err error) {
	if name := breakpoint.GetFunction(); name != "" {
		resolved.Sites, err = x.findFunctionSites(name)
	} else {
		resolved.Sites, err = x.findLineSites(breakpoint.GetFile(), int32(breakpoint.GetLine()))
	}
	if err != nil {
		return Breakpoint{}, err
	}
	resolved.Line = uint32(x.Sites[resolved.Sites[0]].line)
	if condition := breakpoint.GetCondition(); strings.TrimSpace(condition) != "" {
		if _, err := ParseExpression(condition); err != nil {
			return Breakpoint{}, fmt.Errorf("invalid condition: %w", err)
		}
	}
	if template := breakpoint.GetLogMessage(); template != "" {
		if resolved.Message, err = convertTemplate(template); err != nil {
			return Breakpoint{}, fmt.Errorf("invalid log message: %w", err)
		}
	}
	return resolved, nil
}

// findFunctionSites accepts NAME or FILE:NAME.
func (x *Index) findFunctionSites(name string) ([]int, error) {
	var sites []int
	for _, function := range x.Functions {
		if function.isDef && (function.Name == name || function.File+":"+function.Name == name) {
			sites = append(sites, function.entrySite)
		}
	}
	if sites == nil {
		return nil, fmt.Errorf("the build program defines no function %q", name)
	}
	return sites, nil
}

func (x *Index) findLineSites(file string, line int32) ([]int, error) {
	if _, found := x.Files[file]; !found {
		return nil, fmt.Errorf("the build program does not load %s", file)
	}
	var enclosing *Function
	for _, function := range x.Functions {
		if function.isDef && function.File == file && function.Line <= line && line <= function.endLine {
			enclosing = function
		}
	}
	if enclosing == nil {
		return nil, fmt.Errorf("line %d is outside every function: top-level code runs before the build starts", line)
	}
	// Prefer the statement that starts on the line, then the one that continues on it, then the next.
	var previous, next *Site
	for index := range x.Sites {
		switch site := &x.Sites[index]; {
		case site.Kind != SiteStatement || site.file != file:
		case site.line < line && line <= site.endLine:
			previous = site
		case line <= site.line && site.line <= enclosing.endLine && (next == nil || site.line < next.line):
			next = site
		}
	}
	if previous != nil && (next == nil || next.line > line) {
		next = previous
	}
	if next == nil {
		return nil, fmt.Errorf("function %s has no statement at or after line %d", enclosing.Name, line)
	}
	var sites []int
	for index, site := range x.Sites {
		if site.Kind == SiteStatement && site.file == file && site.line == next.line {
			sites = append(sites, index)
		}
	}
	return sites, nil
}

// ParseExpression parses an expression that a debugger has sent.
func ParseExpression(text string) (syntax.Expr, error) {
	if len(text) > limits.QuerySize {
		return nil, fmt.Errorf("the expression has %d bytes, which exceeds the limit of %d", len(text), limits.QuerySize)
	}
	text = strings.TrimSpace(text)
	expression, err := Options.ParseExpr(ExpressionFile, text, 0)
	if err == nil {
		return expression, nil
	}
	if file, fileErr := Options.Parse(ExpressionFile, text, 0); fileErr == nil && len(file.Stmts) > 0 {
		return nil, errors.New("expected an expression, got a statement: a debugger cannot change the build")
	}
	return nil, err
}

// convertTemplate turns `text {expression} text` into a tuple expression. `{{` and `}}` are literal braces.
func convertTemplate(template string) (string, error) {
	var elements []string
	var literal strings.Builder
	for template != "" {
		switch {
		case strings.HasPrefix(template, "{{"), strings.HasPrefix(template, "}}"):
			literal.WriteByte(template[0])
			template = template[2:]
		case template[0] == '{':
			expression, err := findInterpolation(template[1:])
			if err != nil {
				return "", err
			}
			elements = append(elements, syntax.Quote(literal.String(), false), "("+expression+"\n)")
			literal.Reset()
			template = template[len(expression)+2:]
		default:
			literal.WriteByte(template[0])
			template = template[1:]
		}
	}
	tuple := "(" + strings.Join(append(elements, syntax.Quote(literal.String(), false)), ", ") + ",)"
	_, err := ParseExpression(tuple)
	return tuple, err
}

// findInterpolation returns the shortest expression that begins text and is followed by a closing brace.
func findInterpolation(text string) (string, error) {
	const attemptLimit = 100
	err := errors.New("an opening brace has no closing brace")
	for end, attemptCount := 0, 0; end < len(text) && attemptCount < attemptLimit; end++ {
		if text[end] == '}' {
			if _, err = ParseExpression(text[:end]); err == nil {
				return text[:end], nil
			}
			attemptCount++
		}
	}
	return "", err
}

// Package condition parses, compiles and evaluates the conditions of native breakpoints: C expressions over scalars, without side effects.
//
// Compilation reads debug information, and happens once for each address of a breakpoint. Its result refers to no file, so the
// tracer evaluates it with nothing but the registers and memory of a stopped thread.
package condition

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// maxTextSize also bounds the depth of the recursion over an expression.
const maxTextSize = 1000

const grammarHint = "a condition in native code may have variables, members, elements, numbers, characters, and C's operators without side effects"

var (
	tokenPattern = regexp.MustCompile(`(::)?[\pL_][\pL\w]*(::[\pL_][\pL\w]*)*|0[xX]\w+|\.?\d([eE][-+]|[\w.])*|'(\\.|[^\\'])+'|->|<<|>>|[<>=!]=|&&|\|\||\+\+|--|\S`)
	namePattern  = regexp.MustCompile(`^(::)?[\pL_]`)
	// literalPattern matches the start of a number or a character.
	literalPattern = regexp.MustCompile(`^(\.?\d|'.)`)
)

// binaryOperators is in ascending order of precedence.
var binaryOperators = [][]string{{"||"}, {"&&"}, {"|"}, {"^"}, {"&"}, {"==", "!="}, {"<", "<=", ">", ">="}, {"<<", ">>"}, {"+", "-"}, {"*", "/", "%"}}

// syntax is an operator with its operands, or a name or literal without any.
type syntax struct {
	token    string
	operands []*syntax
}

func newSyntax(token string, operands ...*syntax) *syntax { return &syntax{token, operands} }

type parser struct {
	tokens []string
	// err is the first error. There are no tokens after it.
	err error
}

// CheckSyntax returns the errors of text that do not depend on a program.
func CheckSyntax(text string) error {
	_, err := parseText(text)
	return err
}

func parseText(text string) (*syntax, error) {
	if len(text) > maxTextSize {
		return nil, fmt.Errorf("the condition has %d bytes, above the limit of %d", len(text), maxTextSize)
	}
	p := &parser{tokens: tokenPattern.FindAllString(text, -1)}
	tree := p.parseBinary(0)
	if len(p.tokens) > 0 {
		p.rejectToken()
	}
	return tree, p.err
}

func (p *parser) rejectToken() {
	if len(p.tokens) > 0 {
		p.tokens, p.err = nil, fmt.Errorf("unexpected `%s`; %s", p.tokens[0], grammarHint)
	} else if p.err == nil {
		p.err = fmt.Errorf("the condition is incomplete; %s", grammarHint)
	}
}

// takeToken consumes the next token if it is among candidates, and otherwise returns "".
func (p *parser) takeToken(candidates ...string) (token string) {
	if len(p.tokens) > 0 && slices.Contains(candidates, p.tokens[0]) {
		token, p.tokens = p.tokens[0], p.tokens[1:]
	}
	return token
}

func (p *parser) parseBinary(precedence int) *syntax {
	if precedence == len(binaryOperators) {
		return p.parseUnary()
	}
	for left := p.parseBinary(precedence + 1); ; {
		operator := p.takeToken(binaryOperators[precedence]...)
		if operator == "" {
			return left
		}
		left = newSyntax(operator, left, p.parseBinary(precedence+1))
	}
}

// parseUnary expresses the operators -> and [] through * and +.
func (p *parser) parseUnary() (tree *syntax) {
	if operator := p.takeToken("!", "~", "-", "+", "*", "&"); operator != "" {
		return newSyntax(operator, p.parseUnary())
	}
	if p.takeToken("(") != "" {
		tree = p.parseUntil(")")
	} else {
		tree = p.parseLeaf(namePattern, literalPattern)
	}
	for {
		switch p.takeToken(".", "->", "[") {
		case ".":
			tree = newSyntax(".", tree, p.parseLeaf(namePattern))
		case "->":
			tree = newSyntax(".", newSyntax("*", tree), p.parseLeaf(namePattern))
		case "[":
			tree = newSyntax("*", newSyntax("+", tree, p.parseUntil("]")))
		default:
			return tree
		}
	}
}

func (p *parser) parseUntil(closingToken string) *syntax {
	tree := p.parseBinary(0)
	if p.takeToken(closingToken) == "" {
		p.rejectToken()
	}
	return tree
}

func (p *parser) parseLeaf(patterns ...*regexp.Regexp) *syntax {
	for _, pattern := range patterns {
		if len(p.tokens) > 0 && pattern.MatchString(p.tokens[0]) && (pattern != literalPattern || parseLiteral(p.tokens[0]) != nil) {
			return newSyntax(p.takeToken(p.tokens[0]))
		}
	}
	p.rejectToken()
	return nil
}

// String returns the expression for an error message.
func (s *syntax) String() string {
	switch {
	case len(s.operands) == 0:
		return s.token
	case len(s.operands) == 1:
		return "(" + s.token + s.operands[0].String() + ")"
	case s.token == ".":
		return s.operands[0].String() + "." + s.operands[1].token
	}
	return "(" + strings.Join([]string{s.operands[0].String(), s.token, s.operands[1].String()}, " ") + ")"
}

package guard

import (
	"strconv"

	"go.starlark.net/syntax"
)

// Names that rewritten code uses. No program can spell them.
const (
	// MeterName is a local variable in a def. Top-level code needs it predeclared as its Meter.
	MeterName = "$meter"

	enterName    = "$enter"
	getMeterName = "$get_meter"
)

// operatorHooks names the hook of each operator whose cost or recursion depends on its operands.
var operatorHooks = map[syntax.Token]string{
	syntax.PLUS: "add", syntax.PLUS_EQ: "add_in_place",
	syntax.PIPE: "union", syntax.PIPE_EQ: "union_in_place",
	syntax.MINUS: "subtract", syntax.MINUS_EQ: "subtract",
	syntax.AMP: "and", syntax.AMP_EQ: "and",
	syntax.CIRCUMFLEX: "xor", syntax.CIRCUMFLEX_EQ: "xor",
	syntax.STAR: "multiply", syntax.STAR_EQ: "multiply",
	syntax.PERCENT: "modulo", syntax.PERCENT_EQ: "modulo",
	syntax.IN: "in", syntax.NOT_IN: "not_in",
	syntax.EQL: "eq", syntax.NEQ: "ne", syntax.LT: "lt", syntax.LE: "le", syntax.GT: "gt", syntax.GE: "ge",
}

// rewriter rewrites the code of one function.
type rewriter struct {
	// noPosition is a position without a line, so that a hook adds no entry to the line table.
	noPosition syntax.Position
	isLambda   bool
	options    RewriteOptions
}

// RewriteOptions selects the hooks that stored programs may lack. The fields are as in pb.Program.
type RewriteOptions struct {
	HasLoopHooks, HasIndexHooks bool
}

// RewriteFile adds the hooks to a file that has not been resolved.
func RewriteFile(file *syntax.File, options RewriteOptions) {
	rewriter{noPosition: syntax.MakePosition(&file.Path, 0, 0), options: options}.rewriteStatements(file.Stmts)
}

// NewSiteHook returns an expression that calls Observer.ReachSite and is true. It is valid inside a def.
func NewSiteHook(site int, position syntax.Position) syntax.Expr {
	return &syntax.DotExpr{X: &syntax.Ident{Name: MeterName}, Dot: position, Name: &syntax.Ident{Name: strconv.Itoa(site)}}
}

func newCall(name string, position syntax.Position) syntax.Expr {
	return &syntax.CallExpr{Fn: &syntax.Ident{Name: name, NamePos: position}, Lparen: position}
}

func (r rewriter) newMeterReference(position syntax.Position) syntax.Expr {
	if r.isLambda {
		return newCall(getMeterName, position) // A lambda has no statement that could assign $meter.
	}
	return &syntax.Ident{Name: MeterName, NamePos: position}
}

// newHook returns `$meter[operand].name`.
func (r rewriter) newHook(name string, operand syntax.Expr, position syntax.Position) syntax.Expr {
	return &syntax.DotExpr{X: &syntax.IndexExpr{X: r.newMeterReference(r.noPosition), Y: operand}, Dot: position, Name: &syntax.Ident{Name: name}}
}

func (r rewriter) rewriteStatements(statements []syntax.Stmt) {
	for _, statement := range statements {
		switch s := statement.(type) {
		case *syntax.ExprStmt:
			s.X = r.rewriteExpression(s.X)
		case *syntax.ReturnStmt:
			s.Result = r.rewriteExpression(s.Result)
		case *syntax.AssignStmt:
			r.rewriteAssignment(s)
		case *syntax.IfStmt:
			s.Cond = r.rewriteExpression(s.Cond)
			r.rewriteStatements(s.True)
			r.rewriteStatements(s.False)
		case *syntax.WhileStmt:
			s.Cond = r.rewriteExpression(s.Cond)
			r.rewriteStatements(s.Body)
		case *syntax.ForStmt:
			s.X = r.newLoopHook(r.guardUnpacking(r.rewriteExpression(s.X), r.rewriteTarget(s.Vars), 1, s.For), s.For)
			r.rewriteStatements(s.Body)
		case *syntax.DefStmt:
			r.rewriteArguments(s.Params, false)
			r.rewriteStatements(s.Body)
			prologue := &syntax.AssignStmt{Op: syntax.EQ, LHS: &syntax.Ident{Name: MeterName}, RHS: newCall(enterName, s.Def)}
			s.Body = append([]syntax.Stmt{prologue}, s.Body...)
		}
	}
}

func (r rewriter) rewriteAssignment(s *syntax.AssignStmt) {
	s.RHS = r.guardUnpacking(r.rewriteExpression(s.RHS), r.rewriteTarget(s.LHS), 0, s.OpPos)
	if name := selectOperatorHook(s.Op, s.LHS, s.RHS); name != "" {
		s.Op, s.RHS = syntax.CIRCUMFLEX_EQ, r.newHook(name, s.RHS, s.OpPos)
	}
}

// rewriteTarget rewrites the left side of an assignment, and returns how many levels it unpacks.
func (r rewriter) rewriteTarget(target syntax.Expr) (depth int) {
	var elements []syntax.Expr
	switch t := target.(type) {
	case *syntax.ParenExpr:
		return r.rewriteTarget(t.X)
	case *syntax.IndexExpr:
		t.X, t.Y = r.newHook("target", r.rewriteExpression(t.X), t.Lbrack), r.rewriteKey(t.Y, t.Lbrack)
		return 0
	case *syntax.DotExpr:
		t.X = r.rewriteExpression(t.X)
		return 0
	case *syntax.TupleExpr:
		elements = t.List
	case *syntax.ListExpr:
		elements = t.List
	default:
		return 0
	}
	for _, element := range elements {
		depth = max(depth, r.rewriteTarget(element))
	}
	return depth + 1
}

// guardUnpacking hooks an iterable that is unpacked to depth levels, below loopDepth levels of iteration.
func (r rewriter) guardUnpacking(iterable syntax.Expr, depth, loopDepth int, position syntax.Position) syntax.Expr {
	if depth == 0 {
		return iterable
	}
	totalDepth := &syntax.Literal{Token: syntax.INT, Value: int64(depth + loopDepth)}
	return &syntax.BinaryExpr{X: totalDepth, Op: syntax.CIRCUMFLEX, OpPos: position, Y: r.newHook("unpack", iterable, position)}
}

func (r rewriter) rewriteKey(key syntax.Expr, position syntax.Position) syntax.Expr {
	if _, isLiteral := key.(*syntax.Literal); isLiteral {
		return key
	}
	return r.newHook("key", r.rewriteExpression(key), position)
}

// rewriteArguments rewrites the arguments of a call, or the default values of parameters.
func (r rewriter) rewriteArguments(arguments []syntax.Expr, isCall bool) {
	for index, argument := range arguments {
		if a, ok := argument.(*syntax.BinaryExpr); ok && a.Op == syntax.EQ {
			a.Y = r.rewriteExpression(a.Y)
		} else if a, ok := argument.(*syntax.UnaryExpr); ok && a.Op == syntax.STAR && isCall {
			a.X = r.newHook("expand", r.rewriteExpression(a.X), a.OpPos)
		} else if ok && a.Op == syntax.STARSTAR && isCall {
			a.X = r.newHook("allocated", r.rewriteExpression(a.X), a.OpPos)
		} else if isCall {
			arguments[index] = r.rewriteExpression(argument)
		}
	}
}

func (r rewriter) rewriteExpressions(expressions []syntax.Expr) {
	for index, expression := range expressions {
		expressions[index] = r.rewriteExpression(expression)
	}
}

// rewriteExpression returns the replacement of expression, which may be nil.
func (r rewriter) rewriteExpression(expression syntax.Expr) syntax.Expr {
	switch e := expression.(type) {
	case *syntax.ParenExpr:
		e.X = r.rewriteExpression(e.X)
	case *syntax.UnaryExpr:
		e.X = r.rewriteExpression(e.X)
	case *syntax.ListExpr:
		r.rewriteExpressions(e.List)
	case *syntax.TupleExpr:
		r.rewriteExpressions(e.List)
	case *syntax.DictExpr:
		r.rewriteExpressions(e.List)
	case *syntax.DictEntry:
		e.Key, e.Value = r.rewriteKey(e.Key, e.Colon), r.rewriteExpression(e.Value)
	case *syntax.CondExpr:
		e.Cond, e.True, e.False = r.rewriteExpression(e.Cond), r.rewriteExpression(e.True), r.rewriteExpression(e.False)
	case *syntax.IndexExpr:
		e.X, e.Y = r.rewriteExpression(e.X), r.rewriteKey(e.Y, e.Lbrack)
		if key, _ := e.Y.(*syntax.Literal); r.options.HasIndexHooks && (key == nil || isNumber(key)) {
			return r.newHook("indexed", e, e.Lbrack)
		}
	case *syntax.SliceExpr:
		e.X = r.newHook("sliced", r.rewriteExpression(e.X), e.Lbrack)
		e.Lo, e.Hi, e.Step = r.rewriteExpression(e.Lo), r.rewriteExpression(e.Hi), r.rewriteExpression(e.Step)
		return r.newHook("allocated", e, e.Lbrack)
	case *syntax.DotExpr:
		e.X = r.rewriteExpression(e.X)
		if methodNames[e.Name.Name] {
			return r.newHook("method", e, e.Dot)
		}
	case *syntax.CallExpr:
		e.Fn = r.rewriteExpression(e.Fn)
		r.rewriteArguments(e.Args, true)
	case *syntax.BinaryExpr:
		e.X, e.Y = r.rewriteExpression(e.X), r.rewriteExpression(e.Y)
		if name := selectOperatorHook(e.Op, e.X, e.Y); name != "" {
			// No value defines ^ with a hook, so the interpreter calls operand.Binary.
			e.Op, e.Y = syntax.CIRCUMFLEX, r.newHook(name, e.Y, e.OpPos)
		}
	case *syntax.LambdaExpr:
		r.rewriteArguments(e.Params, false)
		body := rewriter{noPosition: r.noPosition, isLambda: true, options: r.options}.rewriteExpression(e.Body)
		e.Body = &syntax.BinaryExpr{X: newCall(enterName, e.Lambda), Op: syntax.AND, Y: body}
	case *syntax.Comprehension:
		return r.rewriteComprehension(e)
	}
	return expression
}

// selectOperatorHook returns "" if the operation is cheap whatever the values of its operands.
func selectOperatorHook(operator syntax.Token, left, right syntax.Expr) string {
	leftLiteral, _ := left.(*syntax.Literal)
	rightLiteral, _ := right.(*syntax.Literal)
	switch operator {
	case syntax.EQL, syntax.NEQ, syntax.LT, syntax.LE, syntax.GT, syntax.GE:
		if leftLiteral != nil || rightLiteral != nil {
			return ""
		}
	case syntax.STAR, syntax.STAR_EQ, syntax.IN, syntax.NOT_IN, syntax.PERCENT, syntax.PERCENT_EQ:
		// The other operand of a number may be a long string or list.
	default:
		if isNumber(leftLiteral) || isNumber(rightLiteral) {
			return ""
		}
	}
	return operatorHooks[operator]
}

func isNumber(literal *syntax.Literal) bool {
	return literal != nil && (literal.Token == syntax.INT || literal.Token == syntax.FLOAT)
}

// rewriteComprehension reports the elements to the Meter, because the interpreter keeps the
// unfinished result on its operand stack, where no audit can see it.
func (r rewriter) rewriteComprehension(e *syntax.Comprehension) syntax.Expr {
	beginHook, endHook := "begin", "end"
	if e.Curly {
		beginHook, endHook = "begin_dict", "end_dict"
	}
	for index, clause := range e.Clauses {
		switch c := clause.(type) {
		case *syntax.IfClause:
			c.Cond = r.rewriteExpression(c.Cond)
		case *syntax.ForClause:
			c.X = r.guardUnpacking(r.rewriteExpression(c.X), r.rewriteTarget(c.Vars), 1, c.For)
			if index == 0 {
				// The hook fails for an operand that is not iterable. Its position is outside the scope of c.Vars.
				c.X = r.newHook(beginHook, c.X, c.In)
			}
			c.X = r.newLoopHook(c.X, c.For)
		}
	}
	e.Body = r.rewriteExpression(e.Body)
	if entry, isEntry := e.Body.(*syntax.DictEntry); isEntry {
		// A last condition stores the entry and is false, so the interpreter's own result stays an empty list.
		store := &syntax.BinaryExpr{X: entry.Key, Op: syntax.CIRCUMFLEX, OpPos: entry.Colon, Y: r.newHook("entry", entry.Value, entry.Colon)}
		e.Clauses = append(e.Clauses, &syntax.IfClause{If: entry.Colon, Cond: store})
		e.Curly, e.Body = false, &syntax.Literal{Token: syntax.INT, Value: int64(0)}
	} else {
		e.Body = r.newHook("element", e.Body, r.noPosition)
	}
	return r.newHook(endHook, e, e.Lbrack)
}

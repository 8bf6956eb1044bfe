package condition

import (
	"debug/dwarf"
	"fmt"
	"slices"
)

// Variable is a variable or a named constant.
type Variable struct {
	Type     Type
	Location Location
}

// Scope has the names that are visible at one address. Both methods return nil for a name that they lack.
type Scope interface {
	FindLocal(name string) *Variable
	FindGlobal(name string) (*Variable, error)
}

// term is a compiled operand. If its operator is operatorLoad and it has no format yet, it is an object of objectType. Otherwise
// it is a scalar, which is a pointer to objectType unless that is nil.
type term struct {
	*Expression
	objectType *Type
}

func (t term) isObject() bool { return t.Format.Size == 0 }

func (t term) getAddress(objectType Type) term {
	address := *t.Expression
	address.Operator, address.Format = operatorAddress, pointerFormat
	return term{&address, &objectType}
}

// newObject follows a reference.
func newObject(load Expression, objectType Type) term {
	if load.Operator = operatorLoad; objectType.entry.Tag != dwarf.TagReferenceType && objectType.entry.Tag != dwarf.TagRvalueReferenceType {
		return term{&load, &objectType}
	}
	load.Format = pointerFormat
	return term{newOperation(operatorLoad, Format{}, &load), new(objectType.getTarget())}
}

// CompileText returns the condition text for the address of scope.
func CompileText(text string, scope Scope) (*Expression, error) {
	tree, err := parseText(text)
	if err != nil {
		return nil, err
	}
	result, err := compiler{scope}.compileScalar(newTruthTest(tree))
	return result.Expression, err
}

func newTruthTest(tree *syntax) *syntax { return newSyntax("!=", tree, newSyntax("0")) }

type compiler struct{ scope Scope }

func (c compiler) compileScalar(tree *syntax) (term, error) {
	result, err := c.compileTerm(tree)
	if err != nil || !result.isObject() {
		return result, err
	}
	switch format, isNumber := result.objectType.getFormat(); {
	case isNumber:
		result.Format, result.objectType = format, nil
	case result.objectType.entry.Tag == dwarf.TagPointerType:
		result.Format, result.objectType = pointerFormat, new(result.objectType.getTarget())
	case result.objectType.entry.Tag == dwarf.TagArrayType:
		result = result.getAddress(result.objectType.getTarget())
	default:
		err = fmt.Errorf("%s is neither a pointer nor a number of up to 64 bits", tree)
	}
	return result, err
}

func (c compiler) compileTerm(tree *syntax) (term, error) {
	switch {
	case len(tree.operands) == 0:
		return c.compileLeaf(tree.token)
	case len(tree.operands) == 1:
		return c.compileUnary(tree.token, tree.operands[0])
	case tree.token == ".":
		member, _, err := c.compileMember(tree.operands[0], tree.operands[1].token)
		return member, err
	}
	var operands [2]term
	for index, operand := range tree.operands {
		if tree.token == "&&" || tree.token == "||" {
			operand = newTruthTest(operand)
		}
		var err error
		if operands[index], err = c.compileScalar(operand); err != nil {
			return term{}, err
		}
	}
	if (tree.token == "+" || tree.token == "-") && (operands[0].objectType != nil || operands[1].objectType != nil) {
		return compilePointerArithmetic(tree, operands[0], operands[1])
	}
	return compileArithmetic(tree, operands[0], operands[1])
}

func (c compiler) compileLeaf(token string) (term, error) {
	if constant := parseLiteral(token); constant != nil {
		return term{Expression: constant}, nil
	}
	variable := c.scope.FindLocal(token)
	if variable == nil && c.scope.FindLocal("this") != nil {
		// In a lambda, Clang's this is the closure, whose member of that name is the captured pointer.
		for _, owner := range []*syntax{newSyntax("this"), newSyntax(".", newSyntax("this"), newSyntax("this"))} {
			if member, found, err := c.compileMember(owner, token); found {
				return member, err
			}
		}
	}
	if variable == nil {
		var err error
		if variable, err = c.scope.FindGlobal(token); err != nil {
			return term{}, err
		} else if variable == nil {
			return term{}, fmt.Errorf("no variable %s is visible here", token)
		}
	}
	return newObject(Expression{Location: &variable.Location}, variable.Type), nil
}

// compileMember also accepts a pointer as the owner, as GDB and Rust do.
func (c compiler) compileMember(ownerTree *syntax, name string) (_ term, found bool, _ error) {
	owner, err := c.compileTerm(ownerTree)
	if err == nil && (!owner.isObject() || owner.objectType.entry.Tag == dwarf.TagPointerType) {
		owner, err = c.compileUnary("*", ownerTree)
	}
	if err != nil {
		return term{}, false, err
	}
	member, found := owner.objectType.findMember(name, 0)
	switch {
	case !found:
		return term{}, false, fmt.Errorf("the debug information of %s has no member %s", ownerTree, name)
	case member.staticName != "":
		variable, err := c.compileLeaf(member.staticName)
		return variable, true, err
	case member.offset < 0:
		return term{}, true, fmt.Errorf("a condition cannot read %s, which is a bit field or belongs to a virtual base class", name)
	}
	owner.Value += uint64(member.offset)
	return newObject(*owner.Expression, member.Type), true, nil
}

func (c compiler) compileUnary(operator string, operand *syntax) (term, error) {
	switch operator {
	case "!":
		return c.compileTerm(newSyntax("==", operand, newSyntax("0")))
	case "~":
		return c.compileTerm(newSyntax("^", operand, newSyntax("-", newSyntax("1"))))
	case "&":
		object, err := c.compileTerm(operand)
		if err != nil {
			return term{}, err
		} else if !object.isObject() {
			return term{}, fmt.Errorf("%s has no address", operand)
		}
		return object.getAddress(*object.objectType), nil
	case "*":
		pointer, err := c.compileScalar(operand)
		if err != nil {
			return term{}, err
		} else if pointer.objectType == nil {
			return term{}, fmt.Errorf("%s is not a pointer", operand)
		}
		return newObject(Expression{Operands: []*Expression{pointer.Expression}}, *pointer.objectType), nil
	}
	return c.compileTerm(newSyntax(operator, newSyntax("0"), operand))
}

func compilePointerArithmetic(tree *syntax, left, right term) (term, error) {
	if left.objectType == nil && tree.token == "+" {
		left, right = right, left
	}
	if left.objectType == nil || left.objectType.getSize() == 0 || right.Format.IsFloat || right.objectType != nil && tree.token == "+" {
		return term{}, fmt.Errorf("%s has invalid operands, or elements of unknown size", tree)
	}
	long := Format{Size: wordSize}
	size := newConstant(long, uint64(left.objectType.getSize()))
	if right.objectType != nil {
		return term{Expression: newOperation("/", long, newOperation("-", long, left.Expression, right.Expression), size)}, nil
	}
	return term{newOperation(tree.token, pointerFormat, left.Expression, newOperation("*", long, size, right.Expression)), left.objectType}, nil
}

// compileArithmetic applies the usual arithmetic conversions of C.
func compileArithmetic(tree *syntax, left, right term) (term, error) {
	common, isShift := intFormat, tree.token == "<<" || tree.token == ">>"
	for index, format := range []Format{left.Format, right.Format} {
		isWider := format.Size > common.Size || format.Size == common.Size && format.IsUnsigned
		if format.IsFloat && !common.IsFloat || format.IsFloat == common.IsFloat && isWider && (!isShift || index == 0) {
			common = format
		}
	}
	result := newOperation(tree.token, common, newOperation(operatorConvert, common, left.Expression), newOperation(operatorConvert, common, right.Expression))
	if slices.Contains([]string{"==", "!=", "<", "<=", ">", ">="}, tree.token) {
		result.Format = intFormat
	} else if common.IsFloat && !slices.Contains([]string{"+", "-", "*", "/"}, tree.token) {
		return term{}, fmt.Errorf("%s needs integer operands", tree)
	}
	return term{Expression: result}, nil
}

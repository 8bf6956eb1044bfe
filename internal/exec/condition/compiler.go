package condition

import (
	"debug/dwarf"
	"fmt"
	"slices"
)

var comparisonOperators = []string{"==", "!=", "<", "<=", ">", ">="}

// Variable is a variable, a named constant or a member.
type Variable struct {
	Type Type
	// Location is nil for a data member, which is at Offset in its object.
	Location *Location
	Offset   int64
}

// Scope has the names that are visible at one address.
type Scope interface {
	// FindName returns the zero value for a data member of the object of the function.
	FindName(name string) (Variable, error)
	// FindMember also searches base classes and anonymous members.
	FindMember(class Type, name string) (_ Variable, found bool, _ error)
	// FindBaseOffsets returns what C++ adds to pointers to left and right in order to compare them. One is 0, and both are for unrelated types.
	FindBaseOffsets(left, right Type) ([2]int64, error)
}

// term is a compiled operand. If its operator is operatorLoad and it has no format yet, it is an object of objectType. Otherwise
// it is a scalar, which is a pointer to objectType unless that is nil.
type term struct {
	*Expression
	objectType *Type
	// isPromotedToInt is the result of Type.isPromotedToInt for a number.
	isPromotedToInt bool
}

func (t term) isObject() bool { return t.Format.Size == 0 }

func (t term) getAddress(objectType Type) term {
	address := *t.Expression
	address.Operator, address.Format = operatorAddress, pointerFormat
	return term{Expression: &address, objectType: &objectType}
}

// newObject follows a reference.
func newObject(load Expression, objectType Type) term {
	if load.Operator = operatorLoad; objectType.entry.Tag != dwarf.TagReferenceType && objectType.entry.Tag != dwarf.TagRvalueReferenceType {
		return term{Expression: &load, objectType: &objectType}
	}
	load.Format = pointerFormat
	return term{Expression: newOperation(operatorLoad, Format{}, &load), objectType: new(objectType.getTarget())}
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
	if err != nil {
		return result, err
	}
	return loadScalar(result, tree)
}

// loadScalar returns the value of result, which is the term of tree.
func loadScalar(result term, tree *syntax) (_ term, err error) {
	if !result.isObject() {
		return result, nil
	}
	result.Expression = new(*result.Expression)
	switch format, isNumber := result.objectType.getFormat(); {
	case isNumber:
		result.Format, result.isPromotedToInt, result.objectType = format, result.objectType.isPromotedToInt(), nil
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
		owner, err := c.compileTerm(tree.operands[0])
		if err == nil {
			owner, _, err = c.selectMember(owner, tree.operands[0], tree.operands[1].token)
		}
		return owner, err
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
	if slices.Contains(comparisonOperators, tree.token) && operands[0].objectType != nil && operands[1].objectType != nil {
		offsets, err := c.scope.FindBaseOffsets(*operands[0].objectType, *operands[1].objectType)
		if err != nil {
			return term{}, err
		}
		operands = [2]term{addBaseOffset(operands[0], offsets[0]), addBaseOffset(operands[1], offsets[1])}
	}
	return compileArithmetic(tree, operands[0], operands[1])
}

// addBaseOffset leaves a null pointer null, as the conversion to a base class does.
func addBaseOffset(pointer term, offset int64) term {
	if offset != 0 {
		// An Expression with && yields its second operand unless the first is 0.
		pointer.Expression = newOperation("&&", pointerFormat, pointer.Expression, newOperation("+", pointerFormat, pointer.Expression, newConstant(pointerFormat, uint64(offset))))
	}
	return pointer
}

func (c compiler) compileLeaf(token string) (term, error) {
	if constant := parseLiteral(token); constant != nil {
		return term{Expression: constant}, nil
	}
	variable, err := c.scope.FindName(token)
	if err != nil {
		return term{}, err
	}
	if variable.Location != nil && token != "this" {
		return newVariableObject(variable), nil
	}
	this, err := c.scope.FindName("this")
	if err != nil || this.Location == nil {
		return term{}, fmt.Errorf("%s is a member, and this function has no object", token)
	}
	// In a lambda, Clang's this is the closure, whose member of that name is the captured pointer.
	owner, ownerTree := newVariableObject(this), newSyntax("this")
	member, found, err := c.selectMember(owner, ownerTree, token)
	if found {
		return member, err
	} else if token == "this" {
		return owner, nil
	}
	if captured, isCaptured, _ := c.selectMember(owner, ownerTree, "this"); isCaptured {
		member, _, err = c.selectMember(captured, ownerTree, token)
	}
	return member, err
}

func newVariableObject(variable Variable) term {
	return newObject(Expression{Location: variable.Location}, variable.Type)
}

// selectMember takes the term of ownerTree. It also accepts a pointer as the owner, as GDB and Rust do.
func (c compiler) selectMember(owner term, ownerTree *syntax, name string) (_ term, found bool, err error) {
	if !owner.isObject() || owner.objectType.entry.Tag == dwarf.TagPointerType {
		if owner, err = followPointer(owner, ownerTree); err != nil {
			return term{}, false, err
		}
	}
	member, found, err := c.scope.FindMember(*owner.objectType, name)
	switch {
	case err != nil:
		return term{}, found, err
	case !found:
		return term{}, false, fmt.Errorf("the debug information of %s has no member %s", ownerTree, name)
	case member.Location != nil:
		return newVariableObject(member), true, nil
	}
	load := *owner.Expression
	load.Value += uint64(member.Offset)
	return newObject(load, member.Type), true, nil
}

// followPointer returns the object to which pointer, the term of tree, points.
func followPointer(pointer term, tree *syntax) (term, error) {
	pointer, err := loadScalar(pointer, tree)
	if err != nil {
		return term{}, err
	} else if pointer.objectType == nil {
		return term{}, fmt.Errorf("%s is not a pointer", tree)
	}
	return newObject(Expression{Operands: []*Expression{pointer.Expression}}, *pointer.objectType), nil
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
		pointer, err := c.compileTerm(operand)
		if err != nil {
			return term{}, err
		}
		return followPointer(pointer, operand)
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
	return term{Expression: newOperation(tree.token, pointerFormat, left.Expression, newOperation("*", long, size, right.Expression)), objectType: left.objectType}, nil
}

// compileArithmetic applies the usual arithmetic conversions of C.
func compileArithmetic(tree *syntax, left, right term) (term, error) {
	common, isShift := intFormat, tree.token == "<<" || tree.token == ">>"
	for index, operand := range []term{left, right} {
		format := operand.Format
		if operand.isPromotedToInt {
			format = intFormat
		}
		isWider := format.Size > common.Size || format.Size == common.Size && format.IsUnsigned
		if format.IsFloat && !common.IsFloat || format.IsFloat == common.IsFloat && isWider && (!isShift || index == 0) {
			common = format
		}
	}
	result := newOperation(tree.token, common, newOperation(operatorConvert, common, left.Expression), newOperation(operatorConvert, common, right.Expression))
	if slices.Contains(comparisonOperators, tree.token) {
		result.Format = intFormat
	} else if common.IsFloat && !slices.Contains([]string{"+", "-", "*", "/"}, tree.token) {
		return term{}, fmt.Errorf("%s needs integer operands", tree)
	}
	return term{Expression: result}, nil
}

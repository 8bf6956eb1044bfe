# A condition compares a pointer to a base class by its address

Ids: condition-compares-base-pointer-by-address. Tier 1. Status: fixed, except for type units of DWARF 4

**Found by** a tester, who compared logpoints with the values that programs print.

**Symptom.** With `struct Window : Named, Listener` and `Listener *sender = this`, the condition `sender == this` is false, as in GDB. In the program it is true.

**Cause.** C++ converts the pointer to the derived class before it compares the two. A condition compared their addresses.

**Fix.** All six comparisons add the offset of the base class to a pointer that is not null. A virtual or repeated base class is an error, as a member of one is. So are two different classes whose relation the debug information lacks.

A second tester showed that two instances of a template passed for one class under `-gsimple-template-names`. Two definitions in one unit are now always different classes.

**Still open.** [Type units of DWARF 4](type-unit-members.md) are not read, so a reference to one looks like `void`, and a pointer to it is compared by its address. An error there would also refuse two pointers of the same type, so it was not added.

**Test.** `TestComparisonConvertsAPointerToItsBaseClass` (internal/exec/breakpoints). `TestComparisonThroughATypedefInAnOldTypeUnitIsNotFalse` is allowed to fail.

**Cost.** A comparison across a virtual base class, or with a class without a definition, used to be right if the offset was 0. It is now an error, as for `std::ofstream` and `std::ostream`, and for most classes in type units of DWARF 4.

# Names in native conditions

## Problem

A condition or logpoint silently read another variable of the same name, even at `-O0`. Each earlier fix had added one case to a search that ranked globals by the prefix of their names.
A generator now writes C++ that declares four names again in namespaces, classes, bases, templates, blocks and lambdas, and prints each in every scope. With 12 sets of compiler flags, e8326789 logged 841 values that the program had not printed.

## Options

| Option | Result |
|---|---|
| Let GDB resolve each name once | Not built. Nodes would need GDB for breakpoints, and it is not the program either: it takes a local variable before its declaration, and a global one for Clang's hoisted static. |
| More cases in the ranking | Rejected: that is how the bug came back |
| Walk the scopes as C++ does, and say when the debug information cannot decide | Chosen. No wrong value in six seeds of the 12 sets, apart from the two defects of GCC below. |

A match is *certain* or not. The search goes outwards until its first certain match, and a name with two matches is an error that spells both. `::name` and qualified names select one.

## What the debug information does not say

I first assumed that a declaration is a child of its block. The generator showed otherwise:

| Gap | Decision |
|---|---|
| Enumerations move to their function. So do static variables, with Clang and with GCC's `-flto`. | Uncertain, unless a visible variable has that enumeration's type, or no statement lies between the static variable and the breakpoint |
| A lambda moves out of its block | The inner blocks of the enclosing function are uncertain |
| A variable is in its block before its declaration | Its line decides, and it counts only if no other is visible |
| Clang describes no `extern` declaration | The symbol table and the defining unit give an uncertain match |
| A template does not see the members of a dependent base | Inherited members of a template's instance are uncertain |
| A base class is defined in another library, as `std::runtime_error` is | A name that the class may have does not fall back to a global. **That costs convenience:** in such a method, a global needs its `::`. |

Three gaps remain, and GDB shares them:

- GCC 12 [omits some declarations in templates](bugs/omitted-declarations.md). Nothing in the debug information shows that they were there, so a name that passes a template is an error. A hidden local variable or data member is still read.
- A variable of a namespace counts before its declaration, since the order of headers is unknown.
- In one optimized clone of a template, GCC located a variable in a stack slot that it wrote later. The generator's locals are `volatile` for that reason, and another test compares optimized values with GDB's.

## Cost

Compiling a logpoint at four functions of a GoogleTest program of 3.6 MB took 105 to 166 ms, against 93 to 141 ms at e8326789 (best of five, on a busy host). It happens once for each program. Evaluation is unchanged.

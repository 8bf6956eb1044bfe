# Typed ids, and less generated code

## Problem

Builds, terms and epochs were all `uint64`, and the names of nodes were `string`. A call such as `copyUnendedBuild(build, term)` compiled with its arguments swapped.
The code that vtprotobuf generates had 102,745 lines.

## Where to convert

| Option | Result |
|---|---|
| Convert wherever code reads or writes a protobuf field, as for threads and shards | Applied to builds, terms and epochs, and discarded. Hundreds of lines gained a conversion such as `ids.Build(request.Build)`, and `ids.Term(request.Build)` compiles as well. |
| Generate the fields with the types (chosen) | 37 lines with a conversion, most of them in tests. `proto/goplugin` rewrites the output of the two Go plugins. |

The protobuf runtime selects a field's coder by its `reflect.Kind`, so a named integer or string works. `internal/base/ids` has a test of that. Descriptors and encodings are unchanged.

Raft's terms stay `uint64`, because they are another sequence and belong to the library. Certificates and dial targets keep strings, because they name members of every role.
Threads and shards are still converted by hand, and could use the same plugin.

## How the code was changed

A script gave each occurrence of `uint64` a type alias of its own, type-checked the module, and united the aliases that values flow between. The protobuf fields named the type of each set.
For integers that needed few corrections. For strings it first spread through the formatting helpers into 214 files, and had to be confined to the packages that address nodes.

The compiler does not check the keys of a `sync.Map` or the arguments of `require.Equal`. A test's map that was written with an `ids.Node` and read with a `string` failed only at run time.

## Generated code

`CloneVT` and `EqualVT` are generated only for twelve messages of hot paths and the messages in their fields. The other callers use `proto.CloneOf` and `proto.Equal`.

| | Before | After |
|---|---|---|
| Lines from vtprotobuf | 102,745 | 84,742 |
| Binary, bytes | 46,955,256 | 45,922,910 |
| Initialization of `pb` (`GODEBUG=inittrace=1`, one run on a saturated host) | 1.1 ms, 331 allocations | 1.3 ms, 330 allocations |

Start-up gains nothing, because initialization registers descriptors and those are unchanged.

Encoders are still generated for every message. Most messages are reachable from a frame, an event log or a stored file. Omitting the others would need a list of about 50 roots
and a second path in the gRPC codec, where a forgotten root would become slower without an error. That was not built.

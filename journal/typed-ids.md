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

## Encoders

`buf.gen.yaml` lists the hot messages and services, and vtprotobuf generates encoders only for those and their fields. The rest use the protobuf runtime:
Raft's commands and snapshots, the pool's API, dumps, saved debugger state, profiles and shells.

The first review had rejected this, because a forgotten message would become slower without an error. That cannot happen on a link or in a log, whose interfaces require the generated
methods, and `buf` accepts the name of a service, which covers its future calls.

The obstacle was another one. The runtime refuses a proto3 string that is not UTF-8, and vtprotobuf does not. A build whose error quotes a file name in Latin-1 could not have been
written to Raft or listed.

| Option | Result |
|---|---|
| Use the runtime only for messages without a user's text | About 7,000 lines by estimate, and each new string field would be a trap. |
| Write the schemas in edition 2023, with `utf8_validation = NONE` | vtprotobuf 0.6.1 does not support editions. |
| Convert the descriptors to that edition for `protoc-gen-go` alone (chosen) | 40 lines in `proto/goplugin/strings.go`. Its test fills every message with such a string, and passes it between both encoders. |

| | Before | After |
|---|---|---|
| Lines from vtprotobuf | 84,819 | 69,083 |
| Binary, bytes | 46,116,764 | 45,432,182 |
| `BenchmarkStop`, 300 shards | 6.1 µs (5.2 to 7.4) | 5.6 µs (5.4 to 5.8) |
| `BenchmarkCommit` of an event log | 58 µs (51 to 61) | 60 µs (53 to 70) |
| `BenchmarkGrowBuild`, 1,000 nodes | 20.0 ms (17.9 to 24.9) | 21.0 ms (19.1 to 22.3) |
| `allstop run` of an empty program on three local nodes | 45.3 ms (43.3 to 45.7) | 45.2 ms (44.4 to 47.2) |

The times are medians and ranges of five alternating runs on an idle machine with 32 cores. The generated code of the hot messages is unchanged: its diff only deletes.
The runtime takes about 1.6 times as long for a cold message, measured on a busy host with an update of 1,000 shards and a dump of 10,000 threads.

Three quarters of the code remains, because a frame or a record of an event log can hold most messages.

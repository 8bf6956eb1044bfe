# Explicit states of a thread

Four booleans (`isClosed`, `isRestarting`, `isRecovering`, `followsMove`) and five predicates over them decided whether a thread passes a closed gate, and what a report shows.
`node/thread_state.go` now has one stored state, and one table with two columns: what the thread does in a stop, and whether it has a stack to show.

The two leaving states are derived, not stored. A cancellation or restart is a logged fact that the shard sets, so a stored copy could lag behind it.
The state of a long replay after a move was derived at first too. That would have made reports read the step count of a running interpreter, so the thread now sets it itself.

Two behaviours changed. A recovered thread that restarts is from then on an ordinary restarted one, where it used to stay `lost` up to its checkpoint. A thread between two attempts is `queued`, where it had a frame at its entry.

[core-40](bugs/core-40.md) and [core-44](bugs/core-44.md) stay open: no row of the table can give a replaying thread its present stack.

/*
 * One shard's event log across generations: sealing, recovery and backup replacement.
 * It follows internal/node/shardlog.go and joint_log.go, internal/control/coordinator/planner.go and internal/store/eventlog.
 *
 * The planner may start a generation on any node at any time, which covers every right or wrong
 * failure detection. Any step may be delayed for ever, which covers crashes, pauses and partitions. A
 * restarted node is another node. Each generation has BACKUPS backups of its own: three, or two in a small pool.
 *
 * A shard's state is the set of its records, as a bit mask. Bits are allocated in rising order,
 * so of two prefixes of one log the longer is the larger number.
 */

#define BIT(index) (1 << (index))
#define IS_SUBSET(part, whole) (((part) & ~(whole)) == 0)

typedef Copy {
	byte content;
	bool hasSnapshot, isSealed
}

typedef Generation {
	byte owner;
	byte previousActive;	/* Shard.active when this generation was planned */
	bool wasActivated;
	bool isOpen;
	byte snapshot;		/* the state when the writer opened the log */
	byte stream;		/* the snapshot and all appended records */
	bool isDropped;
	Copy copies[BACKUPS]
}

typedef Host {
	byte seenGeneration;
	byte generation;	/* 0 if the node does not have the shard */
	byte previous;		/* the generation of shardHost.previousLog, or 0 */
	byte source;		/* the generation being recovered, or 0 */
	byte firstSlot, sealedCount, longest;
	byte obsoleteLogs;
	byte retainedGeneration, retainedState;	/* build.retainedStates */
	bool isActive, isRunning, hasOpenedShard
}

/* Generations count from 1. */
Generation logs[GENERATIONS + 1];
Host hosts[NODES];

/* The shard's record in Raft. */
byte currentGeneration = 1, activeGeneration = 1;

byte usedNodeCount = 1, recordCount;
/* The records whose effects have left the shard. */
byte released;

#define host hosts[node]
#define ownLog logs[host.generation]
#define activeLog logs[activeGeneration]
#define GET_UNION(g, field) (logs[g].copies[0].field | logs[g].copies[1].field | logs[g].copies[BACKUPS - 1].field)
/* The bits of field that a write quorum has: one of two backups, or two of three. So does every read quorum, which is two backups. */
#if BACKUPS == 2
#define GET_QUORUM(g, field) GET_UNION(g, field)
#else
#define GET_QUORUM(g, field) (logs[g].copies[0].field & logs[g].copies[1].field | (logs[g].copies[0].field | logs[g].copies[1].field) & logs[g].copies[2].field)
#endif

#ifdef READY_WITH_ONE_IMAGE
#define IS_READY(g) (logs[g].isOpen && GET_UNION(g, hasSnapshot))
#elif BACKUPS == 2
#define IS_READY(g) (logs[g].isOpen && logs[g].copies[0].hasSnapshot && logs[g].copies[1].hasSnapshot)
#else
#define IS_READY(g) (logs[g].isOpen && GET_QUORUM(g, hasSnapshot))
#endif

inline openLog(state) {
	ownLog.isOpen = true;
	ownLog.snapshot = state;
	ownLog.stream = state;
	host.isActive = false
}

/* shardHost.releaseOwnership. */
inline closeHost() {
	if
	:: host.source == 0 ->
		host.retainedGeneration = host.generation;
		host.retainedState = ownLog.stream
	:: else
	fi;
	host.generation = 0;
	host.previous = 0;
	host.source = 0;
	host.firstSlot = 0;
	host.sealedCount = 0;
	host.longest = 0;
	host.obsoleteLogs = 0;
	host.isActive = false;
	host.isRunning = false
}

inline discardRetainedState() {
	host.retainedGeneration = 0;
	host.retainedState = 0
}

inline dropObsoleteLogs() {
	for (index : 1 .. GENERATIONS) {
		logs[index].isDropped = logs[index].isDropped || (host.obsoleteLogs & BIT(index)) != 0
	}
	index = 0;
	host.obsoleteLogs = 0
}

#ifdef REUSE_STALE_MEMORY
#define IS_MEMORY_COMPLETE host.isRunning
#else
#define IS_MEMORY_COMPLETE (host.isRunning && logs[knownActive].owner == node && knownActive <= host.generation)
#endif

#ifdef REOPEN_AS_NEW
#define IS_NEW_SHARD (knownActive == 1 && logs[1].owner == node)
#else
#define IS_NEW_SHARD (knownActive == 1 && logs[1].owner == node && !host.hasOpenedShard)
#endif

#ifdef RESTORE_STALE_STATE
#define IS_RETAINED_STATE_STALE false
#define MAY_TAKE_BACK (host.retainedGeneration != 0)
#else
#define IS_RETAINED_STATE_STALE (knownActive > host.retainedGeneration)
#define MAY_TAKE_BACK (host.retainedGeneration != 0 && logs[knownActive].owner == node)
#endif

/* build.applyShard, for the record (knownCurrent, knownActive). */
inline applyShard() {
	host.seenGeneration = knownCurrent;
	if
	:: host.generation != 0 && host.generation != knownCurrent ->
		if
		:: logs[knownCurrent].owner == node && IS_MEMORY_COMPLETE ->
			host.obsoleteLogs = host.obsoleteLogs | BIT(host.generation);
			index = ownLog.stream;
			host.previous = (knownActive == host.generation || knownActive == host.previous -> knownActive : 0);
			host.generation = knownCurrent;
			openLog(index)
		:: else -> closeHost()
		fi
	:: else
	fi;
	if
	:: IS_RETAINED_STATE_STALE -> discardRetainedState()
	:: else
	fi;
	if
	:: host.generation == 0 && logs[knownCurrent].owner == node ->
		host.generation = knownCurrent;
		if
		:: IS_NEW_SHARD -> openLog(0)
		:: !IS_NEW_SHARD && MAY_TAKE_BACK ->
			host.obsoleteLogs = BIT(knownActive);
			openLog(host.retainedState);
			discardRetainedState()
		:: else ->
#if BACKUPS == 3
			if
			:: host.firstSlot = 0
			:: host.firstSlot = 1
			:: host.firstSlot = 2
			fi;
#endif
#ifdef RECOVER_NEWEST_GENERATION
			host.source = knownCurrent - 1
#else
			host.source = knownActive
#endif
		fi;
		host.hasOpenedShard = true
	:: else
	fi;
	if
	:: host.generation != 0 && host.source == 0 && !host.isActive && knownActive == knownCurrent ->
		host.isActive = true;
		host.previous = 0;
		host.isRunning = true;
		dropObsoleteLogs()
	:: else
	fi;
	index = 0
}

#ifdef SEAL_ONE_BACKUP
#define REQUIRED_SEAL_COUNT 1
#else
#define REQUIRED_SEAL_COUNT 2
#endif

/* Service.RecoverLog. It seals any two backups, beginning at firstSlot. A seal of the third only prevents writes, as a delay does. */
#define sourceCopy logs[host.source].copies[(host.firstSlot + host.sealedCount) % BACKUPS]
inline sealCopy() {
	sourceCopy.isSealed = true;
	host.longest = (sourceCopy.content > host.longest -> sourceCopy.content : host.longest);
	host.sealedCount++
}

/* shardHost.recoverState. */
inline restoreShard() {
	host.obsoleteLogs = BIT(host.source);
	openLog(host.longest);
	discardRetainedState();
	host.source = 0;
	host.firstSlot = 0;
	host.sealedCount = 0;
	host.longest = 0;
#ifdef DROP_BEFORE_ACTIVATION
	dropObsoleteLogs()
#endif
}

#ifdef RELEASE_BEFORE_ACTIVATION
#define MAY_RELEASE (host.isRunning && host.source == 0)
#else
#define MAY_RELEASE host.isActive
#endif

#ifdef RELEASE_BEFORE_COMMIT
#define RELEASABLE ownLog.stream
#elif defined(COMMIT_ON_ONE_BACKUP)
#define RELEASABLE (ownLog.snapshot | GET_UNION(host.generation, content))
#else
#define RELEASABLE (ownLog.snapshot | GET_QUORUM(host.generation, content))
#endif

#define PREVIOUSLY_COMMITTED (logs[host.previous].snapshot | GET_QUORUM(host.previous, content))
#ifdef COMMIT_ON_PREVIOUS_LOG_ALONE
#define JOINTLY_RELEASABLE PREVIOUSLY_COMMITTED
#else
#define JOINTLY_RELEASABLE (PREVIOUSLY_COMMITTED & RELEASABLE)
#endif

#ifdef TRUST_STALE_RECOVERY_ERROR
#define FAILS_BUILD true
#else
#define FAILS_BUILD (host.generation == currentGeneration)
#endif

proctype runNode(byte node) {
	byte knownCurrent, knownActive, index;
end:
	do
	/* Assignments arrive in order, but a broken session skips some. */
	:: atomic {
		node < usedNodeCount ->
		knownCurrent = (host.seenGeneration == 0 -> 1 : host.seenGeneration);
		do
		:: knownCurrent < currentGeneration -> knownCurrent++
		:: break
		od;
		if
		:: logs[knownCurrent].wasActivated -> knownActive = knownCurrent
		:: knownCurrent > 1 -> knownActive = logs[knownCurrent].previousActive
		fi;
		applyShard();
		knownCurrent = 0;
		knownActive = 0
	}
	:: d_step {
		host.isRunning && recordCount < RECORDS ->
		ownLog.stream = ownLog.stream | BIT(recordCount);
		logs[host.previous].stream = (host.previous != 0 -> ownLog.stream : 0);
		recordCount++
	}
	:: d_step { MAY_RELEASE && !IS_SUBSET(RELEASABLE, released) -> released = released | RELEASABLE }
	:: d_step { host.previous != 0 && !IS_SUBSET(JOINTLY_RELEASABLE, released) -> released = released | JOINTLY_RELEASABLE }
	:: d_step { host.source != 0 && host.sealedCount < REQUIRED_SEAL_COUNT -> sealCopy() }
#ifdef RESTARTED_BACKUP_ANSWERS
	:: d_step { host.source != 0 && host.sealedCount == 0 -> host.sealedCount++ }
#endif
	:: d_step { host.source != 0 && host.sealedCount == REQUIRED_SEAL_COUNT -> restoreShard() }
	/* A dropped log gives ErrIncomplete. No backup has failed, so that must not fail the build. */
	:: host.source != 0 && logs[host.source].isDropped && FAILS_BUILD -> assert(false)
	od
}

#define copy logs[generation].copies[slot]
#ifdef WRITE_AFTER_SEAL
#define IS_WRITABLE logs[generation].isOpen
#else
#define IS_WRITABLE (logs[generation].isOpen && !copy.isSealed)
#endif

/* backupMachine.handleWrite. A frame may arrive after its writer has closed. */
proctype runBackup(byte generation; byte slot) {
	byte missing;
end:
	do
	:: d_step {
		IS_WRITABLE && !copy.hasSnapshot ->
		copy.hasSnapshot = true;
		copy.content = logs[generation].snapshot
	}
	:: d_step {
		IS_WRITABLE && copy.hasSnapshot && copy.content != logs[generation].stream ->
		missing = logs[generation].stream & ~copy.content;
		copy.content = copy.content | (missing & -missing);
		missing = 0
	}
	od
}

#ifdef ACTIVATE_BEFORE_READY
#define MAY_ACTIVATE logs[currentGeneration].isOpen
#else
#define MAY_ACTIVATE IS_READY(currentGeneration)
#endif

/* plan.repairShards. Raft orders the writes of all terms, so one planner stands for all coordinators. */
proctype runPlanner() {
	byte owner;
end:
	do
	:: atomic {
		currentGeneration < GENERATIONS ->
		do
		:: owner < usedNodeCount && owner < NODES - 1 -> owner++
		:: break
		od;
		usedNodeCount = (owner == usedNodeCount -> owner + 1 : usedNodeCount);
		currentGeneration++;
		logs[currentGeneration].owner = owner;
		logs[currentGeneration].previousActive = activeGeneration;
		owner = 0
	}
	:: d_step {
		activeGeneration != currentGeneration && MAY_ACTIVATE ->
		activeGeneration = currentGeneration;
		activeLog.wasActivated = true
	}
	od
}

init {
	byte index;
	atomic {
		logs[1].wasActivated = true;
		run runPlanner();
		for (index : 0 .. NODES - 1) {
			run runNode(index)
		}
		for (index : 1 .. GENERATIONS) {
			run runBackup(index, 0);
			run runBackup(index, 1)
		}
	}
	/* In every state, each read quorum of the active generation holds every released record. */
end:
	!IS_SUBSET(released, GET_QUORUM(activeGeneration, content)) -> assert(false)
}

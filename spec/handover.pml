/*
 * The handover of one shard, beside recoveries and changes of backups.
 * It follows internal/node/handover.go, internal/node/succession.go and internal/control/coordinator/handover.go.
 *
 * A log is one copy here, which stands for its quorums (sealing.pml). The planner may take any step at any time, and any step of a
 * node may be delayed for ever. A shard's state is the set of its records, as a bit mask.
 */

#define NODES 2
#define RECORDS 2
#define BIT(index) (1 << (index))
#define IS_SUBSET(part, whole) (((part) & ~(whole)) == 0)

/* The generations in one version of the shard's entry in Raft. handover is 0 if there is none. */
typedef Version { byte current, activated, handover }

typedef Log {
	byte owner, content;
	bool isReady, isSealed
}

typedef Host {
	byte seenVersion;
	byte generation, state;		/* generation is 0 if the node does not have the shard */
	byte appended;			/* what the writer of the log has */
	bool isActive, isFrozen;
	byte handover;
	byte standbyGeneration, standbyState;
	bool hasStandbyState
}

Version versions[VERSIONS + 1];
Log logs[2 * VERSIONS + 2];
Host hosts[NODES];
byte lastVersion, lastGeneration = 1, recordCount;
/* The records whose effects have left the shard. */
byte released;

#define latest versions[lastVersion]
#define seen versions[host.seenVersion]
#define host hosts[node]
#define other hosts[1 - node]

inline openLog(opened, image) {
	logs[opened].content = image;
	logs[opened].isReady = true
}

/* shardSet.followSuccession. */
inline followSuccession() {
	if
	:: host.standbyGeneration != seen.handover ->
		if
		:: host.hasStandbyState && host.standbyGeneration == seen.activated ->
			host.generation = host.standbyGeneration;
			host.state = host.standbyState;
			host.appended = host.state;
			host.isActive = false
		:: else
		fi;
		host.standbyGeneration = (seen.handover != 0 && logs[seen.handover].owner == node -> seen.handover : 0);
		host.standbyState = 0;
		host.hasStandbyState = false
	:: else
	fi
}

/* shardSet.applyRecord. A node that cannot keep its state recovers the active log. */
inline applyRecord() {
	followSuccession();
	if
	:: logs[seen.current].owner != node ->
		host.generation = 0;
		host.state = 0;
		host.appended = 0;
		host.isActive = false
	:: logs[seen.current].owner == node && host.generation != seen.current ->
		if
		:: host.generation == 0 || logs[seen.activated].owner != node || seen.activated > host.generation ->
			logs[seen.activated].isSealed = true;
			host.state = logs[seen.activated].content
		:: else
		fi;
		host.generation = seen.current;
		host.isActive = false;
		host.appended = host.state;
		openLog(host.generation, host.state)
	:: else
	fi;
	host.isFrozen = host.isFrozen && host.handover == seen.handover;
	host.handover = (host.generation != 0 -> seen.handover : 0);
	host.isActive = host.generation == seen.activated
}

#ifdef WRITE_WHILE_FROZEN
#define MAY_WRITE true
#else
#define MAY_WRITE !host.isFrozen
#endif

#ifdef FREEZE_FOR_ANY_GENERATION
#define IS_SUCCESSOR true
#else
#define IS_SUCCESSOR (other.handover == host.standbyGeneration)
#endif

proctype runNode(byte node) {
end:
	do
	/* Assignments arrive in order, but a broken session skips some. */
	:: atomic {
		host.seenVersion < lastVersion ->
		host.seenVersion++;
		do
		:: host.seenVersion < lastVersion -> host.seenVersion++
		:: break
		od;
		applyRecord()
	}
	/* A frozen shard still gets records, such as the consumption of a hit. */
	:: d_step {
		host.generation != 0 && recordCount < RECORDS ->
		host.state = host.state | BIT(recordCount);
		host.appended = (MAY_WRITE -> host.appended | BIT(recordCount) : host.appended);
		recordCount++
	}
	:: d_step {
		host.isActive && !logs[host.generation].isSealed && !IS_SUBSET(host.appended, released) ->
		logs[host.generation].content = host.appended;
		/* The commit of a record releases all earlier ones. */
		released = released | host.appended | (host.appended & BIT(1) -> host.state & BIT(0) : 0)
	}
	/* HandoverService.FreezeShard. */
	:: d_step {
		host.standbyGeneration != 0 && !host.hasStandbyState && other.isActive && IS_SUCCESSOR ->
		other.isFrozen = true;
		host.standbyState = other.state;
		host.hasStandbyState = true
	}
	:: d_step { host.hasStandbyState && !logs[host.standbyGeneration].isReady -> openLog(host.standbyGeneration, host.standbyState) }
#ifdef UNFREEZE_AFTER_TIMEOUT
	:: d_step { host.isFrozen -> host.isFrozen = false }
#endif
	od
}

inline addVersion(newCurrent, newActive, newHandover) {
	versions[lastVersion + 1].current = newCurrent;
	versions[lastVersion + 1].activated = newActive;
	versions[lastVersion + 1].handover = newHandover;
	lastVersion++
}

inline addGeneration(node) {
	lastGeneration++;
	logs[lastGeneration].owner = node
}

#ifdef COMPLETE_BEFORE_READY
#define MAY_COMPLETE true
#else
#define MAY_COMPLETE logs[latest.handover].isReady
#endif

#ifdef REDIRECT_WITHOUT_NEW_LOG
#define MAY_KEEP_LOG true
#else
#define MAY_KEEP_LOG (latest.handover == 0)
#endif

#define presentOwner logs[latest.current].owner
#define HAS_SPACE (lastVersion < VERSIONS)

/* Raft orders the writes of all terms, so one planner stands for all coordinators. */
proctype runPlanner() {
end:
	do
	/* beginHandover. */
	:: d_step {
		HAS_SPACE && MAY_KEEP_LOG && latest.current == latest.activated ->
		addGeneration(1 - presentOwner);
		addVersion(latest.current, latest.activated, lastGeneration)
	}
	:: d_step { HAS_SPACE && latest.handover != 0 && MAY_COMPLETE -> addVersion(latest.handover, latest.handover, 0) }
	/* abandonHandover, or new backups. */
	:: d_step { HAS_SPACE -> addGeneration(presentOwner); addVersion(lastGeneration, latest.activated, 0) }
	/* renewHandover, and beginHandover in place of another. */
	:: d_step {
		HAS_SPACE && latest.handover != 0 ->
		addGeneration(presentOwner);
		addGeneration(1 - presentOwner);
		addVersion(lastGeneration - 1, latest.activated, lastGeneration)
	}
	/* The owner has been declared dead. */
	:: d_step { HAS_SPACE -> addGeneration(1 - presentOwner); addVersion(lastGeneration, latest.activated, 0) }
	:: d_step { HAS_SPACE && latest.current != latest.activated && logs[latest.current].isReady -> addVersion(latest.current, latest.current, latest.handover) }
	od
}

init {
	atomic {
		versions[0].current = 1;
		versions[0].activated = 1;
		hosts[0].generation = 1;
		hosts[0].isActive = true;
		run runPlanner();
		run runNode(0);
		run runNode(1)
	}
	/* In every state, the active log holds every released record. */
end:
	!IS_SUBSET(released, logs[latest.activated].content) -> assert(false)
}

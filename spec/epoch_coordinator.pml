/* epoch.Coordinator. Each inline has the name of the method that it follows, where there is one. */

typedef Member {
	mtype mode;
	/* The real sequence is shared by all members, but only compared within one. */
	byte sequence, modeSequence;
	bool isAlive, isUnprobed, isAwaited, hasReport;
	byte reportRunCount, reportHits;
	/* The answer to the probe, until finishProbing. */
	mtype statusMode;
	byte statusEpoch;
	bool statusHasStep
}

typedef Stop {
	byte epoch, step;
	byte requester;		/* the node plus 1, or 0 */
	bool isOverdue, isRequired, isInherited, hasRecord
}

/* A published revision. states, runCounts and hits make its digest. */
typedef View {
	byte epoch;
	mtype states[NODES];
	byte runCounts[NODES];
	byte hits;
	byte reportedHits	/* includes the stale ones */
}

typedef Coordinator {
	mtype phase;
	Member members[NODES];
	byte consumedHits;
	byte nextEpoch, endedEpoch, resumedEpoch;
	byte step;
	bool isStepBlocked;
	Stop stop;
	View view
}

Coordinator coordinators[TERMS];
#define C coordinators[term]
#define M(peer) C.members[peer]

/* pb.EpochState in Raft. savedView.epoch is 0 if it has no stop. */
byte savedResumedEpoch, savedConsumedHits, savedStep;
View savedView;

#ifdef RESUME_UNPROBED_NODE
#define NEEDS_PROBE(peer) (C.phase == PROBING)
#else
#define NEEDS_PROBE(peer) (C.phase == PROBING || M(peer).isUnprobed)
#endif

#define HAS_STOP (C.phase == STOPPING || C.phase == STOPPED)
#define CHOOSE_MODE(peer) (C.phase == STEPPING && stepNodes[C.step] == peer -> MODE_STEP : \
	(C.phase == STEPPING || HAS_STOP -> MODE_STOP : (NEEDS_PROBE(peer) -> MODE_PROBE : MODE_RUN)))

inline dropReport(peer) {
	M(peer).hasReport = false;
	M(peer).reportRunCount = 0;
	M(peer).reportHits = 0;
	M(peer).isAwaited = false
}

inline directMember(peer) {
	M(peer).sequence++;
	assert(M(peer).sequence <= MAX_SEQUENCE);
	output.sequence = M(peer).sequence;
	output.mode = CHOOSE_MODE(peer);
	output.hits = (output.mode == MODE_STOP && (M(peer).mode == MODE_RUN || M(peer).mode == MODE_STEP) -> 0 : C.consumedHits);
	if
	:: output.mode != M(peer).mode ->
		M(peer).mode = output.mode;
		M(peer).modeSequence = output.sequence;
		dropReport(peer)
	:: else
	fi;
	output.step = C.step;
	if
	:: output.mode != MODE_STOP -> output.epoch = C.endedEpoch
	:: output.mode == MODE_STOP && C.phase == STEPPING -> output.epoch = C.nextEpoch
	:: else ->
		output.epoch = C.stop.epoch;
		M(peer).isAwaited = C.phase == STOPPING && M(peer).isAlive && !M(peer).hasReport
	fi;
	sendFrame(directives[LINK(peer)], DIRECTIVE)
}

inline directChangedMembers() {
	for (index : 0 .. NODES - 1) {
		if
		:: CHOOSE_MODE(index) != M(index).mode -> directMember(index)
		:: else
		fi
	}
	index = 0
}

/* For one node at a time, and without its conditions. A runCount in a directive stands for delivery_round. */
inline beginDeliveryRound() {
	dropReport(node);
	output.runCount = 1;
	directMember(node);
#ifndef ACCEPT_REPORT_BEFORE_ROUND
	M(node).modeSequence = M(node).sequence
#endif
}

inline runAll() {
	C.phase = RUNNING;
	C.resumedEpoch = C.endedEpoch;
	for (index : 0 .. NODES - 1) {
		directMember(index)
	}
	index = 0
}

/* The caller has set the cause in C.stop. */
inline openEpoch() {
	C.stop.epoch = C.nextEpoch;
	C.stop.step = (C.step != 0 -> C.step : C.stop.step);
	C.phase = STOPPING;
	for (index : 0 .. NODES - 1) {
		C.stop.isInherited = C.stop.isInherited || M(index).isUnprobed && M(index).isAlive;
		M(index).isAwaited = false
	}
	directChangedMembers()
}

inline clearView() {
	C.view.epoch = 0;
	C.view.hits = 0;
	C.view.reportedHits = 0;
	for (index : 0 .. NODES - 1) {
		C.view.states[index] = 0;
		C.view.runCounts[index] = 0
	}
}

inline closeStop() {
	C.consumedHits = C.consumedHits | C.view.reportedHits;
	C.stop.epoch = 0;
	C.stop.step = 0;
	C.stop.requester = 0;
	C.stop.isOverdue = false;
	C.stop.isRequired = false;
	C.stop.isInherited = false;
	C.stop.hasRecord = false;
	clearView()
}

inline clearUnprobed() {
	for (index : 0 .. NODES - 1) {
		M(index).isUnprobed = false
	}
}

inline endEpoch() {
	hasSuccessorResumed = hasSuccessorResumed || term > 0;
	C.endedEpoch = C.stop.epoch;
	closeStop()
}

inline resumeBuild() {
	endEpoch();
	clearUnprobed();
	runAll()
}

inline beginStep() {
	endEpoch();
	stepCount++;
	stepNodes[stepCount] = node;
	C.step = stepCount;
	C.phase = STEPPING;
	directChangedMembers()
}

/* The hit that ends a cancelled step is stale. */
inline showReport(peer) {
	C.view.states[peer] = SHOWN_STOPPED;
	C.view.runCounts[peer] = M(peer).reportRunCount;
	C.view.reportedHits = C.view.reportedHits | M(peer).reportHits;
	C.view.hits = C.view.hits | M(peer).reportHits & ~C.consumedHits & (breakpointHits | stepHits[C.stop.step])
}

inline buildFirstRevision() {
	for (index : 0 .. NODES - 1) {
		if
		:: M(index).hasReport -> showReport(index)
		:: else -> C.view.states[index] = (M(index).isAlive -> SHOWN_UNCONFIRMED : SHOWN_UNREACHABLE)
		fi
	}
}

#define SHOWN_RUN_COUNT shownRunCounts[C.view.epoch * NODES + index]

/* An epoch that a successor keeps denotes the same run of each stopped node as it did before. */
inline recordPublication() {
	publishedHits[term] = publishedHits[term] | C.view.hits;
	for (index : 0 .. NODES - 1) {
		if
		:: C.view.epoch <= EPOCH_LIMIT && C.view.states[index] == SHOWN_STOPPED && term == 0 ->
			SHOWN_RUN_COUNT = (TERMS > 1 -> C.view.runCounts[index] : 0)
		:: C.view.epoch <= EPOCH_LIMIT && C.view.states[index] == SHOWN_STOPPED && term > 0 && C.phase == STOPPING ->
			assert(SHOWN_RUN_COUNT == 0 || SHOWN_RUN_COUNT == participants[index].runCount)
		:: else
		fi
	}
	index = 0
}

#if defined(ALWAYS_KEEP_EPOCH)
#define IS_NODE_UNCHANGED(peer) true
#elif defined(DIGEST_WITHOUT_RUN_COUNT)
#define IS_NODE_UNCHANGED(peer) (C.view.states[peer] == savedView.states[peer])
#else
#define IS_NODE_UNCHANGED(peer) (C.view.states[peer] == savedView.states[peer] && C.view.runCounts[peer] == savedView.runCounts[peer])
#endif

inline publishStop() {
	/* No hit is visible in two epochs of one term. */
	assert((C.view.hits & publishedHits[term]) == 0);
	if
	:: C.stop.hasRecord && C.view.hits == savedView.hits && IS_NODE_UNCHANGED(0) && IS_NODE_UNCHANGED(1) ->
		C.view.epoch = savedView.epoch;
#ifdef REACH_KEPT_EPOCH
		assert(false)
#endif
	:: else -> C.view.epoch = C.stop.epoch
	fi;
	recordPublication();
	C.nextEpoch++;
	C.phase = STOPPED;
	C.step = 0;
	C.isStepBlocked = false;
	/* Nothing reads these any more, and clearing them merges equivalent states. */
	C.stop.requester = 0;
	C.stop.isOverdue = false;
	C.stop.isRequired = false
}

#define IS_STEP_UNREACHABLE (C.step != 0 && !M(stepNodes[C.step]).isAlive)

inline abandonStop() {
	closeStop();
	if
	:: IS_STEP_UNREACHABLE -> C.stop.isRequired = true; openEpoch()
	:: C.step != 0 && !IS_STEP_UNREACHABLE && !C.isStepBlocked -> C.phase = STEPPING; directChangedMembers()
	:: else -> runAll()
	fi
}

#ifdef ABANDON_INHERITED_STOP
#define IS_STOP_REQUIRED C.stop.isRequired
#else
#define IS_STOP_REQUIRED (C.stop.isRequired || C.stop.isInherited)
#endif

/* The guard is chooseWait, in which isOverdue stands for the end of the budget, and the branches are chooseOutcome. */
inline publishIfReady() {
	do
	:: C.phase == STOPPING && (C.stop.isOverdue || !M(0).isAwaited && !M(1).isAwaited) ->
		buildFirstRevision();
		if
		:: C.view.hits != 0 || IS_STOP_REQUIRED -> publishStop()
		:: else ->
			if
			:: C.stop.requester != 0 && M(C.stop.requester - 1).isAwaited -> clearView(); break
			:: else -> abandonStop()
			fi
		fi
	:: else -> break
	od
}

#define IS_INTERRUPTED(mode, epoch, hasStep) (mode == MODE_RUN -> (hasStep && epoch >= C.resumedEpoch) : (epoch > C.resumedEpoch))

inline finishProbing() {
	C.stop.hasRecord = savedView.epoch > C.resumedEpoch;
	for (index : 0 .. NODES - 1) {
		if
		:: M(index).statusMode == MODE_RUN && M(index).statusEpoch > C.resumedEpoch -> C.resumedEpoch = M(index).statusEpoch
		:: else
		fi;
		C.stop.hasRecord = C.stop.hasRecord && (M(index).statusMode == MODE_STOP || M(index).statusEpoch < savedView.epoch)
	}
	C.endedEpoch = C.resumedEpoch;
	if
	:: C.stop.hasRecord -> C.stop.step = savedStep
	:: else -> C.consumedHits = C.consumedHits | savedView.reportedHits
	fi;
	C.stop.isInherited = C.stop.hasRecord;
	for (index : 0 .. NODES - 1) {
#ifndef TRUST_SAVED_STATE
		C.stop.isInherited = C.stop.isInherited || IS_INTERRUPTED(M(index).statusMode, M(index).statusEpoch, M(index).statusHasStep);
#endif
		M(index).statusMode = 0;
		M(index).statusEpoch = 0;
		M(index).statusHasStep = false
	}
	if
	:: C.stop.isInherited -> openEpoch()
	:: else -> runAll()
	fi
}

/* What the real handlers do last. Each part does nothing unless the event has enabled it. */
inline advanceCoordinator() {
	if
	:: C.phase == PROBING && !(M(0).isUnprobed && M(0).isAlive) && !(M(1).isUnprobed && M(1).isAlive) -> finishProbing()
	:: else
	fi;
	publishIfReady()
}

inline handleGateStatus() {
	M(node).isUnprobed = false;
	if
	:: C.phase == PROBING ->
		M(node).statusMode = input.mode;
		M(node).statusEpoch = input.epoch;
		M(node).statusHasStep = input.step != 0
	:: C.phase != PROBING && IS_INTERRUPTED(input.mode, input.epoch, input.step != 0) ->
		C.stop.isInherited = true;
		openEpoch()
	:: else -> directMember(node)
	fi
}

#ifdef ACCEPT_STALE_REPORT
#define IS_ANSWER_CURRENT (input.kind == REPORT || input.sequence >= M(node).modeSequence)
#else
#define IS_ANSWER_CURRENT (input.sequence >= M(node).modeSequence)
#endif

inline handleFrame() {
	if
	:: input.kind == GATE_STATUS && IS_ANSWER_CURRENT && M(node).isUnprobed && M(node).mode == MODE_PROBE -> handleGateStatus()
	:: input.kind == STOP_REQUEST && IS_ANSWER_CURRENT && M(node).isAlive && (M(node).mode == MODE_RUN || M(node).mode == MODE_STEP) ->
		C.stop.requester = node + 1;
		openEpoch()
	:: input.kind == REPORT && IS_ANSWER_CURRENT && M(node).isAlive && M(node).mode == MODE_STOP ->
		M(node).hasReport = true;
		M(node).reportRunCount = input.runCount;
		M(node).reportHits = input.hits;
		M(node).isAwaited = false
	:: input.kind == STEP_BLOCKED && C.phase == STEPPING && input.step == C.step ->
		C.isStepBlocked = true;
		clearUnprobed();
		runAll()
	:: else
	fi
}

/* SetTopology, which declares node unreachable. */
inline loseContact() {
	M(node).isAlive = false;
	dropReport(node);
	if
	:: C.phase == STOPPED ->
		C.view.states[node] = SHOWN_UNREACHABLE;
		C.view.runCounts[node] = 0
	:: !HAS_STOP && IS_STEP_UNREACHABLE ->
		C.stop.isRequired = true;
		openEpoch()
	:: else
	fi
}

/* ExportState. */
inline saveState() {
	savedResumedEpoch = C.resumedEpoch;
	savedConsumedHits = C.consumedHits;
	savedStep = (C.phase == STOPPED -> C.stop.step : 0);
	savedView.epoch = C.view.epoch;
	savedView.hits = C.view.hits;
	savedView.reportedHits = C.view.reportedHits;
	for (index : 0 .. NODES - 1) {
		savedView.states[index] = C.view.states[index];
		savedView.runCounts[index] = C.view.runCounts[index]
	}
	index = 0
}

/* The model starts with a running build. */
inline startFirstCoordinator() {
	C.phase = RUNNING;
	C.nextEpoch = 1;
	for (index : 0 .. NODES - 1) {
		M(index).isAlive = true;
		M(index).mode = MODE_RUN;
		participants[index].mode = MODE_RUN;
		participants[index].gate = GATE_OPEN;
		participants[index].runCount = 1
	}
}

/* Clearing what nothing reads any more merges equivalent states. */
inline clearSavedState() {
	savedResumedEpoch = 0;
	savedConsumedHits = 0;
	savedStep = 0;
	savedView.epoch = 0;
	savedView.hits = 0;
	savedView.reportedHits = 0;
	for (index : 0 .. NODES - 1) {
		savedView.states[index] = 0;
		savedView.runCounts[index] = 0
	}
	for (index : 0 .. (EPOCH_LIMIT + 1) * NODES - 1) {
		shownRunCounts[index] = 0
	}
	index = 0
}

/* A crash. The directives that are in flight still arrive. */
inline clearCoordinator() {
	closeStop();
	C.phase = 0;
	C.consumedHits = 0;
	C.nextEpoch = 0;
	C.endedEpoch = 0;
	C.resumedEpoch = 0;
	C.step = 0;
	C.isStepBlocked = false;
	for (index : 0 .. NODES - 1) {
		dropReport(index);
		dropFrames(answers[LINK(index)]);
		M(index).mode = 0;
		M(index).sequence = 0;
		M(index).modeSequence = 0;
		M(index).isAlive = false
	}
	index = 0
}

inline startSuccessor() {
	hasSaved = false;
	C.phase = PROBING;
#ifdef REUSE_EPOCH_NUMBERS
	C.nextEpoch = savedResumedEpoch + 1;
#else
	C.nextEpoch = EPOCH_LIMIT + 1;
#endif
	C.endedEpoch = savedResumedEpoch;
	C.resumedEpoch = savedResumedEpoch;
	C.consumedHits = savedConsumedHits;
	for (index : 0 .. NODES - 1) {
		M(index).isAlive = true;
		M(index).isUnprobed = true;
		directMember(index)
	}
	index = 0
}

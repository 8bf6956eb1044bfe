/*
 * The epoch protocol of internal/stop/epoch, for two nodes and the coordinators of two terms, with a
 * debug session attached. This file has the environment and the properties.
 *
 * Control links are FIFO until they reset. Timeouts and health changes come at any moment. At the
 * failover, the first coordinator crashes, or with DEPOSED=1 keeps running and serving its user.
 *
 * Bounds: HITS breakpoint hits, REQUESTS user requests, FAULTS resets or health changes, and TERMS of 1 or 2.
 */

#define NODES 2
#define LINK_CAPACITY 9
/* A protocol that could exchange frames for ever would exceed this. */
#define MAX_SEQUENCE 20
/* The first term has reserved the epochs up to this one. */
#define EPOCH_LIMIT 7
#define BIT(index) (1 << (index))

mtype = {
	DIRECTIVE, GATE_STATUS, STOP_REQUEST, STEP_BLOCKED, REPORT,
	MODE_PROBE, MODE_RUN, MODE_STEP, MODE_STOP,
	PROBING, RUNNING, STEPPING, STOPPING, STOPPED,
	SHOWN_STOPPED, SHOWN_UNCONFIRMED, SHOWN_UNREACHABLE
}

/* Every kind of frame uses the fields that it needs. */
typedef Frame {
	mtype kind, mode;
	byte sequence, epoch, step, runCount;
	/* A set of hit ids: those that a directive consumes, or those that a report holds. */
	byte hits
}

chan directives[TERMS * NODES] = [LINK_CAPACITY] of { Frame };
chan answers[TERMS * NODES] = [LINK_CAPACITY] of { Frame };

/* Scratch space, which is 0 between events. */
byte index;
Frame input, output;
#define LINK(peer) (term * NODES + (peer))

/* Hit ids and step ids are global, and what they denote never changes. */
byte hitCount, stepCount;
byte stepHits[REQUESTS + 1];	/* by step id: the hit that completes it, as a set */
byte stepNodes[REQUESTS + 1];
byte breakpointHits;

/* History that only the properties read. */
byte publishedHits[TERMS];
byte shownRunCounts[(EPOCH_LIMIT + 1) * NODES];
bool hasSuccessorResumed;

/* Terms count from 0. */
byte latestTerm;
#define IS_COORDINATOR_RUNNING(t) (t == latestTerm || DEPOSED)

inline clearFrame(frame) {
	frame.kind = 0;
	frame.mode = 0;
	frame.sequence = 0;
	frame.epoch = 0;
	frame.step = 0;
	frame.runCount = 0;
	frame.hits = 0
}

inline sendFrame(link, frameKind) {
	assert(nfull(link));
	output.kind = frameKind;
	link ! output;
	clearFrame(output)
}

inline dropFrames(link) {
	do
	:: nempty(link) -> link ? input
	:: empty(link) -> break
	od
}

#include "epoch_participant.pml"
#include "epoch_coordinator.pml"

byte requestCount, faultCount, breakpointHitCount;
bool hasSaved;
#ifdef DELIVERY_ROUNDS
byte deliveryRoundCount;
#endif

/* A node that a coordinator shows as stopped has not run since its report. Only a user of the
 * successor can make the picture of a deposed coordinator wrong. */
inline checkShownNodes() {
	for (term : 0 .. latestTerm) {
		for (node : 0 .. NODES - 1) {
			if
			:: C.phase == STOPPED && C.view.states[node] == SHOWN_STOPPED && (term == latestTerm || !hasSuccessorResumed) ->
				assert(P.gate == GATE_CLOSED && !P.isClosing && P.runCount == C.view.runCounts[node])
			:: else
			fi
		}
	}
}

#define IS_LINK_IDLE(peer) (len(directives[LINK(peer)]) == 0 && len(answers[LINK(peer)]) == 0 && M(peer).isAlive)

/* Once no frame is in flight and all nodes are in contact, they agree with the latest coordinator
 * without any timeout. With MAX_SEQUENCE, this shows that a build never hangs. */
inline checkAgreement() {
	term = latestTerm;
	if
	:: IS_LINK_IDLE(0) && IS_LINK_IDLE(1) ->
		for (node : 0 .. NODES - 1) {
			if
			:: C.phase == RUNNING -> assert(P.gate == GATE_OPEN)
			:: C.phase == STEPPING && stepNodes[C.step] == node -> assert(P.gate == GATE_STEPPING && P.blockedStep != C.step)
			:: else -> assert((C.phase == STEPPING || C.phase == STOPPED) && P.gate == GATE_CLOSED)
			fi
		}
	:: else
	fi
}

#define MAY_REQUEST (requestCount < REQUESTS)

#define IS_RUNNING (C.phase != 0)

/* Runs one event of coordinator term and node. Events without a node use node 0. */
inline runEvent() {
	if
	/* Frames. */
	:: nempty(directives[LINK(node)]) -> d_step { directives[LINK(node)] ? input; applyDirective() }
	:: nempty(answers[LINK(node)]) -> d_step { answers[LINK(node)] ? input; handleFrame() }

	/* Threads. */
	:: term == P.term && breakpointHitCount < HITS && (P.gate != GATE_CLOSED || P.isClosing) -> d_step {
		breakpointHitCount++;
		breakpointHits = breakpointHits | BIT(hitCount);
		addHit()
	}
	:: term == P.term && IS_STEPPER_HERE && (P.gate != GATE_CLOSED || P.isClosing) -> d_step {
		stepHits[P.step] = BIT(hitCount);
		addHit()
	}
	:: term == P.term && P.gate == GATE_STEPPING && P.blockedStep != P.step -> d_step { blockStep() }

	/* Users. */
	:: MAY_REQUEST && node == 0 && (C.phase == RUNNING || C.phase == STEPPING) -> d_step {
		requestCount++;
		C.stop.isRequired = true;
		openEpoch()
	}
	:: MAY_REQUEST && node == 0 && C.phase == STOPPED -> d_step { requestCount++; resumeBuild() }
	:: MAY_REQUEST && C.phase == STOPPED && C.view.states[node] == SHOWN_STOPPED -> d_step { requestCount++; beginStep() }
	:: MAY_REQUEST && C.phase == STOPPED && C.view.states[node] != SHOWN_STOPPED && M(node).hasReport -> d_step {
		requestCount++;
		showReport(node);
		recordPublication()
	}

#ifdef DELIVERY_ROUNDS
	:: deliveryRoundCount < DELIVERY_ROUNDS && C.phase == STOPPING && !C.stop.isOverdue && C.stop.requester != 0 && !C.stop.isInherited && M(node).hasReport -> d_step {
		deliveryRoundCount++;
		beginDeliveryRound()
	}
#endif

	/* Timeouts. */
	:: node == 0 && C.phase == STOPPING && !C.stop.isOverdue -> C.stop.isOverdue = true
#ifdef REQUESTER_TIMEOUT
	/* RequesterTimeout: an overdue stop that is still open waits for its requester, and is now published without a hit. */
	:: node == 0 && C.phase == STOPPING && C.stop.isOverdue && !C.stop.isRequired -> C.stop.isRequired = true
#endif
	:: node == 0 && C.phase == PROBING -> d_step { finishProbing() }

	/* Faults. */
	:: faultCount < FAULTS && IS_RUNNING -> d_step {
		faultCount++;
		dropFrames(directives[LINK(node)]);
		dropFrames(answers[LINK(node)]);
#ifndef NO_DIRECTIVE_ON_RECONNECT
		directMember(node);
#endif
		index = 0
	}
	:: faultCount < FAULTS && M(node).isAlive -> d_step { faultCount++; loseContact() }
	:: IS_RUNNING && !M(node).isAlive -> d_step { M(node).isAlive = true; directMember(node) }

	/* Only the last write to Raft matters, so one write at any moment covers every lag of the saver. */
	:: node == 0 && term == latestTerm && term + 1 < TERMS && !hasSaved -> d_step { hasSaved = true; saveState() }
	:: node == 0 && term == latestTerm && term + 1 < TERMS -> d_step {
#if !DEPOSED
		clearCoordinator();
#endif
		latestTerm++;
		term = latestTerm;
		startSuccessor()
	}
	fi
}

/* Participant.AdmitTerm. Dropping the frames at once, and the answers to them, merges equivalent states. */
inline refuseDeposedCoordinator() {
#ifndef OBEY_DEPOSED_COORDINATOR
	for (index : 0 .. NODES - 1) {
		if
		:: participants[index].term > 0 -> dropFrames(directives[index])
		:: else
		fi
	}
#endif
	index = 0
}

proctype runLink(byte link) {
	byte term = link / NODES, node = link % NODES;
end:
	do
	:: atomic {
		runEvent();
		index = 0;
		d_step {
			advanceCoordinator();
			refuseDeposedCoordinator();
			if
			:: term > 0 && C.phase != PROBING && C.phase != STOPPING && C.nextEpoch > EPOCH_LIMIT -> clearSavedState()
			:: else
			fi;
			checkShownNodes();
			checkAgreement();
			clearFrame(input);
			index = 0;
			term = link / NODES;
			node = link % NODES
		}
	}
	od
}

init {
	byte term;
	atomic {
		startFirstCoordinator();
		for (index : 0 .. TERMS * NODES - 1) {
			run runLink(index)
		}
		index = 0
	}
}

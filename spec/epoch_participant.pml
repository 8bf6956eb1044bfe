/* epoch.Participant, and the stages in which internal/node/gate closes a gate. */

#define GATE_CLOSED 0
#define GATE_STEPPING 1
#define GATE_OPEN 2

typedef Participant {
	byte term, sequence, epoch, step;
	mtype mode;
	byte gate, runCount, blockedStep;
	byte hits;
	/* isClosing is set while threads can still hit behind a closed gate: until the report. */
	bool isClosing
}

Participant participants[NODES];
#define P participants[node]
#define IS_STEPPER_HERE (P.step != 0 && stepNodes[P.step] == node && stepHits[P.step] == 0)

inline setGate(next) {
	P.runCount = P.runCount + (next > P.gate -> 1 : 0);
	P.isClosing = next == GATE_CLOSED && (P.isClosing || P.gate == GATE_OPEN);
	P.gate = next
}

inline sendAnswer(answerKind) {
	output.sequence = P.sequence;
	if
	:: IS_COORDINATOR_RUNNING(P.term) -> sendFrame(answers[P.term * NODES + node], answerKind)
	:: else -> clearFrame(output)
	fi
}

inline blockStep() {
	P.blockedStep = P.step;
	output.step = P.step;
	sendAnswer(STEP_BLOCKED)
}

inline addHit() {
	setGate(GATE_CLOSED);
	if
	:: P.hits == 0 -> sendAnswer(STOP_REQUEST)
	:: else
	fi;
	P.hits = P.hits | BIT(hitCount);
	hitCount++
}

/* The delay of the link covers the time that the threads take to stop. */
inline sendReport() {
	P.isClosing = false;
	output.runCount = P.runCount;
	output.hits = P.hits;
	sendAnswer(REPORT)
}

inline applyMode() {
#ifdef DELIVERY_ROUNDS
	P.runCount = P.runCount + (input.runCount != 0 && P.mode == MODE_STOP -> 1 : 0);
#endif
	P.mode = input.mode;
	P.epoch = input.epoch;
	P.step = input.step;
#ifdef CONSUME_UNPUBLISHED_HITS
	input.hits = (P.mode == MODE_RUN -> P.hits : input.hits);
#endif
	/* No breakpoint hit is lost. */
	assert((P.hits & input.hits & breakpointHits & ~(publishedHits[0] | publishedHits[TERMS - 1])) == 0);
	P.hits = P.hits & ~input.hits;
	if
	:: P.mode == MODE_STOP -> setGate(GATE_CLOSED); sendReport()
	:: P.mode != MODE_STOP && P.hits != 0 ->
#ifdef NO_REPEATED_STOP_REQUEST
		skip
#else
		sendAnswer(STOP_REQUEST)
#endif
	:: P.mode == MODE_RUN && P.hits == 0 -> setGate(GATE_OPEN)
	:: P.mode == MODE_STEP && P.hits == 0 ->
		setGate(GATE_STEPPING);
#ifndef NO_REPEATED_STEP_BLOCKED
		if
		:: P.blockedStep == P.step -> blockStep()
		:: else
		fi
#endif
	fi
}

inline applyDirective() {
	P.term = term;
	P.sequence = input.sequence;
	if
	:: input.mode == MODE_PROBE ->
		output.mode = P.mode;
		output.epoch = P.epoch;
		output.step = P.step;
		sendAnswer(GATE_STATUS)
	:: else -> applyMode()
	fi
}

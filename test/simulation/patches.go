package main

import _ "embed"

var (
	//go:embed _overlay/runtime.go
	runtimeSource string
	//go:embed _overlay/maps.go
	mapsSource string
	//go:embed _overlay/command.go
	commandSource string
)

// basePatches remove every source of nondeterminism from a Go program, and connect it to package kernel.
var basePatches = []patch{
	// Scheduling. Without the monitor thread, nothing preempts a goroutine, not even in a system call.
	addFile("runtime", runtimeSource),
	replaceText("runtime", `const haveSysmon = GOARCH != "wasm"`, "const haveSysmon = false"),
	replaceMatches("runtime", `labels +unsafe.Pointer // profiler labels`, "simulated simulatedState; ${0}"),
	replaceText("runtime", "newg.startpc = fn.fn", "${0}; inheritSimulatedState(newg, callergp)"),
	prependStatement("runtime", "runqput(", "if gp.simulated.isSimulated { enqueueSimulated(gp, faketime); return }"),
	prependStatement("runtime", "findRunnable(", "if gp := findSimulated(); gp != nil { return gp, false, false }"),
	prependStatement("runtime", "gopark(", "getg().simulated.ignoresPause = reason.isMutexWait()"),
	prependStatement("runtime", "Gosched(", "if getg().simulated.isSimulated { return }"),
	prependStatement("runtime", "GOMAXPROCS(", "if simulation.isRunning { return 3 }"),
	prependStatement("runtime", "NumCPU(", "return 3"),
	addFile("sync", `package sync; import "runtime"; func preemptSimulated() { runtime.PreemptSimulated() }`),
	prependStatement("sync", "(m *Mutex) Lock(", "preemptSimulated()"),
	addFile("time", `package time; import "runtime"
		func bindToProcess(f func()) func() {
			id := runtime.GetSimulatedProcessID()
			return func() { runtime.EnterSimulatedProcess(id); f() }
		}`),
	prependStatement("time", "AfterFunc(", "f = bindToProcess(f)"),
	// Timers with one deadline fire in the order of their creation, and not in that of their heap, which depends on collections.
	prependStatement("runtime", "(t *timer) modify(", "if t.rand == 0 { simulation.timerCount++; t.rand = simulation.timerCount }"),
	prependStatement("runtime", "time_runtimeNow(", "return readSimulatedClock()"),
	prependStatement("runtime", "time_runtimeNano(", "faketime++"),

	// Randomness: math/rand, hash seeds, select, map order and crypto/rand.
	prependStatement("runtime", "rand(", "return DrawSimulatedRandom()"),
	prependStatement("runtime", "bootstrapRand(", "return mixBits(1)"),
	replaceText("runtime", "mp.cheaprand = rand()", "mp.cheaprand = uint64(mp.id)"),
	replaceText("runtime", "cheaprandn(uint32(norder + 1))", "drawBelow(int64(norder + 1))"),
	prependStatement("runtime", "maps_rand(", "return simulation.digest"),
	replaceText("internal/runtime/maps", "typ.Hasher(", "hashKey(typ, "),
	// A table of keys with one hash cannot split.
	replaceText("internal/runtime/maps", "const maxTableCapacity = 1024", "const maxTableCapacity = 8192"),
	addFile("internal/runtime/maps", mapsSource),
	replaceText("internal/sync", "ht.keyHash = mapType.Hasher",
		"ht.keyHash = func(key unsafe.Pointer, seed uintptr) uintptr { if isAddress(*(*K)(key)) { return seed }; return mapType.Hasher(key, seed) }"),
	addFile("internal/sync", `package sync; import "internal/abi"
		func isAddress(key any) bool { return key != nil && (abi.TypeOf(key).Kind() == abi.Pointer || abi.TypeOf(key).Kind() == abi.Chan) }`),
	addFile("crypto/internal/sysrand", `package sysrand; import "runtime"; func drawByte() byte { return byte(runtime.DrawSimulatedRandom()) }`),
	prependStatement("crypto/internal/sysrand", "Read(", "for index := range b { b[index] = drawByte() }; return"),

	// The program cannot start or observe a garbage collection.
	prependStatement("runtime", "GC(", "if simulation.isRunning { return }"),
	prependStatement("runtime", "(ts *timers) check(", "if !simulation.isRunning { return now, 0, false }"),
	prependStatement("runtime", "AddCleanup[", "return Cleanup{}"),
	prependStatement("runtime", "(s *scavengerState) wake(", "return"),
	prependStatement("sync", "poolCleanup(", "return"),
	prependStatement("runtime/metrics", "(v Value) Uint64(", "return 0"),
	addFile("weak", "package weak; var retained []any"),
	prependStatement("weak", "Make[", "retained = append(retained, ptr)"),

	// Sockets are simulated. Files are real, but a sync only takes virtual time, and the host's /proc is hidden.
	addFile("net", `package net; import ("context"; "time")
		var DialSimulated func(context.Context, string, time.Duration) (Conn, error)
		var ListenSimulated func(string) (Listener, error)`),
	prependStatement("net", "(d *Dialer) DialContext(", "return DialSimulated(ctx, address, d.Timeout)"),
	prependStatement("net", "(r *Resolver) LookupHost(", "return []string{host}, nil"),
	prependStatement("net", "(lc *ListenConfig) Listen(", "return ListenSimulated(address)"),
	addFile("syscall", "package syscall; var SyncSimulated func()"),
	prependStatement("syscall", "Fsync(", "SyncSimulated(); return nil"),
	prependStatement("syscall", "Fdatasync(", "SyncSimulated(); return nil"),
	prependStatement("os", "OpenFile(", `if len(name) > 6 && name[:6] == "/proc/" { return nil, ErrNotExist }`),
	// A full disk refuses data and new directories. It still takes empty files, links and renames, which need no block.
	addFile("os", "package os; var IsDiskFullSimulated = func(string) bool { return false }"),
	prependStatement("os", "(f *File) write(", "if len(b) > 0 && IsDiskFullSimulated(f.name) { return 0, syscall.ENOSPC }"),
	prependStatement("os", "(f *File) pwrite(", "if len(b) > 0 && IsDiskFullSimulated(f.name) { return 0, syscall.ENOSPC }"),
	prependStatement("os", "(f *File) readFrom(", "if IsDiskFullSimulated(f.name) { return 0, false, nil }"),
	prependStatement("os", "Mkdir(", `if IsDiskFullSimulated(name) { if _, err := Lstat(name); err != nil { return &PathError{Op: "mkdir", Path: name, Err: syscall.ENOSPC} } }`),
	prependStatement("allstop/internal/node/health", "measureDisk(", "defer func() { if os.IsDiskFullSimulated(directory) { space.free = 0 } }()"),
	// A real backup on a full disk goes on acknowledging until 192 MiB wait in its memory, which no simulated build reaches.
	prependStatement("allstop/internal/store/eventlog", "(s *blockStore) isFull(", "if os.IsDiskFullSimulated(s.directory) { return true }"),
	// The tag faketime would put a binary header before each write to stdout and stderr.
	replaceText("runtime", "if !(fd == 1 || fd == 2) {", "if true {"),

	// For speed alone: TLS handshakes skip their elliptic curves, and stacks start large.
	prependStatement("crypto/ecdsa", "SignASN1(", "return hash, nil"),
	prependStatement("crypto/ecdsa", "VerifyASN1(", "return string(sig) == string(hash)"),
	prependStatement("crypto/ecdh", "x25519ScalarMult(", "dst[0] = 1; return"),
	prependStatement("runtime", "gcComputeStartingStackSize(", "startingStackSize = 16 << 10; return"),

	// The product's throttles are package variables, which a paused process would hold for all others.
	addFile("allstop/internal/net/transport", `package transport; import "runtime"
		type throttleKey struct { shared *throttle; processID int }
		var processThrottles = map[throttleKey]*throttle{}
		func getProcessThrottle(shared *throttle) *throttle {
			key := throttleKey{shared, runtime.GetSimulatedProcessID()}
			if processThrottles[key] == nil { processThrottles[key] = &throttle{semaphore: make(chan struct{}, 1)} }
			return processThrottles[key]
		}`),
	prependStatement("allstop/internal/net/transport", "(t *throttle) waitForAdmission(", "t = getProcessThrottle(t)"),

	// Whether the log was frozen at a partial stop is ground truth, which a session that was absent cannot know.
	addFile("allstop/internal/control/debugserver", `package debugserver; import "allstop/test/simulation/kernel"
		func recordLogFreeze(isComplete bool) { kernel.IsLogFrozenAtPartialStop = !isComplete }`),
	prependStatement("allstop/internal/control/debugserver", "(s *Server) publishEvent(",
		"if stopped := event.GetStopped(); stopped != nil && s.output.frozenVersion == 0 && !s.ContinuesSavedStop() { recordLogFreeze(stopped.Complete) }"),

	// The steps of a handover, as in report.HandoverSteps.
	addFile("allstop/internal/control/coordinator", `package coordinator; import "allstop/test/simulation/kernel"; var reportHandoverStep = kernel.ReportHandoverStep`),
	addFile("allstop/internal/node", `package node; import "allstop/test/simulation/kernel"; var reportHandoverStep = kernel.ReportHandoverStep`),
	prependStatement("allstop/internal/control/coordinator", "(p *plan) setLogs(", `reportHandoverStep("planned", record.Id, handover.GetLog())`),
	prependStatement("allstop/internal/node", "(h *shardHost) fetchFrozenState(", `reportHandoverStep("requested", uint32(h.id), h.configuration)`),
	prependStatement("allstop/internal/node", "(b *build) tryFreeze(",
		`defer func() { if host.handover.isFrozen() { reportHandoverStep("frozen", uint32(host.id), host.handover.record.Log) } }()`),
	prependStatement("allstop/internal/node", "(h *shardHost) adoptState(", `if h.inherited != nil { reportHandoverStep("received", uint32(h.id), h.configuration) }`),
	prependStatement("allstop/internal/node", "(h *shardHost) reportLogState(", `if h.inherited != nil && h.isReady { reportHandoverStep("ready", uint32(h.id), h.configuration) }`),
	prependStatement("allstop/internal/control/coordinator", "(p *plan) completeHandover(", `reportHandoverStep("completed", record.Id, record.Handover.Log)`),

	// Native processes, and what a client keeps for shells beside them.
	addFile("allstop/internal/exec/command", commandSource),
	prependStatement("allstop/internal/exec/command", "newPlatform(", "return simulatedPlatform{directory: config.Directory}, nil"),
	prependStatement("allstop/internal/exec/command", "newInPlacePlatform(", "return simulatedPlatform{}, nil"),
	prependStatement("allstop/internal/client/clientagent", "serveSessions(", "return func() {}, nil"),
	prependStatement("allstop/internal/client/clientagent", "(a *Agent) saveFailures(", "return"),
}

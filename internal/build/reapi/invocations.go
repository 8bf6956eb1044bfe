package reapi

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"sync"
	"time"

	repb "github.com/bazelbuild/remote-apis/build/bazel/remote/execution/v2"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
)

const (
	metadataKey = "build.bazel.remote.execution.v2.requestmetadata-bin"
	// maxActiveCount bounds the input roots of an invocation that are on the disk.
	maxActiveCount = 1024
	// operationLifetime is the time after its end for which WaitExecution finds an operation.
	operationLifetime = 10 * time.Minute
)

// invocation is the calls with one tool_invocation_id, and their build.
type invocation struct {
	id string
	// ctx is that of the operations, which outlive their calls.
	ctx        context.Context
	cancel     context.CancelFunc
	startBuild func() (Build, error)
	// starts lets one call of startBuild serve all concurrent calls of getBuild. build is nil until one has succeeded.
	starts     singleflight.Group
	build      Build
	operations sync.WaitGroup
	// activeSlots has an element for each input root.
	activeSlots chan struct{}

	// invocationTable.mutex guards the next two fields. idleTimer is nil unless callCount is 0.
	callCount int
	idleTimer *time.Timer
}

// getBuild starts the build unless it has started. It keeps no error, since the pool may return.
func (v *invocation) getBuild() (Build, error) {
	_, err, _ := v.starts.Do("", func() (any, error) {
		if v.build == nil {
			build, err := v.startBuild()
			if err != nil {
				return nil, err
			}
			v.build = build
		}
		return nil, nil
	})
	if err != nil {
		return nil, err
	}
	return v.build, nil
}

// operation is one execution of an action.
type operation struct {
	name         string
	actionDigest *repb.Digest
	invocation   *invocation
	// done closes once response is set.
	done     chan struct{}
	response *repb.ExecuteResponse
}

// invocationTable is safe for concurrent use. An invocation leaves it only without a call, so no operation starts in one that is ending.
type invocationTable struct {
	config Config
	// builds counts the invocations that have not ended.
	builds sync.WaitGroup

	mutex       sync.Mutex
	invocations map[string]*invocation
	operations  map[string]*operation
}

// readMetadata returns an empty message if the call has none.
func readMetadata(ctx context.Context) *repb.RequestMetadata {
	message := &repb.RequestMetadata{}
	if values := metadata.ValueFromIncomingContext(ctx, metadataKey); len(values) > 0 && proto.Unmarshal([]byte(values[0]), message) != nil {
		message.Reset()
	}
	return message
}

// enterInvocation returns the invocation with id, which lasts at least until the call of leave.
func (t *invocationTable) enterInvocation(id string) (_ *invocation, leave func()) {
	if t.config.IdleTimeout == 0 {
		id = ""
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	v := t.invocations[id]
	if v == nil {
		v = &invocation{id: id, startBuild: t.config.StartBuild, activeSlots: make(chan struct{}, maxActiveCount)}
		v.ctx, v.cancel = context.WithCancel(context.Background())
		t.invocations[id] = v
		t.builds.Add(1)
	}
	if v.callCount++; v.idleTimer != nil {
		v.idleTimer.Stop()
		v.idleTimer = nil
	}
	return v, func() { t.leaveInvocation(v) }
}

// renewInvocation keeps the invocation of a call from being idle until the call of leave.
func (t *invocationTable) renewInvocation(ctx context.Context) (leave func()) {
	_, leave = t.enterInvocation(readMetadata(ctx).ToolInvocationId)
	return leave
}

func (t *invocationTable) leaveInvocation(v *invocation) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if v.callCount--; v.callCount > 0 || t.config.IdleTimeout == 0 {
		return
	}
	var timer *time.Timer
	timer = time.AfterFunc(t.config.IdleTimeout, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if v.idleTimer == timer {
			t.endInvocationLocked(v)
		}
	})
	v.idleTimer = timer
}

func (t *invocationTable) endInvocationLocked(v *invocation) {
	v.idleTimer = nil
	delete(t.invocations, v.id)
	maps.DeleteFunc(t.operations, func(_ string, o *operation) bool { return o.invocation == v })
	v.cancel()
	go func() {
		defer t.builds.Done()
		if v.operations.Wait(); v.build != nil {
			v.build.EndBuild()
		}
	}()
}

// endInvocations must follow the last call. It returns once all builds have ended.
func (t *invocationTable) endInvocations() {
	t.mutex.Lock()
	for _, v := range slices.Collect(maps.Values(t.invocations)) {
		t.endInvocationLocked(v)
	}
	t.mutex.Unlock()
	t.builds.Wait()
}

// startOperation calls execute in a goroutine of v, which the caller has entered.
func (t *invocationTable) startOperation(v *invocation, actionDigest *repb.Digest, execute func() *repb.ExecuteResponse) *operation {
	o := &operation{name: "operations/" + rand.Text(), actionDigest: actionDigest, invocation: v, done: make(chan struct{})}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.operations[o.name] = o
	v.operations.Go(func() {
		o.response = execute()
		close(o.done)
		name := o.name
		time.AfterFunc(operationLifetime, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			delete(t.operations, name)
		})
	})
	return o
}

// findOperation returns nil for an unknown name.
func (t *invocationTable) findOperation(name string) *operation {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.operations[name]
}

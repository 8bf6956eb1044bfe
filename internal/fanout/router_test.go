package fanout

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/epoch"
	"allstop/internal/pb"
	"allstop/internal/transport"
)

const (
	testTerm = 7
	modeRun  = pb.Mode_MODE_RUN
	modeStop = pb.Mode_MODE_STOP
)

// routerHarness has three nodes and two relays, and records the path of each node's last directive.
type routerHarness struct {
	*Router
	sequence uint64

	mutex     sync.Mutex
	paths     map[string]string
	sequences map[string]uint64
}

var (
	flatPaths = map[string]string{"node-0": "direct", "node-1": "direct", "node-2": "direct"}
	treePaths = map[string]string{"node-0": "a", "node-1": "b", "node-2": "direct"}
)

type senderFunc func(transport.Message)

func (f senderFunc) SendMessage(message transport.Message) { f(message) }

// newRouterHarness has sent the first directives.
func newRouterHarness(ctx context.Context, minNodeCount int) *routerHarness {
	h := &routerHarness{paths: map[string]string{}, sequences: map[string]uint64{}}
	tree := NewTree(TreeConfig{MinNodeCount: minNodeCount})
	for _, relay := range []string{"a", "b"} {
		tree.addLink(relay, senderFunc(func(message transport.Message) {
			for node, relayed := range message.(*pb.DirectiveBatch).Directives {
				h.recordPath(node, relay, relayed.Directive)
			}
		}))
	}
	h.Router = NewRouter(ctx, tree, 1, testTerm, func(node string, frame *pb.ControllerFrame) { h.recordPath(node, "direct", frame.GetDirective()) })
	h.broadcastDirective(&pb.Directive{Mode: modeRun})
	return h
}

func (h *routerHarness) recordPath(node, path string, directive *pb.Directive) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.paths[node], h.sequences[node] = path, directive.Sequence
}

// takePaths returns the paths since the last call.
func (h *routerHarness) takePaths() map[string]string {
	synctest.Wait()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	paths := h.paths
	h.paths = map[string]string{}
	return paths
}

func (h *routerHarness) broadcastDirective(template *pb.Directive) (paths map[string]string) {
	var directives []epoch.NodeDirective
	for index := range 3 {
		h.sequence++
		directive := template.CloneVT()
		directive.Sequence = h.sequence
		directives = append(directives, epoch.NodeDirective{Node: fmt.Sprintf("node-%d", index), Directive: directive})
	}
	h.SendDirectives(directives)
	return h.takePaths()
}

func newReportFrame(term, sequence uint64) *pb.NodeFrame {
	return &pb.NodeFrame{Term: term, Kind: &pb.NodeFrame_Report{Report: &pb.Report{Sequence: sequence}}}
}

func TestOnlyPlainDirectivesOfLargeBroadcastsAreRelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, flatPaths, newRouterHarness(t.Context(), 4).broadcastDirective(&pb.Directive{Mode: modeStop}))

		h := newRouterHarness(t.Context(), 3)
		require.Equal(t, treePaths, h.broadcastDirective(&pb.Directive{Mode: modeStop}))
		require.Equal(t, treePaths, h.broadcastDirective(&pb.Directive{Mode: modeRun}))
		require.Equal(t, flatPaths, h.broadcastDirective(&pb.Directive{Mode: modeRun, Breakpoints: &pb.BreakpointSet{}}))
		require.Equal(t, flatPaths, h.broadcastDirective(&pb.Directive{Mode: modeRun, Step: &pb.Step{Id: 1}}))
		require.Equal(t, flatPaths, h.broadcastDirective(&pb.Directive{Mode: pb.Mode_MODE_PROBE}))
		h.HandleSessionStart("node-0")
		require.Equal(t, map[string]string{"node-0": "direct", "node-1": "b", "node-2": "direct"}, h.broadcastDirective(&pb.Directive{Mode: modeStop}))
	})
}

func TestUnconfirmedDirectiveIsRepeatedAndItsRelayBypassedUntilALaterResume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newRouterHarness(t.Context(), 3)
		h.broadcastDirective(&pb.Directive{Mode: modeRun})
		lostSequence := h.sequences["node-0"]
		require.False(t, h.AdmitAnswer("node-1", &pb.NodeFrame{Term: testTerm, Kind: &pb.NodeFrame_AppliedSequence{AppliedSequence: h.sequences["node-1"]}}))
		time.Sleep(confirmationTimeout)
		require.Equal(t, map[string]string{"node-0": "direct"}, h.takePaths())
		require.Equal(t, lostSequence, h.sequences["node-0"])

		require.Equal(t, "direct", h.broadcastDirective(&pb.Directive{Mode: modeRun})["node-0"])
		time.Sleep(bypassDuration)
		require.Equal(t, "direct", h.broadcastDirective(&pb.Directive{Mode: modeStop})["node-0"])
		require.Equal(t, "a", h.broadcastDirective(&pb.Directive{Mode: modeRun})["node-0"])
		require.Equal(t, "a", h.broadcastDirective(&pb.Directive{Mode: modeStop})["node-0"])
	})
}

func TestOnlyAnswersToTheLatestRelayedDirectiveAreAdmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newRouterHarness(t.Context(), 3)
		h.broadcastDirective(&pb.Directive{Mode: modeStop})
		sequence := h.sequences["node-0"]
		require.False(t, h.AdmitAnswer("node-0", newReportFrame(testTerm, sequence-1)))
		require.False(t, h.AdmitAnswer("node-0", newReportFrame(testTerm-1, sequence)))
		require.False(t, h.AdmitAnswer("node-0", &pb.NodeFrame{Term: testTerm, Kind: &pb.NodeFrame_Ended{Ended: true}}))
		require.False(t, h.AdmitAnswer("node-2", newReportFrame(testTerm, h.sequences["node-2"])))
		require.False(t, h.AdmitAnswer("unknown", newReportFrame(testTerm, sequence)))
		require.True(t, h.AdmitAnswer("node-0", newReportFrame(testTerm, sequence)))

		h.HandleSessionStart("node-1")
		require.False(t, h.AdmitAnswer("node-1", newReportFrame(testTerm, h.sequences["node-1"])))
		time.Sleep(confirmationTimeout)
		require.Empty(t, h.takePaths())
	})
}

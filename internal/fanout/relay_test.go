package fanout

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"allstop/internal/identity"
	"allstop/internal/pb"
	"allstop/internal/transport"
	"allstop/internal/transport/transporttest"
)

func TestRelayServesControllersOnly(t *testing.T) {
	pool := transporttest.NewPool(t)
	member := pool.NewMember(identity.RoleController, "relay")
	forwarded := make(chan *pb.ControllerFrame, 3)
	relay := NewRelay(member.Server, func(_ string, frame *pb.ControllerFrame) { forwarded <- frame })
	member.StartServer()
	batch := &pb.DirectiveBatch{Directives: map[string]*pb.RelayedDirective{"node-0": {Directive: &pb.Directive{Sequence: 2}, Origin: "other"}}}

	for _, role := range []identity.Role{identity.RoleNode, identity.RoleAdministrator} {
		link, err := pool.NewDialer(role, "intruder").DialLink(t.Context(), member.Target, transport.LaneRelay)
		if err == nil {
			link.SendMessage(batch)
			_, err = link.ReceiveFrame()
		}
		require.Error(t, err)
	}

	link, err := pool.NewDialer(identity.RoleController, "origin").DialLink(t.Context(), member.Target, transport.LaneRelay)
	require.NoError(t, err)
	link.SendMessage(batch)
	require.Equal(t, "origin", (<-forwarded).GetRelayedDirective().Origin)
	relay.ForwardAnswer("node-1", &pb.NodeFrame{RelayTarget: "other"})
	relay.ForwardAnswer("node-0", &pb.NodeFrame{RelayTarget: "origin"})
	answers := &pb.AnswerBatch{}
	require.NoError(t, link.ReceiveMessage(answers))
	require.Equal(t, "node-0", answers.Answers[0].Node)
}

func TestFirstAnswerIsSentAtOnceAndTheOthersInOneBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answerCounts := make(chan int, 100)
		b := &batcher{link: senderFunc(func(message transport.Message) { answerCounts <- len(message.(*pb.AnswerBatch).Answers) })}
		for range 100 {
			b.addAnswer(&pb.RelayedAnswer{})
		}
		require.Len(t, answerCounts, 1)
		time.Sleep(3 * batchInterval)
		b.addAnswer(&pb.RelayedAnswer{})
		require.Len(t, answerCounts, 3)
		require.Equal(t, []int{1, 99, 1}, []int{<-answerCounts, <-answerCounts, <-answerCounts})
	})
}

package interpreter

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
	"allstop/test/harness/randommessage"
)

func TestGeneratedQueriesAndBreakpointsGetBoundedAnswers(t *testing.T) {
	f, random := newInspectionFixture(t), rand.New(rand.NewPCG(1, 2))
	f.runWithInspection(func(Trap) {
		for range 3000 {
			query := randommessage.Generate(random, &pb.Query{})
			if query.GetExpression() != "" {
				query.Root = &pb.Query_Expression{Expression: []string{"long", "table", "cycle", "range(1 << 30)"}[random.IntN(4)]}
			}
			require.LessOrEqual(t, len(f.thread.AnswerQuery(query).Children), 10_000)
			f.program.SetBreakpoints(randommessage.Generate(random, &pb.BreakpointSet{}))
		}
		f.setBreakpoints()
	})
}

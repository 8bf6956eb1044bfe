package interpreter

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"allstop/internal/base/pb"
)

// waitAnyProgram takes a collection and a statement that changes it. After each wait it prints what it has waited for.
const waitAnyProgram = `
def work(): pass
def spawn(): return spawn_thread(work)
def wait(pending):
    thread = wait_any_thread(pending)
    print(sorted([t.id for t in pending]))
    return thread
def replace(pending, thread):
    pending.pop(wait(pending))
    return thread
def main():
    threads = [spawn() for _ in range(100)]
    pending = %s
    for index in range(50):
        thread = wait(pending)
        %s
`

func TestWaitAnySendsTheChangesOfItsArgument(t *testing.T) {
	const dict, set, list = "{t: 1 for t in threads}", "set(threads)", "threads"
	for _, test := range []struct {
		collection, change string
		isIncremental      bool
	}{
		{dict, "pending.pop(thread)", true},
		{dict, "pending.pop(thread); pending[spawn()] = 1; pending.pop(thread, None)", true},
		{dict, "pending.popitem(); pending.setdefault(spawn()); pending[thread] = 2", true},
		{dict, "pending.pop(thread); pending.update({spawn(): 1})", false},
		{dict, "pending.pop(thread); pending |= {spawn(): 1}", false},
		{dict, "pending = dict(pending); pending[replace(pending, spawn())] = 1", false},
		{dict, "pending.clear(); pending[spawn()] = 1", false},
		{dict, "wait(threads); pending.pop(thread)", false},
		{set, "pending.remove(thread); pending.add(spawn())", true},
		{set, "pending.pop(); pending.discard(thread); pending.add(thread)", true},
		{set, "pending.add(1); pending.remove(1); pending.remove(thread)", false},
		{set, "pending -= set([thread])", false},
		{list, "pending.remove(thread); pending.append(spawn())", true},
		{list, "pending = tuple([t for t in pending if t != thread])", true},
		{list, "pending.append(thread); pending.pop(index)", true},
		{list, "pending[pending.index(wait(pending))] = spawn()", false},
	} {
		f := newFixture(t, fmt.Sprintf(waitAnyProgram, test.collection, test.change))
		counts, lastID, sentCount := map[uint32]int{}, uint32(1), 0
		listAwaited := func() (ids []uint32) {
			for _, id := range slices.Sorted(maps.Keys(counts)) {
				require.GreaterOrEqual(t, counts[id], 0, test.change)
				ids = append(ids, slices.Repeat([]uint32{id}, counts[id])...)
			}
			return ids
		}
		f.onCall = func(request *pb.Request) *pb.Outcome {
			waitAny := request.GetWaitAny()
			if text := request.GetPrint(); text != nil {
				require.Equal(t, fmt.Sprint(listAwaited()), string(slices.DeleteFunc(text, func(c byte) bool { return c == ',' })), test.change)
			}
			if waitAny == nil {
				lastID++
				return &pb.Outcome{Thread: &pb.ThreadRef{Id: lastID}}
			}
			if !waitAny.IsChange {
				clear(counts)
			}
			for _, ref := range waitAny.Threads {
				counts[ref.Id]++
			}
			for _, id := range waitAny.RemovedIds {
				counts[id]--
			}
			sentCount += len(waitAny.Threads) + len(waitAny.RemovedIds)
			awaited := listAwaited()
			return &pb.Outcome{Thread: &pb.ThreadRef{Id: awaited[len(awaited)/2]}}
		}
		f.runToResult()
		if test.isIncremental {
			require.LessOrEqual(t, sentCount, 100+3*50, test.change)
		}
	}
}

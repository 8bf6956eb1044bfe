"""One build of a shared pool. It offers one kind of traffic for a fixed build time, and checks all that it gets.

The result has the amount of work that was issued and the amount that was checked, which must be equal.
"""

load("pool_compile.star", "run_compile_graph")
load("pool_messages.star", "run_message_traffic")
load("workload.star", "compile_forever", "draw_random")

TRAFFIC = get_param("traffic", "messages")
THREAD_COUNT = get_param("threads", 4000)
COMPILER_COUNT = get_param("compilers", 15)
DURATION_MS = get_param("duration_ms", 60000)
SEED = get_param("seed", 1)

# One thread in 20 passes the breakpoint lines, all at the same time.
TICKER_COUNT = max(1, THREAD_COUNT // 20)
TICK_MS = 500
PIPELINE_TICK_MS = 50

def run_ticker(end_ms, successor = None, has_predecessor = False):
    """In a pipeline, the first ticker passes each tick to its successor, and so on."""
    interval_ms = PIPELINE_TICK_MS if TRAFFIC == "pipeline" else TICK_MS
    pass_count, tick_ms = 0, 0

    # A breakpoint that is set just before end_ms is still hit.
    while tick_ms < end_ms + 2 * TICK_MS:
        if has_predecessor:
            previous_ms, tick_ms = tick_ms, receive_message()
            if tick_ms <= previous_ms:
                fail("the tick %d follows %d" % (tick_ms, previous_ms))
        else:
            tick_ms = (get_time_ms() // interval_ms + 1) * interval_ms
            sleep_until_ms(tick_ms)
        if successor:
            send_message(successor, tick_ms)
        pass_count += 1  # storm breakpoint
        pass_count -= 1  # immediate breakpoint
        if pass_count != 0:
            fail("pass_count is %d, expected 0" % pass_count)  # idle breakpoint

def spawn_tickers(end_ms):
    if TRAFFIC != "pipeline":
        return [spawn_thread(run_ticker, end_ms) for _ in range(TICKER_COUNT)]
    tickers = []
    for index in range(TICKER_COUNT):
        tickers.append(spawn_thread(run_ticker, end_ms, tickers[-1] if tickers else None, index < TICKER_COUNT - 1))
    return tickers

def wait_at_depth(depth):
    return receive_message() if depth == 0 else wait_at_depth(depth - 1) + 1

def run_hung_threads(thread_count, end_ms):
    """The threads block 20 to 60 frames deep, and one in 100 at 1,000, until end_ms."""
    depths = [1000 if index % 100 == 99 else 20 + index % 41 for index in range(thread_count)]
    threads = [spawn_thread(wait_at_depth, depth) for depth in depths]
    sleep_until_ms(end_ms)
    for index, thread in enumerate(threads):
        send_message(thread, index)
    return thread_count, len([index for index, thread in enumerate(threads) if join_thread(thread) == index + depths[index]])

def run_real_compiler():
    source = '#include <regex>\nbool match(const char* text) { return std::regex_match(text, std::regex("a+")); }'
    while True:
        run_command(["sh", "-c", 'printf "%s" "$0" | c++ -O2 -x c++ -c -o unit.o -', source])

def main():
    end_ms = get_time_ms() + DURATION_MS
    tickers = spawn_tickers(end_ms)
    thread_count = max(4, THREAD_COUNT - TICKER_COUNT)
    if TRAFFIC == "hung":
        issued_count, checked_count = run_hung_threads(thread_count, end_ms)
    elif TRAFFIC == "native":
        compilers = [spawn_thread(run_real_compiler) for _ in range(COMPILER_COUNT)]
        issued_count, checked_count = run_hung_threads(max(1, thread_count - COMPILER_COUNT), end_ms)
        for compiler in compilers:
            cancel_thread(compiler)
    elif TRAFFIC == "compile":
        issued_count, checked_count = run_compile_graph(end_ms, SEED)
    else:
        compilers = [spawn_thread(compile_forever, draw_random(SEED + index)) for index in range(COMPILER_COUNT)]
        issued_count, checked_count = run_message_traffic(TRAFFIC, thread_count, end_ms, SEED)
        for compiler in compilers:
            cancel_thread(compiler)
    for ticker in tickers:
        join_thread(ticker)
    return {"issued_count": issued_count, "checked_count": checked_count}

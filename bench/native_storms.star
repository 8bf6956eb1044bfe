# Each thread runs a process that calls pass_storm at every multiple of the interval of the real-time clock.
# A process that a stop has kept from one omits it, and so is in step with the others at the next.
SOURCE = """#include <stdlib.h>
#include <time.h>
volatile long pass_count;
long read_clock_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}
void pass_storm(void) {
  for (int index = 0; index < STEP_COUNT; index++)
    pass_count++;
}
int main(int count, char **arguments) {
  for (long interval_ms = atol(arguments[1]);;) {
    long deadline_ms = (read_clock_ms() / interval_ms + 1) * interval_ms;
    clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &(struct timespec){deadline_ms / 1000, deadline_ms % 1000 * 1000000}, 0);
    if (read_clock_ms() - deadline_ms < interval_ms / 4) pass_storm();
  }
}
"""

def run_process(program):
    run_command(["./storm", str(get_param("storm_interval_ms", 0))], inputs = program)

def main():
    argv = ["cc", "-g", "-DSTEP_COUNT=%d" % (get_param("steps", 0) + 1), "storm.c", "-o", "storm"]
    program = run_command(argv, inputs = {"storm.c": write_artifact(SOURCE)}, outputs = ["storm"]).outputs
    for thread in [spawn_thread(run_process, program) for _ in range(get_param("storm_threads", 0))]:
        join_thread(thread)

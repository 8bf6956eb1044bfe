"""The build program of `allstop ninja`. The client decides what runs, and each edge that it starts is a thread.

protocol.go describes the values that the threads exchange with the client.
"""

SETTINGS = json.decode(get_param("settings"))

# Main replaces its history after this many batches.
CHECKPOINT_INTERVAL = 32

def run_edge(index, rule, command, inputs, implicit_inputs, order_only_inputs, outputs, reason, start):  # buildifier: disable=unused-variable
    """A debugger shows the parameters from rule to reason, and result, as the variables of the edge."""
    serial, step = start
    while step.kind != "end":
        if step.kind == "remote":
            result = run_on_user_files(
                ["/bin/sh", "-c", step.command or command],
                SETTINGS["directory"],
                step.hints,
                env = SETTINGS["env"],
                cpus = step.cpus,
                priority = step.priority,
                cache = step.cache,
                force = step.force,
            )
            step = call_client((serial, step.kind, result), activity = "artifact")
        elif step.kind == "local":
            step = run_on_client((serial, step.kind, None))
        else:
            step = call_client((serial, step.kind, None), activity = "artifact")
    if step.failure:
        result = step.result
        fail(step.failure)
    if step.log:
        print(step.log)  # buildifier: disable=print

def dispatch_edges(first_number, threads, thread_ids):
    """Carries out the client's batches, from first_number on.

    Args:
      first_number: the number of the next batch.
      threads: the threads that have not ended, by their serial number.
      thread_ids: the ids of the threads that the previous batch has spawned.

    Returns:
      The result of the build.
    """
    for number in range(first_number, first_number + CHECKPOINT_INTERVAL):
        batch = call_client((0, "batch", struct(number = number, first_number = first_number, thread_ids = thread_ids)))
        thread_ids = []
        for serial, name, arguments in batch.spawns:
            threads[serial] = spawn_thread(run_edge, name = name, labels = SETTINGS["labels"], *arguments)
            thread_ids.append(threads[serial].id)
        for serial in batch.cancellations:
            cancel_thread(threads.pop(serial))
        for serial in batch.joins:
            join_thread(threads.pop(serial), check = False)
        for serial in batch.removals:
            threads.pop(serial)
        if batch.failure:
            fail(batch.failure)
        if batch.result != None:
            return batch.result
    return continue_as(dispatch_edges, first_number + CHECKPOINT_INTERVAL, threads, thread_ids)

def main():
    return dispatch_edges(0, {}, [])

"""The build program of `allstop ninja`, `test`, `make`, `bazel` and `reapi`. The client decides what runs, and each edge, test or action that it starts is a thread.

protocol.go describes the values that the threads exchange with the client.
"""

SETTINGS = json.decode(get_param("settings"))

# Main replaces its history after this many batches.
CHECKPOINT_INTERVAL = 32

# A debugger shows the parameters of the next two functions between is_repetition and start, and result, as the variables of the thread.
# is_repetition is set in the second thread of a straggler, which passes the breakpoints of its target.

def run_edge(index, is_repetition, rule, command, inputs, implicit_inputs, order_only_inputs, outputs, reason, start):  # buildifier: disable=unused-variable
    end = take_steps(start, ["/bin/sh", "-c", command], SETTINGS["directory"])
    result = end.result  # buildifier: disable=unused-variable
    finish_thread(end)

def run_test(index, is_repetition, name, argv, directory, env, timeout_ms, start):  # buildifier: disable=unused-variable
    end = take_steps(start, argv, directory)
    result = end.result  # buildifier: disable=unused-variable
    finish_thread(end)

# An action is in no table of targets, so its index is -1. A breakpoint on its target or mnemonic is one on this function, with a condition.
def run_action(index, is_repetition, target, mnemonic, argv, directory, env, timeout_ms, labels, start):  # buildifier: disable=unused-variable
    end = take_steps(start, argv, directory)
    result = end.result  # buildifier: disable=unused-variable
    finish_thread(end)

# This is a compilation or link of Make, or Make itself, whose target is empty.
def run_recipe(index, is_repetition, target, argv, directory, start):  # buildifier: disable=unused-variable
    end = take_steps(start, argv, directory)
    result = end.result  # buildifier: disable=unused-variable
    finish_thread(end)

def take_steps(start, argv, directory):
    """Does what the client says, until that is to end.

    Args:
      start: the serial number of the thread, and its first step.
      argv: the command of a remote step that has none of its own.
      directory: the working directory of that command.

    Returns:
      The last step.
    """
    serial, step = start
    node_exit_code = 0
    while step.kind != "end":
        if step.kind == "remote":
            options = {"argv": argv, "env": SETTINGS["env"]} | step.options
            run = run_on_user_files(cwd = directory, **options)
            node_exit_code = run.exit_code
            step = call_client((serial, step.kind, run), activity = "artifact")
        elif step.kind == "local":
            step = run_on_client((serial, step.kind, None))
        else:
            step = call_client((serial, step.kind, None), activity = "artifact")

    # Only a node can export a failed edge, so it keeps its run if that has failed as the client's has.
    if node_exit_code and step.result and step.result.exit_code != node_exit_code:
        release_failed_command()
    return step

def release_failed_command():
    """Makes the node drop the thread's failed command, which debuggers would show in place of the client's."""
    sleep_ms(0)

def finish_thread(end):
    if end.failure:
        fail(end.failure)
    if end.log:
        print(end.log)  # buildifier: disable=print

def dispatch_threads(first_number, threads, thread_ids):
    """Carries out the client's batches, from first_number on.

    Args:
      first_number: the number of the next batch.
      threads: the threads that have not ended, by their serial number.
      thread_ids: the ids of the threads that the previous batch has spawned.

    Returns:
      The result of the build.
    """
    entry_function = {"run_action": run_action, "run_edge": run_edge, "run_recipe": run_recipe, "run_test": run_test}[SETTINGS["entry_function"]]
    for number in range(first_number, first_number + CHECKPOINT_INTERVAL):
        batch = call_client((0, "batch", struct(number = number, first_number = first_number, thread_ids = thread_ids)))
        thread_ids = []
        for serial, name, arguments in batch.spawns:
            labels = arguments[-2] if entry_function == run_action else SETTINGS["labels"]
            threads[serial] = spawn_thread(entry_function, name = name, labels = labels, *arguments)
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
    return continue_as(dispatch_threads, first_number + CHECKPOINT_INTERVAL, threads, thread_ids)

def main():
    return dispatch_threads(0, {}, [])

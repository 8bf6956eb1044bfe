"""The build program of `allstop ninja`: main schedules a plan, and each edge that must run is a thread.

The client puts the plan into the workspace. An edge is known by its index, and a lower index has a
longer critical path.
"""

SETTINGS = json.decode(get_param("settings"))

# The number of edges that keeps every CPU slot busy. Others wait in main, where the critical path can overtake them.
JOB_COUNT = get_param("jobs", 1)

# Main writes a new layer of the tree once this many paths have changed.
LAYER_SIZE = 16

# A cache hit takes no CPU slot, so a series of them lets up to this many more edges start.
MAX_EXTRA_JOB_COUNT = 128

# The priority of the edge with index 0, for CPU slots.
MAX_PRIORITY = 1 << 30

# Every node prefetches the uploaded programs and libraries that two edges have used, up to this many.
MAX_TOOL_COUNT = 64

# Main merges concurrent appends to a file of up to this many bytes.
MAX_MERGED_SIZE = 8 << 20

def run_edge(index, rule, command, inputs, implicit_inputs, order_only_inputs, outputs, reason, details):  # buildifier: disable=unused-variable
    """A debugger shows the parameters as the variables of the edge."""
    result = execute_command(index, command, inputs + implicit_inputs, details)
    output = filter_output(result.stdout + result.stderr, details.include_prefix)

    # A command that was killed for its disk use has no access list.
    report = {"index": index, "accesses": result.accesses and sync_artifact(result.accesses)}
    if result.exit_code != 0:
        publish_value(report, "FAILED: %s\n%s\n%s" % (" ".join(outputs), command, output))
        problem = "ran out of memory" if result.out_of_memory else "exited with code %d" % result.exit_code
        fail("the command %s\n%s\n%s" % (problem, command, output))
    if SETTINGS["explain"]:
        outcome = "cache hit" if result.cached else "ran: " + (result.reason or "it is never cached")
        print("explain: %s: %s; %s" % (outputs[0], reason, outcome))  # buildifier: disable=print
    for start in range(0, len(output), SETTINGS["line_size"]):
        print(output[start:start + SETTINGS["line_size"]])  # buildifier: disable=print
    changes = {path: change for path, change in result.changes.items() if path not in (details.response_file, details.temporary_depfile)}
    for change in changes.values():
        if type(change) == "Artifact":
            sync_artifact(change)
    return report | {"changes": changes, "cached": result.cached, "tools": result.tools, "updates": result.updates, "description": details.description}

def execute_command(index, command, declared_inputs, details):
    """Runs the command of an edge in a view of the source and build trees."""
    changes = dict(details.changes)
    apply_changes(changes, {path: None for path in details.hidden_paths})
    if details.response_file:
        apply_changes(changes, {details.response_file: get_source("responses/%d" % index)})
    force, cpus = SETTINGS["force"], 1
    while True:
        result = run_in_tree(
            ["/bin/sh", "-c", command],
            details.tree,
            SETTINGS["directory"],
            changes = changes,
            prefetch = declared_inputs,
            tools = details.tools,
            env = SETTINGS["env"],
            cache = details.is_cacheable,
            force = force,
            cpus = cpus,
            priority = MAX_PRIORITY - index,
            list_accesses = True,
            check = False,
        )
        if result.out_of_memory and cpus < get_param("max_cpus", 1):
            cpus = min(2 * cpus, get_param("max_cpus", 1))
        elif result.cached and details.expected_path and details.expected_path not in result.changes:
            force = "it does not create its output"
        else:
            return result

def filter_output(output, include_prefix):
    """Removes the lines with which MSVC reports included files."""
    if include_prefix:
        output = "".join([line for line in output.splitlines(True) if not line.startswith(include_prefix)])
    return output.rstrip("\n")

def apply_changes(changes, newer_changes):
    """Updates changes, whose order matters."""
    for path, change in newer_changes.items():
        changes.pop(path, None)
        changes[path] = change

def push_heap(heap, item):
    """Adds item to a binary min-heap."""
    index = len(heap)
    heap.append(item)
    while index > 0 and heap[(index - 1) // 2] > item:
        heap[index], index = heap[(index - 1) // 2], (index - 1) // 2
    heap[index] = item

def pop_heap(heap):
    """Removes and returns the least item of a binary min-heap."""
    least, item, index, child = heap[0], heap[-1], 0, 1
    while child < len(heap) - 1:
        child += 1 if heap[child + 1] < heap[child] else 0
        if item <= heap[child]:
            break
        heap[index], index, child = heap[child], child, 2 * child + 1
    heap[index] = item
    heap.pop()
    return least

def read_json(path):
    return json.decode(read_artifact(get_source(path)))

def load_schedule():
    """Returns the plan with the mutable state of its execution."""
    plan = read_json("plan")
    count = len(plan["reasons"])
    schedule = struct(
        # For each edge: how many edges it waits for, and which wait for it, with their kind of dependency.
        wait_counts = [0] * count,
        dependents = [[] for _ in range(count)],
        # For each finished edge, the kinds of dependency that make its dependents run.
        triggers = {},
        ready = [],
        # The last pool is for the edges that run again after a conflict.
        pools = [struct(depth = depth, running = set(), ready = []) for depth in plan["pool_depths"] + [1]],
        # For each changed path, the number of finished edges after its last change, and its artifact if that change was an append.
        change_counts = {},
        appended_files = {},
        chunks = {},
        tools = [],
        tool_use_counts = {},
        **plan
    )
    for kind, lists in schedule.dependencies.items():
        for index, producers in enumerate(lists):
            for producer in producers:
                add_dependency(schedule, index, producer, kind)
    schedule.ready.extend([index for index in range(count) if schedule.wait_counts[index] == 0])
    return schedule

def add_dependency(schedule, index, producer, kind):
    if producer in schedule.triggers:
        trigger_edge(schedule, index, producer, kind)
    else:
        schedule.wait_counts[index] += 1
        schedule.dependents[producer].append((index, kind))

def trigger_edge(schedule, index, producer, kind):
    if kind in schedule.triggers[producer] and not schedule.reasons[index]:
        schedule.reasons[index] = schedule.names[producer] + " was rebuilt"

def finish_edge(schedule, index, triggers, changes):
    """Releases the dependents of an edge, and returns the number of commands that thereby need not run."""
    finished, skipped_count = [(index, triggers)], 0
    while finished:
        index, triggers = finished.pop()
        schedule.triggers[index] = triggers
        for dyndep in schedule.dyndeps.get(str(index), []):
            load_dyndep(schedule, dyndep, changes)
        for dependent, kind in schedule.dependents[index]:
            trigger_edge(schedule, dependent, index, kind)
            schedule.wait_counts[dependent] -= 1
            if schedule.wait_counts[dependent] > 0:
                continue
            if schedule.reasons[dependent] and schedule.has_command[dependent]:
                push_heap(schedule.ready, dependent)
            else:
                skipped_count += int(schedule.has_command[dependent])
                finished.append((dependent, ["output"] if schedule.reasons[dependent] else []))
    return skipped_count

def load_dyndep(schedule, dyndep, changes):
    """Adds the dependencies in a dyndep file whose producer has finished."""
    text = read_artifact(changes.get(dyndep["path"]) or get_source("dyndep" + dyndep["path"]))
    additions = zip(dyndep["edges"], parse_dyndeps(dyndep["file"], text, dyndep["outputs"]))
    for index, addition in additions:
        schedule.producers.update({path: index for path in addition.implicit_outputs})
        if addition.restat or str(index) in schedule.restat_outputs:
            # Any write counts, since the dyndep file may have added outputs.
            schedule.restat_outputs[str(index)] = None
    for index, addition in additions:
        for producer in [schedule.producers[path] for path in addition.implicit_inputs if path in schedule.producers]:
            if producer >= 0:
                add_dependency(schedule, index, producer, "output")
            else:
                # The producer is not in this plan, so the edge is left to the client's next one.
                schedule.wait_counts[index] += 1

def take_ready_edge(schedule):
    """Returns the most urgent edge that its pool admits, or None."""
    while schedule.ready:
        index = pop_heap(schedule.ready)
        pool = schedule.pools[schedule.pool_indexes[index]]
        if pool.depth == 0 or len(pool.running) < pool.depth:
            pool.running.add(index)
            return index
        push_heap(pool.ready, index)
    return None

def leave_pool(schedule, index):
    pool = schedule.pools[schedule.pool_indexes[index]]
    pool.running.remove(index)
    if pool.ready:
        push_heap(schedule.ready, pop_heap(pool.ready))

def add_tools(schedule, paths):
    """Counts one edge's use of each of paths."""
    for path in paths:
        schedule.tool_use_counts[path] = schedule.tool_use_counts.get(path, 0) + 1
        if schedule.tool_use_counts[path] == 2 and len(schedule.tools) < MAX_TOOL_COUNT:
            schedule.tools.append(path)

def spawn_edge(schedule, index, tree, changes):
    """Starts the thread of an edge, which sees tree with changes."""
    chunk = index // SETTINGS["chunk_size"]
    if chunk not in schedule.chunks:
        schedule.chunks[chunk] = dict(enumerate(read_json("edges/%d" % chunk)))
    edge = dict(schedule.chunks[chunk][index % SETTINGS["chunk_size"]])
    variables = [edge.pop(name) for name in ["rule", "command", "inputs", "implicit_inputs", "order_only_inputs", "outputs"]]
    arguments = [index] + variables + [schedule.reasons[index], struct(tree = tree, changes = changes, tools = tuple(schedule.tools), **edge)]
    return spawn_thread(run_edge, name = schedule.names[index], *arguments)

def merge_changes(schedule, changes, updates, preceding_count):
    """Adds to changes what was appended after the first preceding_count edges. Returns a path that cannot be merged, or None."""
    for path, offset in updates.items():
        if schedule.change_counts.get(path, 0) <= preceding_count:
            continue
        current = schedule.appended_files.get(path)
        if offset == None or not current or max(current.size, changes[path].size) > MAX_MERGED_SIZE:
            return path
        changes[path] = sync_artifact(write_artifact(read_artifact(current) + read_artifact(changes[path])[offset:]))
    return None

def record_changes(schedule, changes, updates, finished_count):
    """Records for merge_changes what an edge has written."""
    for path, change in changes.items():
        schedule.change_counts[path] = finished_count
        schedule.appended_files.pop(path, None)
        if updates.get(path) != None:
            schedule.appended_files[path] = change

def repeat_edge(schedule, index, path):
    """Makes an edge ready again. Such edges run one at a time, or they would conflict with each other."""
    print("%s runs again, because another edge has changed %s meanwhile." % (schedule.names[index], path))  # buildifier: disable=print
    if schedule.pools[schedule.pool_indexes[index]].depth == 0:
        schedule.pool_indexes[index] = len(schedule.pools) - 1
    push_heap(schedule.ready, index)

def list_triggers(schedule, index, changes):
    """Returns the kinds of dependency that a successful run of an edge triggers."""
    if str(index) in schedule.restat_outputs and not any([path in changes for path in schedule.restat_outputs[str(index)] or changes]):
        return ["run"]
    return ["run", "output"]

def main():
    """Runs the plan, and publishes the changes of each edge in the order in which later edges see them."""
    schedule = load_schedule()
    tree, changes = get_source("tree"), {}
    running, failures = {}, []
    total_count = len([index for index, has_command in enumerate(schedule.has_command) if has_command])
    finished_count, cached_count, extra_job_count = 0, 0, 0
    while True:
        while len(running) < JOB_COUNT + extra_job_count and len(failures) < SETTINGS["failure_limit"]:
            index = take_ready_edge(schedule)
            if index == None:
                break
            running[spawn_edge(schedule, index, tree, changes)] = (index, finished_count, get_time_ms())
        if not running:
            break
        thread = wait_any_thread(running)
        index, preceding_count, start_ms = running.pop(thread)
        leave_pool(schedule, index)
        report = join_thread(thread, check = False).value
        if not report:
            failures.append(thread)
            continue
        conflicting_path = merge_changes(schedule, report["changes"], report["updates"], preceding_count)
        if conflicting_path:
            repeat_edge(schedule, index, conflicting_path)
            continue
        record_changes(schedule, report["changes"], report.pop("updates"), finished_count + 1)
        schedule.chunks[index // SETTINGS["chunk_size"]].pop(index % SETTINGS["chunk_size"])

        # A removal must reach a layer before a later change of the same path replaces it.
        if len(changes) >= LAYER_SIZE or any([changes.get(path, True) == None for path in report["changes"]]):
            tree, changes = write_tree(tree, changes), {}
        apply_changes(changes, report["changes"])
        if len(changes) >= 2 * LAYER_SIZE:
            tree, changes = write_tree(tree, changes), {}
        total_count -= finish_edge(schedule, index, list_triggers(schedule, index, report["changes"]), report["changes"])
        add_tools(schedule, report.pop("tools"))
        finished_count += 1
        cached_count += int(report["cached"])
        extra_job_count = min(extra_job_count + 2, MAX_EXTRA_JOB_COUNT) if report["cached"] and SETTINGS["adapts_job_count"] else 0
        report.update(preceding_count = preceding_count, duration_ms = get_time_ms() - start_ms)
        publish_value(report, "[%d/%d] %s" % (finished_count, total_count, report.pop("description")))
    if failures:
        join_thread(failures[0])
    if finished_count < total_count:
        publish_value({}, "Dyndep files have added dependencies that need another build.")
    return {"edges": finished_count, "cached": cached_count}

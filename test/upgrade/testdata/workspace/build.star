load("lib/text.star", "convert_to_upper_case")

SCENARIO = get_param("scenario", "succeed")

def run_scenario():
    if SCENARIO == "fail":
        fail("the expected failure")
    if SCENARIO == "large":
        # The pool stores a result of this size on nodes, not in the build's record.
        return [compute_sha256(str(index)) for index in range(140)]
    if SCENARIO == "wait":
        receive_message()
    return [None, True, 1 << 70, 1.5, b"bytes", ("tuple", set([1])), struct(field = "é")]

def main():
    upper = join_thread(spawn_thread(convert_to_upper_case, glob_sources("*.txt")[0], name = "convert"))
    print("synced", sync_artifact(write_artifact("synced by " + get_param("name"))).digest)
    save_checkpoint()
    print("ready \x1b[0m é")
    return {"upper": upper, "directory/name": write_artifact(get_param("name")), "values": run_scenario()}

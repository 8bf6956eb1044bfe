"""Runs 300 cases of a C test, of which one never ends. docs/tutorial.md finds the line."""

# The time that each case takes after its transfer.
SECONDS = get_param("seconds", 0)

def run_case(program, number):
    run_command(["./ledger_test", str(number), str(SECONDS)], inputs = {"ledger_test": program})

def main():
    program = run_command(
        ["cc", "-g", "-pthread", "ledger_test.c", "-o", "ledger_test"],
        inputs = {"ledger_test.c": get_source("ledger_test.c")},
        outputs = ["ledger_test"],
    ).outputs["ledger_test"]
    cases = [spawn_thread(run_case, program, number, name = "case-%d" % number) for number in range(get_param("cases", 300))]
    for case in cases:
        join_thread(case)
    return len(cases)

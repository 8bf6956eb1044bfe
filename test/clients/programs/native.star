"""Runs one case of the C test of examples/deadlock."""

def main():
    inputs = {"ledger_test.c": get_source("ledger_test.c")}
    program = run_command(["cc", "-g", "-pthread", "ledger_test.c", "-o", "ledger_test"], inputs = inputs, outputs = ["ledger_test"])
    run_command(["./ledger_test", "7", "0"], inputs = program.outputs)

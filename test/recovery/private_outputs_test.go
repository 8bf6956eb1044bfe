package recovery_test

import (
	"testing"

	"allstop/test/harness"
	"allstop/test/harness/e2e"
)

// In each case a thread sends a part of a command's result, and its node then loses the output "log", which is not reproducible.
func TestLiveThreadLosesAnOutputAfterASend(t *testing.T) {
	harness.SkipUnlessLong(t)
	t.Parallel()
	const source = `
def consume():
    result = run_producer(work, get_current_thread())
    message = receive_message()
    if type(message) == "list":
        read_artifact(message[0])
    return result
def derive_output(log):
    return run_command(["sh", "-c", "test -s log && echo PASS > verdict"], inputs = {"log": log}, outputs = ["verdict"]).outputs["verdict"]
def read_time_stamp():
    return run_command(["sh", "-c", "date +%s%N | tee unused"], outputs = ["unused"]).stdout
def is_first_run(name):
    return run_command(["mkdir", get_param("directory") + "/" + name], check = False).exit_code == 0
def read_after_checkpoint(artifact):
    save_checkpoint()
    read_artifact(artifact)
def read_between_receives(log):
    for number in range(3):
        send_message(get_current_thread(), number)
    values = [receive_message(), read_artifact(log, check = False), receive_message(), receive_message()]
    if values != [0, None, 1, 2]:
        fail(values)
def finish():
    return "done"
def work(parent):
    result = run_command(["sh", "-c", "printf same > object; date +%s%N > log; date +%s%N > stamp; date +%s%N"], outputs = ["object", "log", "stamp"])
    log = result.outputs["log"]
    send_message(parent, select_message(result, log))
    wait_for_loss()
    use_log(log)
    return "done"
`
	cases := map[string]struct{ message, use string }{
		"checkpoint after its content":                      {message: `read_artifact(log).strip()`, use: `save_checkpoint()`},
		"checkpoint after its digest":                       {message: `log.digest`, use: `save_checkpoint()`},
		"checkpoint after stdout":                           {message: `result.stdout`, use: `save_checkpoint()`},
		"checkpoint after derived content":                  {message: `read_artifact(derive_output(log))`, use: `save_checkpoint(), read_artifact(log)`},
		"checkpoint after file and stdout":                  {message: `result.outputs["object"], result.stdout`, use: `save_checkpoint()`},
		"continue_as after a derived file":                  {message: `[derive_output(log)]`, use: `continue_as(finish)`},
		"continue_as after three commands":                  {message: `derive_output(log), produce_random().digest, read_time_stamp()`, use: `continue_as(finish)`},
		"continue_as after stdout":                          {message: `result.stdout`, use: `continue_as(finish)`},
		"read after a checkpoint":                           {message: `"text"`, use: `save_checkpoint(), read_artifact(log)`},
		"read after a reproducible file":                    {message: `result.outputs["object"]`, use: `read_artifact(log)`},
		"handled loss after a later one":                    {message: `sync_artifact(produce_random())`, use: `read_artifact(log, check = False)`},
		"handled loss after a receive":                      {message: `result.stdout`, use: `read_between_receives(log)`},
		"handled loss after a long history":                 {message: `result.stdout * 1000`, use: `read_artifact(log, check = False)`},
		"checkpoint after a computed value":                 {message: `int(read_artifact(log).strip()) + 1`, use: `read_after_checkpoint(produce_random())`},
		"checkpoint after a conditional send":               {message: `None`, use: `is_first_run("send") and send_message(get_current_thread(), 1), save_checkpoint()`},
		"checkpoint after a command that fails if repeated": {message: `is_first_run("fail") or fail("second run")`, use: `save_checkpoint()`},
		"send of the handle after stdout":                   {message: `result.stdout`, use: `send_message(get_current_thread(), log)`},
		"handled loss after another one":                    {message: `result.outputs["stamp"]`, use: `read_artifact(log, check = False)`},
	}
	cluster, directory := harness.StartCluster(t, 4), t.TempDir()
	builds := map[string]string{}
	for name, c := range cases {
		functions := "def select_message(result, log): return " + c.message + "\ndef use_log(log): return " + c.use
		builds[name] = cluster.SubmitProgram(artifactLossPrelude+source+functions, "directory="+directory)
		cluster.WaitForLog(builds[name], "ready")
	}
	wipeProducer(t, cluster, directory)
	for name := range cases {
		t.Run(name, func(t *testing.T) {
			ended := cluster.WithTest(t).WaitForBuild(builds[name])
			e2e.RequireResult(t, `"done"`, ended)
		})
	}
}

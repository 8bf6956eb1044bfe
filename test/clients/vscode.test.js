"use strict";

const assert = require("node:assert/strict");
const path = require("node:path");
const { test } = require("node:test");
const { Fixture, findLine, runProgram, waitUntil } = require("./support/harness");
const { RETRY_INTERVAL_MS, Workbench } = require("./support/vscode");

test("F5 debugs a .star file without any configuration", async (testContext) => {
  const fixture = new Fixture(testContext);
  const program = fixture.copyProgram("test/clients/programs/mailbox.star");
  const workbench = await Workbench.open(fixture, program);
  const line = findLine(program, 'target = "app-"');
  await workbench.addBreakpoint(line);

  await workbench.page.keyboard.press("F5");
  await workbench.waitForFrame("main", line);
  await workbench.getRows("variables", /platform\s*=\s*"linux"/).waitFor();
  assert.deepEqual((await workbench.listThreads()).map(({ name }) => name).sort(), ["main", "worker-0", "worker-1"]);

  await workbench.page.keyboard.press("F10");
  await workbench.waitForFrame("main", line + 1);
  await workbench.getRows("variables", /target\s*=\s*"app-linux"/).waitFor();

  await workbench.expandRow("variables", /^Messages/);
  await workbench.getRows("variables", /#1, .*"compiled a\.c"/).waitFor();
  await workbench.getRows("variables", /#2, .*"compiled b\.c"/).waitFor();

  await workbench.page.keyboard.press("F5");
  await workbench.waitForConsoleText("received compiled a.c and compiled b.c");
  await workbench.waitForConsoleText(/Build b-\d+ succeeded/);
  await workbench.waitForSessionEnd();
});

test("attach offers the running builds, and a disconnect resumes the chosen one", async (testContext) => {
  const fixture = new Fixture(testContext);
  const program = fixture.copyProgram("test/clients/programs/idle.star");
  const cluster = await fixture.startCluster(3);
  const startBuild = async () => (await cluster.runCommand("run", program, "--detach")).build;
  const [endedBuild, otherBuild, chosenBuild] = [await startBuild(), await startBuild(), await startBuild()];
  await cluster.runCommand("kill", endedBuild);
  const getStates = async () => {
    const { builds } = await cluster.runCommand("ps");
    return [otherBuild, chosenBuild].map((id) => builds.find(({ build }) => build === id).state);
  };
  const workbench = await Workbench.open(fixture, program, { "allstop.config": cluster.configPath });
  const line = findLine(program, "sleep_ms(");
  await workbench.addBreakpoint(line);

  await workbench.runCommand("Allstop: Attach to a Running Build");
  const items = workbench.getQuickPickItems(/build\.star.*running/);
  await items.first().waitFor();
  assert.deepEqual((await workbench.getQuickPickItems().locator(".label-name").allTextContents()).sort(), [otherBuild, chosenBuild].sort());
  await items.filter({ hasText: chosenBuild }).click();
  await workbench.waitForFrame("main", line);
  assert.deepEqual(await getStates(), ["running", "stopped"]);

  await workbench.runCommand("Allstop: Show Merged Stacks");
  await workbench.waitForConsoleText(/2 threads/);

  await workbench.page.keyboard.press("Shift+F5");
  await workbench.waitForSessionEnd();
  await waitUntil(async () => assert.deepEqual(await getStates(), ["running", "running"]));
});

test("a partial stop pauses only the threads of live nodes, until all recover", async (testContext) => {
  const fixture = new Fixture(testContext);
  const program = fixture.copyProgram("test/clients/programs/idle.star");
  const cluster = await fixture.startCluster(4);
  const { build } = await cluster.runCommand("run", program, "--param", "workers=4", "--detach");
  const workbench = await Workbench.open(fixture, program, { "allstop.config": cluster.configPath });
  const line = findLine(program, "sleep_ms(");
  await workbench.addBreakpoint(line);
  await workbench.runCommand("Allstop: Attach to a Running Build");
  await workbench.getQuickPickItems(build).click();
  await workbench.waitForFrame("main", line);

  // Killing main's node also moves the selection to another thread.
  const { threads } = await cluster.runCommand("inspect", build);
  const deadNode = threads[0].node;
  process.kill((await cluster.listMembers()).find(({ name }) => name === deadNode).pid, "SIGKILL");
  const waitForThreads = (expected) => waitUntil(async () => {
    assert.deepEqual((await workbench.listThreads()).map(({ name, state }) => `${name}: ${state.match(/^\w+/)}`), expected);
  });
  await waitForThreads(threads.map(({ name, node }) => (node === deadNode ? `[lost] ${name}: Running` : `${name}: Paused`)));
  const survivor = threads.findLast(({ node }) => node !== deadNode);
  await workbench.expandRow("call-stack", survivor.name);
  await waitUntil(async () => {
    await workbench.getRows("call-stack", /^compile_unit/).last().click();
    await workbench.getRows("variables", JSON.stringify(survivor.name)).waitFor({ timeout: RETRY_INTERVAL_MS });
  });

  await workbench.removeBreakpoints();
  await workbench.page.keyboard.press("F5");
  await waitForThreads(threads.map(({ name }) => `${name}: Running`));
  await workbench.addBreakpoint(line);
  await waitForThreads(threads.map(({ name }) => `${name}: Paused`));
});

test("a failure is followed back through two messages, after the build's end and from its dump", async (testContext) => {
  const fixture = new Fixture(testContext);
  const program = fixture.copyProgram("examples/pipeline/build.star");
  const cluster = await fixture.startCluster(3);
  const { build } = await cluster.runCommand("run", program, "--detach");
  await assert.rejects(cluster.runCommand("wait", build), /does not fit/);
  const dumpPath = path.join(path.dirname(program), "failure.dump");
  await runProgram("allstop", ["dump", build, "--output", dumpPath, "--config", cluster.configPath]);
  const workbench = await Workbench.open(fixture, program, { "allstop.config": cluster.configPath });

  const followWrongValue = async () => {
    const failureLine = findLine(program, "fail(");
    await workbench.waitForFrame("main", failureLine);
    await workbench.getRows("variables", /^end\s*=\s*5\d{7}/).waitFor();
    await workbench.clickDebugAction("Go to the Sender");
    await workbench.waitForFrame("link_modules", findLine(program, "send_message(writer"));
    await workbench.getRows("variables", /^size\s*=\s*50331648/).waitFor();
    await workbench.clickDebugAction("Go to the Sender");
    const sendLine = findLine(program, "send_message(linker");
    await workbench.waitForFrame("measure_module", sendLine);
    await workbench.getRows("variables", /^name\s*=\s*"module_137"/).waitFor();
    await workbench.clickDebugAction("Step Back");
    await workbench.waitForFrame("measure_module", sendLine - 1);
    await workbench.getRows("variables", /^size\s*=/).waitFor({ state: "detached" });
    await workbench.clickDebugAction("Step Into");
    await workbench.waitForFrame("parse_size", findLine(program, "number, unit ="));
    await workbench.getRows("variables", /^text\s*=\s*"48K"/).waitFor();
    await workbench.clickDebugAction("Reverse");
    await workbench.waitForFrame("measure_module", sendLine - 2);
    await workbench.page.keyboard.press("Shift+F5");
    await workbench.waitForSessionEnd();
  };

  await workbench.runCommand("Allstop: Attach to a Running Build");
  await workbench.getQuickPickItems(/build\.star.*failed/).click();
  await followWrongValue();

  await runProgram("allstop", ["cluster", "down", "--directory", path.dirname(cluster.configPath)]);
  await workbench.runCommand("Allstop: Open a Dump");
  await workbench.getQuickPickItems("failure.dump").click();
  await followWrongValue();
});

test("a deadlocked C test among 300 commands is traced to its source line", async (testContext) => {
  const fixture = new Fixture(testContext);
  const program = fixture.copyProgram("examples/deadlock/build.star");
  const line = findLine(fixture.copyProgram("examples/deadlock/ledger_test.c", "ledger_test.c"), "pthread_mutex_lock(&target->lock)");
  const cluster = await fixture.startCluster(4, 100);
  const { build } = await cluster.runCommand("run", program, "--param", "seconds=3600", "--detach");
  await waitUntil(async () => {
    await cluster.runCommand("pause", build);
    const { commands } = await cluster.runCommand("inspect", build, "native");
    if (commands.filter((command) => /nanosleep|lock_wait/.test(JSON.stringify(command))).length < 300) {
      await runProgram("allstop", ["resume", build, "--config", cluster.configPath]);
      assert.fail("some commands have not reached their wait");
    }
  });
  const workbench = await Workbench.open(fixture, program, { "allstop.config": cluster.configPath });
  await workbench.runCommand("Allstop: Attach to a Running Build");
  await workbench.getQuickPickItems(build).click();
  await workbench.waitForFrame("main", findLine(program, "join_thread("));

  await workbench.enterInConsole(":native");
  await workbench.waitForConsoleText(/1 native thread of ledger_test: \d+ \(case-217\)/);
  await workbench.enterInConsole(":filter case-217");
  await workbench.expandRow("call-stack", "case-217");
  await waitUntil(async () => {
    await workbench.getRows("call-stack", new RegExp(`^transfer\\s*ledger_test\\.c\\s*${line}:1`)).click();
    await workbench.page.locator(".tab.active", { hasText: "ledger_test.c" }).waitFor({ timeout: RETRY_INTERVAL_MS });
  });
  await workbench.page.locator(".statusbar-item", { hasText: `Ln ${line},` }).waitFor();
  await workbench.getRows("variables", /^target\s*[=:]/).waitFor();
  await workbench.expandRow("variables", "Processes");
  await workbench.getRows("variables", /pid 100.*ledger_test 217/).waitFor();
});

test("a breakpoint in a C source stops its command, which then steps", async (testContext) => {
  const fixture = new Fixture(testContext);
  const program = fixture.copyProgram("test/clients/programs/native.star");
  const line = findLine(fixture.copyProgram("examples/deadlock/ledger_test.c", "ledger_test.c"), "atoi(argument)");
  const bodyLine = findLine(path.join(path.dirname(program), "ledger_test.c"), "pthread_mutex_lock(&source->lock)");
  const workbench = await Workbench.open(fixture, program);
  const openFile = async (name) => {
    await workbench.page.locator(".explorer-folders-view .monaco-list-row", { hasText: name }).dblclick();
    await workbench.page.locator(".tab.active", { hasText: name }).waitFor();
  };
  await openFile("ledger_test.c");
  await workbench.addBreakpoint(line);
  await openFile("build.star");

  await workbench.page.keyboard.press("F5");
  await workbench.waitForFrame("run_transfer", line, "ledger_test.c");
  await workbench.clickDebugAction("Step Over");
  await workbench.waitForFrame("run_transfer", line + 1, "ledger_test.c");
  await workbench.getRows("variables", /^number\s*[=:]\s*7/).waitFor();
  await workbench.clickDebugAction("Step Into");
  await workbench.waitForFrame("transfer", bodyLine, "ledger_test.c");
  await workbench.getRows("variables", /^amount\s*[=:]\s*25/).waitFor();
  await workbench.clickDebugAction("Step Out");
  await workbench.waitForFrame("run_transfer", line + 2, "ledger_test.c");

  await workbench.clickDebugAction("Continue");
  await workbench.waitForConsoleText(/Build b-\d+ succeeded/);
});

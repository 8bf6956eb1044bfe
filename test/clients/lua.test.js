// Builds Lua 5.4 on 8 nodes under Microsoft's DebugClient. LUA_SOURCE_DIRECTORY names the unpacked upstream tarball.
"use strict";

const assert = require("node:assert/strict");
const fs = require("node:fs");
const path = require("node:path");
const { test } = require("node:test");
const { DebugClient } = require("@vscode/debugadapter-testsupport");
const { Fixture, TIMEOUT_MS, findLine, runProgram } = require("./support/harness");

const CLUSTER_SIZE = 8;
const PARAMS = { name: "lua", exclude: "src/luac.c", cflags: "-O2 -DLUA_USE_LINUX", ldflags: "-lm -ldl" };

/** Returns the variables of one scope of a frame, by name. */
async function readScope(client, frame, scopeName) {
  const { scopes } = (await client.scopesRequest({ frameId: frame.id })).body;
  const { variablesReference } = scopes.find(({ name }) => name === scopeName);
  const { variables } = (await client.variablesRequest({ variablesReference })).body;
  return Object.fromEntries(variables.map(({ name, value }) => [name, value]));
}

async function getFrames(client, threadId) {
  return (await client.stackTraceRequest({ threadId })).body.stackFrames;
}

/** Sends a request, and returns the body of the first event of the given type that follows. */
async function awaitEvent(client, eventType, sendRequest) {
  const [event] = await Promise.all([client.waitForEvent(eventType), sendRequest()]);
  return event.body;
}

test("DebugClient stops and inspects a Lua build, whose result then runs", async (testContext) => {
  const sourceDirectory = process.env.LUA_SOURCE_DIRECTORY;
  assert.ok(sourceDirectory, "LUA_SOURCE_DIRECTORY is not set; `.ci/run test_clients` downloads the source");
  const fixture = new Fixture(testContext);
  const program = fixture.copyProgram("examples/c/build.star");
  fs.cpSync(path.join(sourceDirectory, "src"), path.join(path.dirname(program), "src"), { recursive: true });
  const sourcePaths = fs.readdirSync(path.join(sourceDirectory, "src")).map((name) => `src/${name}`)
    .filter((sourcePath) => sourcePath.endsWith(".c") && sourcePath !== PARAMS.exclude).sort();
  const cluster = await fixture.startCluster(CLUSTER_SIZE);

  // DebugClient runs `RUNTIME EXECUTABLE`.
  const client = new DebugClient("allstop", "dap", "allstop");
  client.defaultTimeout = TIMEOUT_MS;
  await client.start();
  fixture.addCleanup(() => client.stop());
  const setBreakpoints = async (...breakpoints) => {
    const { body } = await client.setBreakpointsRequest({ source: { path: program }, breakpoints });
    assert.deepEqual(body.breakpoints.map(({ verified }) => verified), breakpoints.map(() => true));
  };

  await awaitEvent(client, "initialized", async () => {
    await client.initializeRequest();
    await client.launchRequest({ program, params: PARAMS, config: cluster.configPath });
  });
  const sendLine = findLine(program, "send_message(progress");
  await setBreakpoints({ line: sendLine });
  let stop = await awaitEvent(client, "stopped", () => client.configurationDoneRequest());

  // Every compile thread hits exactly once, alone or together with others. main receives only after
  // it has joined them all, so the message of every thread that passed the breakpoint is pending.
  const hitPaths = [];
  const nodes = new Set();
  const receiveLine = findLine(program, "receive_message()");
  for (;;) {
    assert.deepEqual([stop.reason, stop.allThreadsStopped], ["breakpoint", true]);
    const snapshot = (await client.customRequest("allstop/snapshot")).body;
    const hitThreads = snapshot.threads.filter(({ hit }) => hit);
    assert.equal(hitThreads.length, stop.hitCount);
    for (const thread of hitThreads) {
      const [frame] = await getFrames(client, thread.id);
      assert.deepEqual([frame.name, frame.source.path, frame.line], ["compile_unit", program, sendLine]);
      const locals = await readScope(client, frame, "Locals");
      assert.equal(locals.source_path, JSON.stringify(thread.name));
      assert.match(locals.result, /exit_code = 0/);
      hitPaths.push(thread.name);
      nodes.add(thread.node);
    }
    const isLastHit = hitPaths.length >= sourcePaths.length;
    if (isLastHit) {
      await setBreakpoints({ line: receiveLine });
    }
    const { threadId } = stop;
    stop = await awaitEvent(client, "stopped", () => client.continueRequest({ threadId }));
    if (isLastHit) {
      break;
    }
  }
  assert.deepEqual(hitPaths.sort(), sourcePaths);
  assert.equal(nodes.size, CLUSTER_SIZE);

  assert.deepEqual((await client.threadsRequest()).body.threads, [{ id: stop.threadId, name: "main" }]);
  const [mainFrame] = await getFrames(client, stop.threadId);
  assert.deepEqual([mainFrame.name, mainFrame.line], ["main", receiveLine]);
  const messages = await readScope(client, mainFrame, "Messages");
  assert.deepEqual(Object.values(messages).map((value) => JSON.parse(value)).sort(), sourcePaths);

  await setBreakpoints();
  const summaries = [];
  client.on("allstop/build", ({ body }) => summaries.push(body));
  const exit = await awaitEvent(client, "exited", () => client.continueRequest({ threadId: stop.threadId }));
  assert.equal(exit.exitCode, 0);

  const executable = path.join(fixture.directory, "lua");
  await runProgram("allstop", ["artifact", "get", summaries.at(-1).result.lua.digest, "--output", executable, "--config", cluster.configPath]);
  fs.chmodSync(executable, 0o755);
  assert.equal(await runProgram(executable, ["-e", "print(_VERSION, 6 * 7)"]), "Lua 5.4\t42\n");
});

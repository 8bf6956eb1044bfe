// Drives Helix in tmux, with the languages.toml of docs/debugging.md.
"use strict";

const assert = require("node:assert/strict");
const fs = require("node:fs");
const path = require("node:path");
const { test } = require("node:test");
const { Fixture, REPOSITORY_DIRECTORY, findLine, runProgram, waitUntil } = require("./support/harness");

function readDocumentedSettings() {
  const manual = fs.readFileSync(path.join(REPOSITORY_DIRECTORY, "docs/debugging.md"), "utf8");
  return manual.match(/^### Helix$.*?^```toml\n(.*?)^```$/ms)[1];
}

/** Opens program in Helix, on a tmux server that belongs to the fixture. */
async function startHelix(fixture, program, configPath) {
  const home = path.join(fixture.directory, "home");
  fixture.writeFile("home/helix/languages.toml", readDocumentedSettings());
  const env = { ...process.env, ALLSTOP_CONFIG: configPath, XDG_CONFIG_HOME: home, XDG_CACHE_HOME: home, LC_ALL: "C.UTF-8" };
  const options = { cwd: path.dirname(program), env };
  const runTmux = (...commandArguments) => runProgram("tmux", ["-S", path.join(fixture.directory, "tmux"), "-f", "/dev/null", ...commandArguments], options);
  await runTmux("new-session", "-d", "-x", "160", "-y", "50", "hx", path.basename(program));
  fixture.addCleanup(() => runTmux("kill-server"));
  return {
    sendKeys: (...keys) => runTmux("send-keys", ...keys),
    waitForScreen: (pattern) => waitUntil(async () => assert.match(await runTmux("capture-pane", "-p"), pattern)),
  };
}

test("Helix stops at a breakpoint, lists threads and variables, steps and continues", async (testContext) => {
  const fixture = new Fixture(testContext);
  const program = fixture.copyProgram("test/clients/programs/mailbox.star");
  const line = findLine(program, 'target = "app-"');
  const cluster = await fixture.startCluster(3);
  const { sendKeys, waitForScreen } = await startHelix(fixture, program, cluster.configPath);
  await waitForScreen(/NOR\s+build\.star/);

  // Space G opens the debug menu, which stays open and lets ":" through only after Escape.
  await sendKeys(`:${line}`, "Enter", "Space", "G", "b");
  await waitForScreen(/Toggle breakpoint/);
  await sendKeys("Escape");
  await waitForScreen(new RegExp(`^(?!.*Toggle breakpoint).*◯\\s+${line} `, "s"));
  await sendKeys(":debug-start launch build.star", "Enter");
  await waitForScreen(/Thread 1 stopped because of breakpoint.*all threads stopped/);

  await sendKeys("Space", "G", "s", "t");
  await waitForScreen(/> main.*\n.*worker-0.*\n.*worker-1/);
  await sendKeys("Enter");
  await waitForScreen(new RegExp(`▶\\s+${line} `));

  await sendKeys("n");
  await waitForScreen(new RegExp(`▶\\s+${line + 1} `));
  await sendKeys("v");
  await waitForScreen(/target: string = "app-linux".*"compiled a\.c".*"compiled b\.c"/s);

  await sendKeys("c");
  await waitUntil(async () => assert.deepEqual((await cluster.runCommand("ps")).builds.map(({ state }) => state), ["succeeded"]));
});

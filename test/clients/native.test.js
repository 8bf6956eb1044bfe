// Stops in native code in VS Code. For a real project, PROJECT_LAUNCH has launch arguments as JSON, PROJECT_BREAKPOINT an absolute
// path with a line, as in /src/main.c:12, and PROJECT_VARIABLE the name of a local variable there.
"use strict";

const fs = require("node:fs");
const path = require("node:path");
const { test } = require("node:test");
const { Fixture, REPOSITORY_DIRECTORY, findLine, runProgram } = require("./support/harness");
const { Workbench } = require("./support/vscode");

const { PROJECT_LAUNCH, PROJECT_BREAKPOINT, PROJECT_VARIABLE } = process.env;

/** Opens a workspace whose only launch configuration has launchArguments. The returned functions concern the file at sourcePath. */
async function openSource(fixture, launchArguments, sourcePath) {
  const cluster = await fixture.startCluster(4, 2);
  const configuration = { type: "allstop", request: "launch", name: "native", config: cluster.configPath, ...launchArguments };
  fixture.writeFile("workspace/.vscode/launch.json", JSON.stringify({ version: "0.2.0", configurations: [configuration] }));
  // Without the built-in extensions, VS Code knows neither C nor C++.
  const workbench = await Workbench.open(fixture, fixture.writeFile("workspace/empty.star", ""), { "debug.allowBreakpointsEverywhere": true });
  const goToLine = async (line) => {
    await workbench.page.keyboard.press("Control+P");
    await workbench.page.locator(".quick-input-box input").fill(`${sourcePath}:${line}`);
    await workbench.getQuickPickItems(path.basename(sourcePath)).first().click();
    await workbench.page.locator(".statusbar-item", { hasText: `Ln ${line},` }).waitFor();
  };
  const waitForStop = async (line, variablePattern) => {
    await workbench.page.locator(".tab.active", { hasText: path.basename(sourcePath) }).waitFor();
    await workbench.page.locator(".statusbar-item", { hasText: `Ln ${line},` }).waitFor();
    await workbench.getRows("variables", variablePattern).first().waitFor();
  };
  // VS Code ignores F5 until it has read launch.json.
  const startDebugging = async () => {
    await workbench.page.keyboard.press("Control+Shift+D");
    await workbench.page.locator(".start-debug-action-item .codicon-debug-start").click();
  };
  return { workbench, goToLine, startDebugging, waitForStop };
}

test("a repeated test stops at its first failed assert", async (testContext) => {
  const fixture = new Fixture(testContext);
  const sourceDirectory = path.join(fixture.directory, "workspace");
  fs.cpSync(path.join(REPOSITORY_DIRECTORY, "examples/flaky"), sourceDirectory, { recursive: true, filter: (source) => path.basename(source) !== "build" });
  const [sourcePath, program] = ["parser.cc", "build"].map((name) => path.join(sourceDirectory, name));
  await runProgram("cmake", ["-S", sourceDirectory, "-B", program, "-G", "Ninja"]);
  await runProgram("ninja", ["-C", program]);
  const { workbench, startDebugging, waitForStop } = await openSource(fixture, { program, repeat: "until-fail:100000" }, sourcePath);

  await startDebugging();
  await waitForStop(findLine(sourcePath, "assert(depth"), /^depth\s*[=:]\s*8/);
  await workbench.page.locator(".exception-widget", { hasText: "Assertion `depth < kMaxDepth' failed" }).waitFor();
});

test("a breakpoint stops in a real project", { skip: !PROJECT_LAUNCH && "PROJECT_LAUNCH is not set" }, async (testContext) => {
  const [sourcePath, line] = PROJECT_BREAKPOINT.split(":");
  const { workbench, goToLine, startDebugging, waitForStop } = await openSource(new Fixture(testContext), JSON.parse(PROJECT_LAUNCH), sourcePath);
  await goToLine(line);
  await workbench.addBreakpoint(line);
  await startDebugging();
  await waitForStop(line, new RegExp(`^${PROJECT_VARIABLE}\\s*[=:]`));
});

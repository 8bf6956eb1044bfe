// Traces a deadlocked test of a CMake suite in VS Code. PROJECT_SOURCE_DIRECTORY names a real project, and PROJECT_CMAKE_FLAGS has its options.
"use strict";

const assert = require("node:assert/strict");
const fs = require("node:fs");
const path = require("node:path");
const { test } = require("node:test");
const { Fixture, REPOSITORY_DIRECTORY, findLine, runProgram, waitUntil } = require("./support/harness");
const { RETRY_INTERVAL_MS, Workbench } = require("./support/vscode");

const HOUR_MS = 3600000;
const NEXT_DAY_OFFSET_HOURS = 25;
/** For the steps that take as long as the project needs. */
const NO_TIMEOUT = { timeout: 0 };
const { PROJECT_SOURCE_DIRECTORY, PROJECT_CMAKE_FLAGS = "" } = process.env;

/** Returns the path of an allstop whose wall clock is NEXT_DAY_OFFSET_HOURS ahead. Go reads the clock without a library that could be replaced. */
async function buildNextDayBinary(fixture) {
  const sourcePath = path.join((await runProgram("go", ["env", "GOROOT"], { cwd: REPOSITORY_DIRECTORY })).trim(), "src/time/time.go");
  const source = fs.readFileSync(sourcePath, "utf8").replace("sec, nsec, mono := runtimeNow()", `$&; sec += ${NEXT_DAY_OFFSET_HOURS} * 3600`);
  const overlayPath = fixture.writeFile("clock/overlay.json", JSON.stringify({ Replace: { [sourcePath]: fixture.writeFile("clock/time.go", source) } }));
  const binaryPath = path.join(fixture.directory, "clock/allstop");
  await runProgram("go", ["build", "-overlay", overlayPath, "-o", binaryPath, "./cmd/allstop"], { cwd: REPOSITORY_DIRECTORY, ...NO_TIMEOUT });
  return binaryPath;
}

/**
 * Adds a test that deadlocks to the project in the fixture's workspace, and traces it while it hangs, after its timeout, and
 * after restartBinary has restarted the pool. Returns the cluster.
 */
async function traceAddedDeadlock(fixture, cmakeFlags, restartBinary) {
  const testPath = fixture.copyProgram("examples/deadlock/ledger_test.c", "ledger_test.c");
  const line = findLine(testPath, "pthread_mutex_lock(&target->lock)");
  const sourceDirectory = path.dirname(testPath);
  const buildDirectory = path.join(fixture.directory, "build");
  fs.appendFileSync(path.join(sourceDirectory, "CMakeLists.txt"), `
enable_language(C)
add_executable(ledger_test ledger_test.c)
target_compile_options(ledger_test PRIVATE -g -O0 -w -ffile-prefix-map=${fixture.directory}=.)
foreach(case 216 217 218)
  add_test(NAME case-\${case} COMMAND ledger_test \${case} 0)
endforeach()
set(LEDGER_TIMEOUT 0 CACHE STRING "")
set_tests_properties(case-217 PROPERTIES COST 1 TIMEOUT \${LEDGER_TIMEOUT})
`);
  const cluster = await fixture.startCluster(4, 2);
  const poolFlags = ["-C", buildDirectory, "--json", "--config", cluster.configPath];
  await runProgram("cmake", ["-S", sourceDirectory, "-B", buildDirectory, "-G", "Ninja", ...cmakeFlags], NO_TIMEOUT);
  await runProgram("allstop", ["ninja", ...poolFlags], NO_TIMEOUT);
  const workbench = await Workbench.open(fixture, fixture.writeFile("workspace/empty.star", ""), { "allstop.config": cluster.configPath });
  const attachToBuild = async (build) => {
    await workbench.runCommand("Allstop: Attach to a Running Build");
    await workbench.getQuickPickItems(new RegExp(`${build}(?!\\d)`)).click();
  };
  const frameRow = workbench.getRows("call-stack", new RegExp(`^transfer\\s*ledger_test\\.c\\s*${line}:1`));
  const sourceTab = workbench.page.locator(".tab.active", { hasText: "ledger_test.c" });
  const checkLineAndDetach = async () => {
    await frameRow.waitFor();
    await sourceTab.waitFor();
    await workbench.page.locator(".statusbar-item", { hasText: `Ln ${line},` }).waitFor();
    await workbench.page.locator(".editor-instance .view-line", { hasText: "pthread_mutex_lock(&target->lock)" }).waitFor();
    await workbench.page.keyboard.press("Shift+F5");
    await workbench.waitForSessionEnd();
    await workbench.runCommand("View: Close All Editors");
  };

  const { build: hangingBuild } = await cluster.runCommand("test", "-C", buildDirectory, "--detach");
  await waitUntil(async () => {
    await cluster.runCommand("pause", hangingBuild);
    if (!/run_transfer/.test(JSON.stringify(await cluster.runCommand("inspect", hangingBuild, "native", "case-217").catch(String)))) {
      await runProgram("allstop", ["resume", hangingBuild, "--config", cluster.configPath]);
      assert.fail("the test has not reached its deadlock");
    }
  });
  await attachToBuild(hangingBuild);
  await workbench.expandRow("call-stack", "case-217");
  await waitUntil(async () => {
    await frameRow.click();
    await sourceTab.waitFor({ timeout: RETRY_INTERVAL_MS });
  });
  await checkLineAndDetach();
  await cluster.runCommand("kill", hangingBuild);

  await runProgram("cmake", ["-DLEDGER_TIMEOUT=5", buildDirectory], NO_TIMEOUT);
  const { stdout } = await runProgram("allstop", ["test", ...poolFlags], NO_TIMEOUT).then(assert.fail, (error) => error);
  const { build, result } = JSON.parse(stdout);
  assert.deepEqual(result.tests.filter(({ status }) => status === "failed").map(({ name }) => name), ["case-217"]);
  // The failed test is the only thread, so VS Code opens its innermost source line at once.
  await attachToBuild(build);
  await checkLineAndDetach();

  // Only the pool has the source now.
  fs.rmSync(buildDirectory, { recursive: true });
  fs.rmSync(testPath);
  await cluster.restartMembers(restartBinary);
  await attachToBuild(build);
  await checkLineAndDetach();
  return cluster;
}

test("a deadlocked test is traced to its source line, live, after its timeout and after a restart of the pool", async (testContext) => {
  const fixture = new Fixture(testContext);
  fixture.writeFile("workspace/CMakeLists.txt", "cmake_minimum_required(VERSION 3.22)\nproject(ledger C)\nenable_testing()\n");
  await traceAddedDeadlock(fixture, [], "allstop");
});

test("a deadlocked test in the suite of a real project is traced live and the next day", { skip: !PROJECT_SOURCE_DIRECTORY && "PROJECT_SOURCE_DIRECTORY is not set" }, async (testContext) => {
  const fixture = new Fixture(testContext);
  fs.cpSync(PROJECT_SOURCE_DIRECTORY, path.join(fixture.directory, "workspace"), { recursive: true, verbatimSymlinks: true });
  const cluster = await traceAddedDeadlock(fixture, PROJECT_CMAKE_FLAGS.match(/\S+/g) ?? [], await buildNextDayBinary(fixture));

  const { build } = await cluster.runCommand("run", fixture.copyProgram("test/clients/programs/idle.star"), "--detach");
  const { builds } = await cluster.runCommand("ps");
  assert.ok(Date.parse(builds.find((listed) => listed.build === build).submit_time) > Date.now() + 24 * HOUR_MS, "the pool's clock must be a day ahead");
});

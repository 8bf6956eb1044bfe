// Processes, directories and clusters for the client tests. Every program comes from the PATH.
"use strict";

const childProcess = require("node:child_process");
const fs = require("node:fs");
const os = require("node:os");
const path = require("node:path");
const { setTimeout: sleep } = require("node:timers/promises");
const { promisify } = require("node:util");

const REPOSITORY_DIRECTORY = path.resolve(__dirname, "../../..");
/** Bounds every wait. It is reached only when a test fails. */
const TIMEOUT_MS = 120000;
const POLL_INTERVAL_MS = 100;

// A developer's own pool must not receive the builds of these tests.
delete process.env.ALLSTOP_CONFIG;

/** Returns the standard output of a program, and throws unless its exit code is 0. */
async function runProgram(program, commandArguments, options = {}) {
  const { stdout } = await promisify(childProcess.execFile)(program, commandArguments, { timeout: TIMEOUT_MS, maxBuffer: 64 << 20, ...options });
  return stdout;
}

/** Repeats check until it does not throw, and returns its result. After TIMEOUT_MS it throws the last error. */
async function waitUntil(check) {
  const deadline = Date.now() + TIMEOUT_MS;
  for (;;) {
    try {
      return await check();
    } catch (error) {
      if (Date.now() > deadline) {
        throw error;
      }
    }
    await sleep(POLL_INTERVAL_MS);
  }
}

/** A temporary directory for one test, and the cleanups that run in reverse order before its removal. */
class Fixture {
  #cleanups = [];
  #completion;

  constructor(testContext) {
    this.directory = fs.realpathSync(fs.mkdtempSync(path.join(os.tmpdir(), "allstop-client-")));
    this.addCleanup(() => fs.rmSync(this.directory, { recursive: true, maxRetries: 10 }));
    // Clusters and servers are detached, and would outlive an interrupted test.
    const handleInterrupt = () => this.#runCleanups().finally(() => process.exit(1));
    for (const signal of ["SIGINT", "SIGTERM"]) {
      process.on(signal, handleInterrupt);
      this.addCleanup(() => process.off(signal, handleInterrupt));
    }
    testContext.after(() => this.#runCleanups());
  }

  addCleanup(cleanup) {
    this.#cleanups.unshift(cleanup);
  }

  /** Runs each cleanup once, also after an earlier one has failed. */
  #runCleanups() {
    this.#completion ??= this.#cleanups.reduce((previous, cleanup) => previous.finally(cleanup), Promise.resolve());
    return this.#completion;
  }

  writeFile(relativePath, content) {
    const filePath = path.join(this.directory, relativePath);
    fs.mkdirSync(path.dirname(filePath), { recursive: true });
    fs.writeFileSync(filePath, content);
    return filePath;
  }

  /** Copies a file, named relative to the repository, to workspace/name and returns that path. */
  copyProgram(sourcePath, name = "build.star") {
    return this.writeFile(`workspace/${name}`, fs.readFileSync(path.join(REPOSITORY_DIRECTORY, sourcePath)));
  }

  async startCluster(nodeCount, slotCount = 1) {
    const directory = path.join(this.directory, "cluster");
    const configPath = path.join(directory, "client.json");
    await runProgram("allstop", ["cluster", "up", "--directory", directory, "--nodes", String(nodeCount), "--slots", String(slotCount)]);
    const stopMembers = () => runProgram("allstop", ["cluster", "down", "--directory", directory]);
    this.addCleanup(stopMembers);
    const restartMembers = async (binaryPath) => {
      await stopMembers();
      await runProgram(binaryPath, ["cluster", "up", "--directory", directory]);
    };
    const runCommand = async (...commandArguments) => JSON.parse(await runProgram("allstop", [...commandArguments, "--json", "--config", configPath]));
    const listMembers = async () => (await runCommand("cluster", "status", "--directory", directory)).members;
    return { configPath, runCommand, listMembers, restartMembers };
  }
}

/** Returns the number, from 1, of the first line of a file that contains text. */
function findLine(filePath, text) {
  const index = fs.readFileSync(filePath, "utf8").split("\n").findIndex((line) => line.includes(text));
  if (index < 0) {
    throw new Error(`no line of ${filePath} contains ${JSON.stringify(text)}`);
  }
  return index + 1;
}

module.exports = { Fixture, REPOSITORY_DIRECTORY, TIMEOUT_MS, findLine, runProgram, waitUntil };

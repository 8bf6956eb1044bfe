// Runs the allstop command line. This module does not depend on VS Code.
"use strict";

const { execFile } = require("node:child_process");

const TIMEOUT_MS = 15000;
const OUTPUT_LIMIT_BYTES = 64 << 20;

/**
 * Converts the output of `allstop ps --json` to quick pick items:
 * one for each build that has not ended, and then one for each that has failed, the newest first.
 * @param {string} output
 */
function describeBuilds(output) {
  /** @type {{builds: {build: string, name: string, owner: string, state: string}[]}} */
  const { builds } = JSON.parse(output);
  const liveBuilds = builds.filter(({ state }) => ["queued", "running", "stopped"].includes(state));
  return [...liveBuilds, ...builds.filter(({ state }) => state === "failed").reverse()]
    .map(({ build, name, owner, state }) => ({ label: build, description: `${name} · ${owner} · ${state}` }));
}

/**
 * Returns the standard output of the binary. A failure has a message that tells the user what to do.
 * @param {string} executable
 * @param {string[]} commandArguments
 * @returns {Promise<string>}
 */
function runCommand(executable, commandArguments) {
  const options = { timeout: TIMEOUT_MS, maxBuffer: OUTPUT_LIMIT_BYTES };
  return new Promise((resolve, reject) => {
    execFile(executable, commandArguments, options, (error, stdout, stderr) => {
      if (!error) {
        resolve(stdout);
      } else if (error.code === "ENOENT") {
        reject(new Error(`Cannot find ${executable}. Set allstop.executable to the path of the allstop binary.`));
      } else {
        reject(new Error(stderr.trim() || error.message));
      }
    });
  });
}

/**
 * Rejects if the binary does not run. VS Code would end the debug session without a message.
 * @param {string} executable
 */
async function checkExecutable(executable) {
  await runCommand(executable, ["version"]);
}

/**
 * Runs `allstop ps`. An empty configPath selects the configuration that ALLSTOP_CONFIG names.
 * @param {string} executable
 * @param {string} configPath
 */
async function listBuilds(executable, configPath) {
  return describeBuilds(await runCommand(executable, ["ps", "--json", ...(configPath ? ["--config", configPath] : [])]));
}

module.exports = { checkExecutable, describeBuilds, listBuilds };

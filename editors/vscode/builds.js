// Lists the builds to which a debugger can attach. It does not depend on VS Code.
"use strict";

const { execFile } = require("node:child_process");

const LIST_TIMEOUT_MS = 15000;
const OUTPUT_LIMIT_BYTES = 64 << 20;

/** Converts the output of `allstop ps --json` to quick pick items, one for each build that has not ended. */
function describeBuilds(output) {
  return JSON.parse(output)
    .builds.filter(({ state }) => state === "running" || state === "stopped")
    .map(({ build, name, owner, state }) => ({ label: build, description: `${name} · ${owner} · ${state}` }));
}

/** Runs `allstop ps`. An empty configPath selects the configuration that ALLSTOP_CONFIG names. */
function listBuilds(executable, configPath) {
  const commandArguments = ["ps", "--json", ...(configPath ? ["--config", configPath] : [])];
  const options = { timeout: LIST_TIMEOUT_MS, maxBuffer: OUTPUT_LIMIT_BYTES };
  return new Promise((resolve, reject) => {
    execFile(executable, commandArguments, options, (error, stdout, stderr) =>
      error ? reject(new Error(stderr.trim() || error.message)) : resolve(stdout),
    );
  }).then(describeBuilds);
}

module.exports = { describeBuilds, listBuilds };

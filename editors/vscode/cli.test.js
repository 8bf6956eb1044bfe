"use strict";

const assert = require("node:assert/strict");
const { test } = require("node:test");
const { checkExecutable, describeBuilds } = require("./cli");

test("describeBuilds lists live builds, and then failed ones", () => {
  const builds = ["running", "succeeded", "stopped", "failed", "failed", "queued", "cancelled"].map((state, index) => ({
    build: `b-${index + 1}`,
    name: "build.star",
    owner: "ada",
    state,
  }));
  assert.deepEqual(describeBuilds(JSON.stringify({ builds })), [
    { label: "b-1", description: "build.star · ada · running" },
    { label: "b-3", description: "build.star · ada · stopped" },
    { label: "b-6", description: "build.star · ada · queued" },
    { label: "b-5", description: "build.star · ada · failed" },
    { label: "b-4", description: "build.star · ada · failed" },
  ]);
});

test("checkExecutable names the setting if the binary is missing", async () => {
  await assert.rejects(checkExecutable("./missing-allstop"), /missing-allstop.*allstop\.executable/);
});

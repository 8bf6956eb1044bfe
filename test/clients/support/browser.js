// Headless Chromium, with name resolution disabled.
"use strict";

const { chromium } = require("playwright-core");
const { TIMEOUT_MS, runProgram } = require("./harness");

const BROWSER_ARGUMENTS = ["--disable-gpu", "--disable-quic", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"];

/** Returns an empty page of a browser that ends with fixture. */
async function createPage(fixture, viewport) {
  const executablePath = (await runProgram("sh", ["-c", "command -v chromium"])).trim();
  const browser = await chromium.launch({ executablePath, args: BROWSER_ARGUMENTS, handleSIGINT: false });
  fixture.addCleanup(() => browser.close());
  const page = await browser.newPage({ viewport });
  page.setDefaultTimeout(TIMEOUT_MS);
  return page;
}

module.exports = { createPage };

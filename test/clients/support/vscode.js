// Drives VS Code (code-server, in Chromium) with the packaged extension, through the keyboard, the mouse and the DOM.
"use strict";

const assert = require("node:assert/strict");
const { spawn } = require("node:child_process");
const { once } = require("node:events");
const path = require("node:path");
const { createPage } = require("./browser");
const { REPOSITORY_DIRECTORY, runProgram, waitUntil } = require("./harness");

const EXTENSION_PATH = path.join(REPOSITORY_DIRECTORY, "editors/vscode/allstop.vsix");
/** Tall enough for all rows that the tests expect: VS Code renders only the visible rows of a list. */
const VIEWPORT = { width: 1200, height: 1500 };
/** How long a mouse action that is safe to repeat may take to show its effect. */
const RETRY_INTERVAL_MS = 2000;
const SETTINGS = {
  "chat.disableAIFeatures": true,
  "debug.internalConsoleOptions": "openOnSessionStart",
  "editor.minimap.enabled": false,
  "extensions.autoCheckUpdates": false,
  "extensions.ignoreRecommendations": true,
  "remote.autoForwardPorts": false,
  "telemetry.telemetryLevel": "off",
  "workbench.secondarySideBar.defaultVisibility": "hidden",
  "workbench.startupEditor": "none",
};

/** Starts code-server on a free loopback port and returns its URL. */
async function startServer(fixture, settings) {
  const home = path.join(fixture.directory, "vscode");
  fixture.writeFile("vscode/data/User/settings.json", JSON.stringify(SETTINGS));
  fixture.writeFile("vscode/data/Machine/settings.json", JSON.stringify(settings));
  // Without VSCODE_CLI, the PATH of a login shell replaces that of the test.
  const env = { ...process.env, HOME: home, XDG_CONFIG_HOME: home, XDG_DATA_HOME: home, EXTENSIONS_GALLERY: "{}", VSCODE_CLI: "1" };
  // The directory of built-in extensions is empty, because several send telemetry despite --disable-telemetry.
  const builtinDirectory = path.dirname(fixture.writeFile("vscode/builtin/.empty", ""));
  const directoryArguments = [
    "--user-data-dir", path.join(home, "data"), "--extensions-dir", path.join(home, "extensions"), "--builtin-extensions-dir", builtinDirectory,
  ];
  await runProgram("code-server", [...directoryArguments, "--install-extension", EXTENSION_PATH], { env });
  const server = spawn("code-server", [
    ...directoryArguments, "--bind-addr", "127.0.0.1:0", "--auth", "none",
    "--disable-telemetry", "--disable-update-check", "--disable-workspace-trust",
  ], { env, detached: true, stdio: ["ignore", "pipe", "pipe"] });
  const exit = once(server, "exit");
  fixture.addCleanup(async () => {
    process.kill(-server.pid, "SIGTERM");
    await exit;
  });
  let log = "";
  for (const stream of [server.stdout, server.stderr]) {
    stream.on("data", (chunk) => (log += chunk));
  }
  return waitUntil(() => log.match(/listening on (http:\S+)\s/)?.[1] ?? assert.fail(`code-server does not listen:\n${log}`));
}

class Workbench {
  /** Opens program, a Starlark file, in an editor, with its directory as the workspace. */
  static async open(fixture, program, settings = {}) {
    const url = new URL(await startServer(fixture, settings));
    url.searchParams.set("folder", path.dirname(program));
    url.searchParams.set("payload", JSON.stringify([["openFile", `vscode-remote://${url.host}${program}`]]));
    const page = await createPage(fixture, VIEWPORT);
    await page.goto(url.href);
    // The status bar names the language once the extension's contributions are registered.
    await page.locator(".statusbar-item", { hasText: "Starlark" }).waitFor();
    return new Workbench(page);
  }

  constructor(page) {
    this.page = page;
  }

  /** Returns the rendered rows of a view: "call-stack", "variables" or "breakpoints". */
  getRows(view, text) {
    return this.page.locator(`.debug-${view} .monaco-list-row`, { hasText: text });
  }

  getQuickPickItems(text) {
    return this.page.locator(".quick-input-list .monaco-list-row", { hasText: text });
  }

  async runCommand(title) {
    await this.page.keyboard.press("F1");
    await this.page.locator(".quick-input-box input").fill(`>${title}`);
    await this.getQuickPickItems(title).first().click();
  }

  /** Clicks in the gutter, once it offers a breakpoint: VS Code ignores F9 and clicks while it starts. */
  async addBreakpoint(line) {
    const lineNumber = this.page.locator(".editor-instance .line-numbers", { hasText: new RegExp(`^${line}$`) });
    const hint = this.page.locator(".editor-instance .codicon-debug-hint");
    await waitUntil(async () => {
      await this.page.mouse.move(0, 0);
      await lineNumber.hover();
      await hint.waitFor({ timeout: RETRY_INTERVAL_MS });
    });
    await hint.click({ force: true });
    await this.page.locator(".editor-instance .cgmr[class*=codicon-debug-breakpoint]").waitFor();
  }

  /** Clicks the button of the debug toolbar whose label starts with title. */
  async clickDebugAction(title) {
    await this.page.locator(`.debug-toolbar .action-label[aria-label^="${title}"]:not(.disabled)`).click();
  }

  async removeBreakpoints() {
    await this.runCommand("Remove All Breakpoints");
    await this.getRows("breakpoints", "build.star").waitFor({ state: "detached" });
  }

  /** Waits until the Call Stack view lists a frame of functionName at line, and the editor has moved to it. */
  async waitForFrame(functionName, line, fileName = "build.star") {
    await this.getRows("call-stack", new RegExp(`^${functionName}\\s*${fileName}\\s*${line}:1`)).waitFor();
    await this.page.locator(".statusbar-item", { hasText: `Ln ${line},` }).waitFor();
    await this.page.locator(".editor-instance .debug-top-stack-frame-line").first().waitFor();
  }

  /** Expands a row. It repeats the click if a refresh of the view has replaced the row. */
  async expandRow(view, text) {
    const row = this.getRows(view, text).first();
    await waitUntil(async () => {
      if ((await row.getAttribute("aria-expanded")) === "false") {
        await row.locator(".monaco-tl-twistie").click();
      }
      assert.equal(await row.getAttribute("aria-expanded"), "true");
    });
  }

  /** Returns the name and state label of each rendered thread. */
  listThreads() {
    return this.page.locator(".debug-call-stack .thread").evaluateAll((threads) =>
      threads.map((thread) => ({ name: thread.querySelector(".name").textContent, state: thread.querySelector(".state").textContent })));
  }

  async enterInConsole(text) {
    await this.page.locator(".repl .repl-input-wrapper").click();
    await this.page.keyboard.insertText(`${text} `);
    await this.page.keyboard.press("Escape");
    await this.page.keyboard.press("Enter");
  }

  async waitForConsoleText(text) {
    await this.page.locator(".repl .monaco-list-row", { hasText: text }).first().waitFor();
  }

  async waitForSessionEnd() {
    await this.page.locator(".sidebar .monaco-button", { hasText: "Run and Debug" }).waitFor();
  }
}

module.exports = { RETRY_INTERVAL_MS, Workbench };

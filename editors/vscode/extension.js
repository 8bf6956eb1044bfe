// Connects VS Code to `allstop dap`, and supplies the debug configurations that a user would otherwise write.
"use strict";

const path = require("node:path");
const vscode = require("vscode");
const { checkExecutable, listBuilds } = require("./cli");

const DEBUG_TYPE = "allstop";
const LAUNCH_CONFIGURATION = { type: DEBUG_TYPE, request: "launch", name: "Debug build", program: "${file}" };
const ATTACH_CONFIGURATION = { type: DEBUG_TYPE, request: "attach", name: "Attach to a running build" };

/**
 * @param {"executable" | "config"} name
 * @returns {string}
 */
function getSetting(name) {
  return vscode.workspace.getConfiguration("allstop").get(name, "");
}

/**
 * Returns the id of the build that the user chooses, or undefined to cancel the attach.
 * @param {string} configPath
 */
async function pickBuild(configPath) {
  const items = await listBuilds(getSetting("executable"), configPath);
  if (items.length === 0) {
    throw new Error("No build is running or has failed.");
  }
  const item = await vscode.window.showQuickPick(items, { placeHolder: "Build to attach to", matchOnDescription: true });
  return item?.label;
}

/** @type {vscode.DebugConfigurationProvider} */
const configurationProvider = {
  provideDebugConfigurations: () => [LAUNCH_CONFIGURATION, ATTACH_CONFIGURATION],

  // F5 without a launch.json passes a configuration that has no request.
  resolveDebugConfiguration(_folder, configuration) {
    if (configuration.request) {
      return configuration;
    }
    if (!/\.(star|ninja)$/.test(vscode.window.activeTextEditor?.document.fileName ?? "")) {
      throw new Error("Open the .star file that defines main, or a build.ninja, then start debugging.");
    }
    return { ...configuration, ...LAUNCH_CONFIGURATION };
  },

  async resolveDebugConfigurationWithSubstitutedVariables(folder, configuration) {
    await checkExecutable(getSetting("executable"));
    const directory = folder?.uri.fsPath;
    const configPath = configuration.config || getSetting("config");
    /** @type {vscode.DebugConfiguration} */
    const resolved = { cwd: directory, ...configuration, config: configPath && path.resolve(directory ?? "", configPath) };
    if (resolved.request !== "attach") {
      return resolved;
    }
    resolved.workspace ??= directory;
    if (resolved.core) {
      return resolved;
    }
    resolved.build ||= await pickBuild(resolved.config);
    return resolved.build ? resolved : undefined;
  },
};

/**
 * Runs a console command of the adapter and prints its result in the debug console.
 * @param {string} line
 */
async function runConsoleCommand(line) {
  const session = vscode.debug.activeDebugSession;
  if (session?.type !== DEBUG_TYPE) {
    throw new Error("No Allstop debug session is active.");
  }
  // Without a selected frame, the command applies to the thread of the stop.
  const selection = vscode.debug.activeStackItem;
  const frameId = selection instanceof vscode.DebugStackFrame ? selection.frameId : undefined;
  const response = await session.customRequest("evaluate", { expression: `:${line}`, context: "repl", frameId });
  vscode.debug.activeDebugConsole.appendLine(response.result);
}

/** @param {string} name */
async function showReport(name) {
  await runConsoleCommand(name);
  await vscode.commands.executeCommand("workbench.debug.action.focusRepl");
}

async function filterThreads() {
  const filter = await vscode.window.showInputBox({
    prompt: "Threads to list; empty for all",
    placeHolder: "hit   name=src/*   node=node-3   label=os=linux   activity=command",
  });
  if (filter !== undefined) {
    await runConsoleCommand(`filter ${filter}`);
  }
}

async function openDump() {
  const [file] = (await vscode.window.showOpenDialog({ title: "Dump to open" })) ?? [];
  if (file) {
    await vscode.debug.startDebugging(vscode.workspace.workspaceFolders?.[0], { ...ATTACH_CONFIGURATION, name: path.basename(file.fsPath), core: file.fsPath });
  }
}

/** @param {vscode.ExtensionContext} context */
function activate(context) {
  const { debug, commands } = vscode;
  const { provideDebugConfigurations } = configurationProvider;
  context.subscriptions.push(
    debug.registerDebugAdapterDescriptorFactory(DEBUG_TYPE, {
      createDebugAdapterDescriptor: () => new vscode.DebugAdapterExecutable(getSetting("executable"), ["dap"]),
    }),
    debug.registerDebugConfigurationProvider(DEBUG_TYPE, configurationProvider),
    debug.registerDebugConfigurationProvider(DEBUG_TYPE, { provideDebugConfigurations }, vscode.DebugConfigurationProviderTriggerKind.Dynamic),
    commands.registerCommand("allstop.attach", () => debug.startDebugging(vscode.workspace.workspaceFolders?.[0], ATTACH_CONFIGURATION)),
    commands.registerCommand("allstop.showStacks", () => showReport("stacks")),
    commands.registerCommand("allstop.showWaits", () => showReport("waits")),
    commands.registerCommand("allstop.showMessages", () => showReport("messages")),
    commands.registerCommand("allstop.filterThreads", filterThreads),
    commands.registerCommand("allstop.openDump", openDump),
    commands.registerCommand("allstop.showReceived", () => showReport("received")),
    commands.registerCommand("allstop.goToSender", () => runConsoleCommand("sender")),
    commands.registerCommand("allstop.returnToPresent", () => runConsoleCommand("present")),
  );
}

module.exports = { activate };

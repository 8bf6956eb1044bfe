"use strict";

const assert = require("node:assert/strict");
const path = require("node:path");
const { test } = require("node:test");
const { pathToFileURL } = require("node:url");
const { createPage } = require("./support/browser");
const { Fixture, findLine, runProgram, waitUntil } = require("./support/harness");

const DESKTOP_VIEWPORT = { width: 1400, height: 900 };
const PHONE_VIEWPORT = { width: 390, height: 844 };

/** Writes the report that inspectArguments select, and opens it. A script error fails the test. */
async function openReport(fixture, ...inspectArguments) {
  const reportPath = path.join(fixture.directory, "report.html");
  await runProgram("allstop", ["inspect", ...inspectArguments, "--html", reportPath]);
  const page = await createPage(fixture, DESKTOP_VIEWPORT);
  const errors = [];
  page.on("pageerror", (error) => errors.push(error));
  fixture.addCleanup(() => assert.deepEqual(errors, []));
  await page.goto(pathToFileURL(reportPath).href);
  return page;
}

/** Pauses build at a moment at which the text of each report in expectedPatterns matches its pattern. */
function pauseWhenMatching(cluster, build, expectedPatterns) {
  return waitUntil(async () => {
    await cluster.runCommand("pause", build);
    try {
      for (const [report, pattern] of Object.entries(expectedPatterns)) {
        assert.match(await runProgram("allstop", ["inspect", build, report, "--config", cluster.configPath]), pattern);
      }
    } catch (error) {
      await cluster.runCommand("resume", build);
      throw error;
    }
  });
}

/** Returns the id of the build of a command that must fail. */
function runFailingBuild(cluster, ...commandArguments) {
  return cluster.runCommand(...commandArguments).then(() => assert.fail("the build succeeded"), (error) => JSON.parse(error.stdout).build);
}

function readFrames(threads) {
  return threads.locator("details.frame").evaluateAll((frames) => frames.map((frame) => ({
    line: Number(frame.querySelector("i.current").textContent),
    source: frame.querySelector("span.current").textContent.trim(),
    label: frame.querySelector("h4")?.textContent,
    locals: Object.fromEntries([...frame.querySelectorAll("dt")].map((name) => [name.textContent, name.nextSibling.textContent])),
  })));
}

/** Expands everything, and checks that the page does not scroll sideways and that no line number or thread count is clipped. */
async function checkLayout(page) {
  await waitUntil(async () => assert.equal(await page.locator("details:not([open]), #mailbox-list details:not(:has(> div))")
    .evaluateAll((elements) => elements.map((element) => element.setAttribute("open", "")).length), 0));
  for (const viewport of [PHONE_VIEWPORT, DESKTOP_VIEWPORT]) {
    await page.setViewportSize(viewport);
    const overflowing = await page.locator("html, section, .source, .source i, .tile em, .position").evaluateAll((elements) =>
      elements.filter((element) => element.scrollWidth > element.clientWidth).map((element) => element.outerHTML.slice(0, 80)));
    assert.deepEqual(overflowing, [], `at a width of ${viewport.width} px`);
  }
}

test("the report of a live stop", async (testContext) => {
  const fixture = new Fixture(testContext);
  const program = fixture.copyProgram("test/clients/programs/report.star");
  const cluster = await fixture.startCluster(4);
  const { build } = await cluster.runCommand("run", program, "--detach");
  await pauseWhenMatching(cluster, build, { waits: /Join cycle of 3 .*14 of 15 threads/s, messages: /^503 pending/, processes: / sleep 1000\n/ });
  const page = await openReport(fixture, build, "--config", cluster.configPath);
  const search = page.locator("#search");
  const listIDs = async () => (await page.locator("tbody td:first-child").allTextContents()).map(Number);

  await testContext.test("shows the line and the locals of each thread of a cycle", async () => {
    const frames = await readFrames(page.locator("#deadlock"));
    assert.deepEqual(frames.map(({ line, source }) => [line, source]), Array(3).fill([findLine(program, "join_thread(peer)"), "return join_thread(peer)"]));
    assert.equal(new Set(frames.map(({ locals }) => locals.peer)).size, 3);
    assert.ok(await page.locator("#deadlock span.current").last().isVisible());
  });

  await testContext.test("counts the messages of each sender, and expands them", async () => {
    const senders = page.locator(".sender");
    await senders.first().locator("summary").click();
    assert.match((await senders.locator("summary").allTextContents()).join(), /^500 messagesfrom \d+ \(frequent\),3 messagesfrom \d+ \(rare\)$/);
    for (let click = 0; click < 3; click++) {
      await senders.first().getByText("Show more").click();
    }
    assert.equal(await page.locator(".message").count(), 500);
    assert.match(await page.locator(".message").last().textContent(), /^#500\{"index": 499, "path": "x{300}", "tail": "<\/script><img .*"\}$/);
  });

  await testContext.test("counts the threads of each node", async () => {
    const { threads } = await cluster.runCommand("inspect", build);
    const names = await page.locator(".tile b").allTextContents();
    assert.ok(threads.every(({ node }) => names.includes(node)));
    assert.deepEqual(await page.locator(".tile em").allTextContents(), names.map((name) => String(threads.filter(({ node }) => node === name).length)));
  });

  await testContext.test("gives the results and errors of the command line for a filter", async () => {
    const filters = [
      "", "cache", "CACHE", "unit", "Unit", "rare,frequent", "c*1", "hit", ",", "a+b", "(1).c", "a.b", "日本", "<img", "\u202e", "\\u202e", "\\n",
      "name=cache", "name=cache-*", "name=*-0,main", "name=line*break", "name=key=value", "name=", "name=**", "name=ma*ain", "name=*a*a*", "name=[a-z]*",
      "node=node-2", "node=node-0,node-1\u00a0activity=join", "label=os=windows", "label=os=*s", "label=missing=*", "label=constructor=*", "label==",
      "activity=command,receive", "activity=j*", "state=stopped", "state=lost", "function=serve_*", "function=main", "file=*.star", "file=build", "id=1", "id=1*,2",
      "label=os", "colour=red", "constructor=x", "=x", "activity=waiting", "activity=join,", "state=running",
    ];
    for (const filter of filters) {
      const expected = await runProgram("allstop", ["inspect", build, "threads", filter, "--config", cluster.configPath]).then(
        (output) => ({ ids: [...output.matchAll(/^ *(\d+) {2}/gm)].map((match) => Number(match[1])), errors: [] }),
        (error) => ({ ids: [], errors: [/filter term.*/.exec(error.stderr)[0]] }));
      await search.fill(filter);
      assert.deepEqual({ filter, ids: await listIDs(), errors: await page.getByRole("alert").allTextContents() }, { filter, ...expected });
    }
  });

  await testContext.test("keeps the filter, the selection and the rows consistent through the history", async () => {
    const readState = async () => [await search.inputValue(), await page.locator("#selection").textContent(), await listIDs()];
    const waitForState = (expected) => waitUntil(async () => assert.deepEqual(await readState(), expected));
    await search.clear();
    await search.pressSequentially("name=cache-*");
    const filtered = await readState();
    assert.equal(filtered[2].length, 3);
    await page.locator(".legend button", { hasText: "command" }).click();
    const selected = ["", "command ×", await listIDs()];
    assert.equal(selected[2].length, 1);
    await page.goBack();
    await waitForState(filtered);
    await page.goForward();
    await waitForState(selected);
    await page.goBack();
    await page.goto("about:blank");
    await page.goBack();
    await waitForState(filtered);
    await page.reload();
    await waitForState(filtered);
  });

  await testContext.test("links a thread in a command to its processes", async () => {
    await search.fill("activity=command");
    await page.getByRole("link", { name: "run_tests" }).click();
    assert.match(await page.locator(".processes:visible").textContent(), /sh -c sleep 1000 \| cat\n.* {4}sleep 1000\n/s);
  });

  await testContext.test("fits a phone, and shows markup as text", async () => {
    await search.clear();
    await checkLayout(page);
    assert.equal(await page.locator("img").count(), 0);
    const text = await page.locator("body").innerText();
    assert.ok(text.includes("\\u202eoverride") && !text.includes("\u202e"));
  });
});

test("the report of a partial stop names the node, and filters its threads by state", async (testContext) => {
  const fixture = new Fixture(testContext);
  const cluster = await fixture.startCluster(4);
  const { build } = await cluster.runCommand("run", fixture.copyProgram("test/clients/programs/report.star"), "--detach");
  await pauseWhenMatching(cluster, build, { waits: /14 of 15 threads/ });
  await cluster.runCommand("resume", build);
  const { pid } = (await cluster.listMembers()).find(({ name }) => name === "node-2");
  // node-2 is the only node with os=windows, so its threads with that label cannot recover.
  process.kill(pid, "SIGKILL");
  await cluster.runCommand("pause", build);
  const page = await openReport(fixture, build, "--config", cluster.configPath);
  assert.match(await page.locator("#nodes .legend").textContent(), /node-2 is (unconfirmed|unreachable|lost), with \d+ threads/);
  for (const [filter, expectedCount] of [["Unit state=unconfirmed,unreachable,lost", 1], ["Unit state=stopped", 0], ["Unit activity=*", 0]]) {
    await page.locator("#search").fill(filter);
    assert.equal(await page.locator("tbody tr").count(), expectedCount, filter);
  }
});

test("the report of hung commands filters waiting ones, keeps its rows, and shows output and native threads", async (testContext) => {
  const fixture = new Fixture(testContext);
  const program = fixture.writeFile(`workspace/${"long".repeat(30)}.star`, [
    "def hang():", `    run_command(["sh", "-c", "seq -f 'line %g <b>' 1000; sleep 1000 | cat"])`,
    "def main():", "    [join_thread(thread) for thread in [spawn_thread(hang) for _ in range(30)]]",
  ].join("\n"));
  const cluster = await fixture.startCluster(3, 1);
  const { build } = await cluster.runCommand("run", program, "--detach");
  await pauseWhenMatching(cluster, build, { processes: /( sleep 1000\n.*){3}/s, stacks: /27 threads/ });
  const page = await openReport(fixture, build, "--config", cluster.configPath);
  await page.locator("#search").fill("activity=command");
  assert.equal(await page.locator("#match-count").textContent(), "30 of 31");
  await page.locator("#more").click();
  await page.getByRole("link", { name: "hang" }).first().click();
  await page.goBack();
  await waitUntil(async () => assert.equal(await page.locator("tbody tr").count(), 30));
  assert.match(await page.locator("pre.output").first().textContent(), /^line 961 <b>\n.*\nline 1000 <b>$/s);
  assert.match((await page.locator(".native-thread").allTextContents()).join("\n"), /^thread \d+ of process \d+: sleep 1000$/m);
  await checkLayout(page);
});

test("the reports of an ended build and of its dump label the locals of every frame", async (testContext) => {
  const fixture = new Fixture(testContext);
  const program = fixture.writeFile(`workspace/${"long".repeat(30)}.star`, "\r\n".repeat(100000) + [
    "def find_format(platform):", '    return {"linux": "tar"}[platform]',
    "def package_target(target):", '    return find_format(target.removeprefix("app-"))',
    "def main():", '    join_thread(spawn_thread(package_target, "app-windows"))',
  ].join("\r\n"));
  const cluster = await fixture.startCluster(3);
  const build = await runFailingBuild(cluster, "run", program);
  const dumpPath = path.join(fixture.directory, "failure.dump");
  await runProgram("allstop", ["dump", build, "--output", dumpPath, "--config", cluster.configPath]);
  for (const inspectArguments of [[build, "--config", cluster.configPath], ["--core", dumpPath]]) {
    const page = await openReport(fixture, ...inspectArguments);
    assert.deepEqual(await readFrames(page.locator("#hits .thread[open]")), [
      { line: 100002, source: 'return {"linux": "tar"}[platform]', label: "Locals of find_format", locals: { platform: '"windows"' } },
      { line: 100004, source: 'return find_format(target.removeprefix("app-"))', label: "Locals of package_target", locals: { target: '"app-windows"' } },
    ]);
    await checkLayout(page);
  }
});

test("the report of a failed Ninja build shows the manifest, and filters by target", async (testContext) => {
  const fixture = new Fixture(testContext);
  const manifest = fixture.writeFile("workspace/build.ninja", "rule cc\n  command = echo no compiler >&2; false\nbuild a.o: cc\nbuild all: phony a.o\n");
  const cluster = await fixture.startCluster(3);
  const page = await openReport(fixture, await runFailingBuild(cluster, "ninja", "-C", path.dirname(manifest)), "--config", cluster.configPath);
  assert.match(await page.title(), /build\.ninja/);
  const frames = await readFrames(page.locator("#hits .thread").first());
  assert.deepEqual(frames.map(({ source }) => source), ["build a.o: cc", "build all: phony a.o"]);
  assert.equal(frames[0].locals.rule, '"cc"');
  await page.locator("#search").fill("function=a.o");
  assert.equal(await page.locator("tbody tr").count(), 1);
});

test("the report of a deadlocked C test shows its source line", async (testContext) => {
  const fixture = new Fixture(testContext);
  fixture.copyProgram("examples/deadlock/ledger_test.c", "ledger_test.c");
  const cluster = await fixture.startCluster(3, 2);
  const { build } = await cluster.runCommand("run", fixture.copyProgram("examples/deadlock/build.star"), "--detach");
  await pauseWhenMatching(cluster, build, { waits: /1 of 2 threads/, native: /pthread_mutex_lock.*ledger_test\.c/s });
  const page = await openReport(fixture, build, "--config", cluster.configPath);
  const frames = await readFrames(page.locator(".thread", { has: page.locator(".processes") }));
  assert.match(frames[0].source, /pthread_mutex_lock/);
  assert.equal(frames.at(-1).label, "Locals of run_case");
  await checkLayout(page);
});

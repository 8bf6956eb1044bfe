// The thread table. Its state is the URL fragment alone, so Back, Forward, a reload and a shared link restore it:
// "filter" is the text of the input, "select" the index of a clicked chart element, "rows" the number of rows after "Show more", and "thread" the id of an expanded thread.
/* global createElement, parseFilter, renderMailboxes */
const PAGE_SIZE = 25;
const ROW_FRAME_LIMIT = 30;
const search = document.getElementById("search");
const filterError = document.getElementById("filter-error");
const selectionButton = document.getElementById("selection");
const moreButton = document.getElementById("more");
const chartElements = [...document.querySelectorAll("[data-select]")];
const threads = decodeThreads();
/** Set while keystrokes update one history entry. */
let isEditing = false;

function decodeThreads() {
  return report.rows.map(([id, escapedName, node, group, pendingCount, hit, stack, attributes]) =>
    ({ id, escapedName, node, group, status: report.statuses[group], pendingCount, hit, stack, attributes })).sort((a, b) => b.hit - a.hit || a.id - b.id);
}

function readState() {
  return Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
}

function formatFragment(state) {
  return "#" + new URLSearchParams(Object.entries(state).filter(([, value]) => value !== undefined));
}

function listMatches(filter, selection) {
  const groups = selection.groups && new Set(selection.groups);
  const ids = selection.threads && new Set(selection.threads);
  return threads.filter(parseFilter(filter)).filter((thread) => (!groups || groups.has(thread.group)) && (!ids || ids.has(thread.id)) &&
    (!selection.node || selection.node === thread.node) && (!selection.status || selection.status === thread.status));
}

function createRow(thread) {
  const hasDetails = document.getElementById(`thread-${thread.id}`);
  const name = hasDetails ? createElement("a", { href: formatFragment({ ...readState(), thread: thread.id }) }, thread.escapedName) : thread.escapedName;
  const status = [createElement("i", { className: thread.status }), thread.hit ? thread.status + ", hit" : thread.status];
  const stack = thread.stack.slice(0, ROW_FRAME_LIMIT + 1).map((frame, index) => index < ROW_FRAME_LIMIT ? report.frames[frame] : "…").join(" ← ");
  const cells = [[thread.id], [name], [thread.node], status, thread.pendingCount ? [thread.pendingCount] : [], [stack]];
  return createElement("tr", {}, ...cells.map((children) => createElement("td", {}, ...children)));
}

function getRowLimit() {
  return Math.max(Number(readState().rows) || 0, PAGE_SIZE);
}

function renderTable() {
  const rowLimit = getRowLimit();
  const { filter = "", select } = readState();
  const selected = chartElements[Number(select)];
  let matches = [];
  filterError.hidden = true;
  try {
    matches = listMatches(filter, JSON.parse(selected?.dataset.select ?? "{}"));
  } catch (error) {
    Object.assign(filterError, { hidden: false, textContent: error.message });
  }
  selectionButton.hidden = !selected;
  selectionButton.textContent = selected ? `${selected.getAttribute("title") ?? selected.getAttribute("aria-label")} ×` : "";
  document.querySelector("#threads tbody").replaceChildren(...matches.slice(0, rowLimit).map(createRow));
  document.getElementById("match-count").textContent = [matches, threads].map(({ length }) => length.toLocaleString("en-US")).join(" of ");
  moreButton.hidden = matches.length <= rowLimit;
}

/** Makes the page show the state in the URL, and returns the element that the state refers to. */
function renderState() {
  const { filter = "", thread } = readState();
  isEditing = false;
  search.value = filter;
  renderTable();
  const details = document.getElementById(`thread-${thread}`);
  details?.setAttribute("open", "");
  return details ?? document.getElementById("threads");
}

function navigateTo(fragment) {
  history.pushState(null, "", fragment);
  renderState().scrollIntoView();
}

document.addEventListener("click", (event) => {
  const link = event.target.closest("a");
  const select = chartElements.indexOf(event.target.closest("[data-select]"));
  if (link && !event.ctrlKey && !event.metaKey && !event.shiftKey) {
    event.preventDefault();
    navigateTo(link.hash);
  } else if (select >= 0) {
    navigateTo(formatFragment({ select }));
  }
});
document.addEventListener("focusin", (event) => event.target.closest("dd")?.classList.add("expanded"));
selectionButton.addEventListener("click", () => navigateTo(formatFragment({ filter: search.value })));
moreButton.addEventListener("click", () => {
  history.replaceState(null, "", formatFragment({ ...readState(), rows: getRowLimit() * 4 }));
  renderTable();
});
search.addEventListener("input", () => {
  history[isEditing ? "replaceState" : "pushState"](null, "", formatFragment({ filter: search.value, select: readState().select }));
  isEditing = true;
  renderTable();
});
search.addEventListener("change", () => { isEditing = false; });
addEventListener("popstate", renderState);

const cycleVertices = [...document.querySelectorAll(".vertex.cycle")];
if (cycleVertices.length > 0) {
  const viewport = cycleVertices[0].closest(".scroll");
  viewport.scrollLeft = Math.min(...cycleVertices.map((vertex) => vertex.getBoundingClientRect().left)) - viewport.getBoundingClientRect().left;
}

renderMailboxes(threads);
const initialTarget = renderState();
if (location.hash) {
  initialTarget.scrollIntoView();
}

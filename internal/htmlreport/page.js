// Fills the thread table from the constant `table`. Text enters the page only as text nodes.
const PAGE_SIZE = 25;
const search = document.getElementById("search");
const selectionButton = document.getElementById("selection");
const moreButton = document.getElementById("more");
const threads = table.rows.map(([id, name, node, group, pendingCount, hit]) => ({
  id, name, node, group, pendingCount, hit, ...table.groups[group],
}));
threads.sort((a, b) => b.hit - a.hit || a.id - b.id);
let selection = {};
let rowLimit = PAGE_SIZE;

function listMatches() {
  const words = search.value.toLowerCase().split(/\s+/).filter(Boolean);
  const groups = selection.groups && new Set(selection.groups);
  const ids = selection.threads && new Set(selection.threads);
  return threads.filter((thread) => {
    thread.text ??= [thread.id, thread.name, thread.node, thread.status, ...thread.frames].join(" ").toLowerCase();
    return (!groups || groups.has(thread.group)) && (!ids || ids.has(thread.id)) &&
      (!selection.node || selection.node === thread.node) && (!selection.status || selection.status === thread.status) &&
      words.every((word) => thread.text.includes(word));
  });
}

function createRow(thread) {
  const row = document.createElement("tr");
  const status = thread.hit ? thread.status + ", hit" : thread.status;
  for (const text of [thread.id, thread.name, thread.node, status, thread.pendingCount || "", thread.frames.join(" ← ")]) {
    row.insertCell().textContent = text;
  }
  const swatch = document.createElement("i");
  swatch.className = thread.status;
  row.cells[3].prepend(swatch);
  return row;
}

function renderTable(newRowLimit) {
  rowLimit = newRowLimit;
  const matches = listMatches();
  document.querySelector("#threads tbody").replaceChildren(...matches.slice(0, rowLimit).map(createRow));
  document.getElementById("match-count").textContent = `${matches.length} of ${threads.length}`;
  moreButton.hidden = matches.length <= rowLimit;
}

function selectThreads(newSelection, label) {
  selection = newSelection;
  selectionButton.hidden = !label;
  selectionButton.textContent = label + " ×";
  renderTable(PAGE_SIZE);
}

document.addEventListener("click", (event) => {
  const element = event.target.closest("[data-select]");
  if (element) {
    search.value = "";
    selectThreads(JSON.parse(element.dataset.select), element.getAttribute("title") ?? element.getAttribute("aria-label"));
    document.getElementById("threads").scrollIntoView({ behavior: "smooth" });
  }
});
selectionButton.addEventListener("click", () => selectThreads({}, ""));
moreButton.addEventListener("click", () => renderTable(rowLimit * 4));
search.addEventListener("input", () => renderTable(PAGE_SIZE));
renderTable(PAGE_SIZE);

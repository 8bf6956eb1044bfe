// The tree of mailboxes, senders and messages. An element is created when its parent is first expanded.
/* exported renderMailboxes */
const LIST_PAGE_SIZE = 8;

/** Strings among children become text nodes. */
function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function formatCount(count, noun) {
  return `${count.toLocaleString("en-US")} ${noun}${count === 1 ? "" : "s"}`;
}

/** Returns a list of items that grows on request. totalCount includes the items that the report omits. */
function createPagedList(items, totalCount, noun, createItem) {
  const moreButton = createElement("button", { className: "more" });
  const list = createElement("div", {}, moreButton);
  let shownCount = 0;
  const appendPage = () => {
    const page = items.slice(shownCount, Math.max(LIST_PAGE_SIZE, shownCount * 4));
    page.forEach((item) => moreButton.before(createItem(item)));
    shownCount += page.length;
    moreButton.textContent = `Show more (${formatCount(totalCount - shownCount, noun)} left)`;
    moreButton.hidden = shownCount === items.length;
    if (moreButton.hidden && shownCount < totalCount) {
      list.append(createElement("p", { className: "note" }, `Not in this report: ${formatCount(totalCount - shownCount, noun)}.`));
    }
  };
  moreButton.addEventListener("click", appendPage);
  appendPage();
  return list;
}

/** Returns an expandable row with a bar of the length messageCount / maxCount. */
function createCountedRow(className, title, messageCount, maxCount, createContent) {
  const summary = createElement("summary", {}, createElement("b", {}, formatCount(messageCount, "message")), title);
  summary.style.setProperty("--share", `${100 * messageCount / maxCount}%`);
  const row = createElement("details", { className }, summary);
  row.addEventListener("toggle", () => row.append(createContent()), { once: true });
  return row;
}

function createMessage({ sequence, inFlight, value }) {
  const label = createElement("span", { className: "note" }, `#${sequence}${inFlight ? ", in flight" : ""}`);
  return createElement("div", { className: "message" }, label, createElement("code", {}, value));
}

function createSenderList({ senders = [], senderCount }, receiver) {
  const list = createPagedList(senders, senderCount, "sender", ({ name, messageCount, messages = [] }) =>
    createCountedRow("sender", `from ${name}`, messageCount, receiver.pendingCount, () => createPagedList(messages, messageCount, "message", createMessage)));
  const position = [receiver.status, ...receiver.stack.slice(0, 1).map((frame) => report.frames[frame])].join(" in ");
  const link = createElement("a", { href: `#filter=id=${receiver.id}` }, position);
  list.prepend(createElement("div", { className: "note" }, `${formatCount(senderCount, "sender")}. Receiver: `, link));
  return list;
}

function renderMailboxes(threads) {
  const threadsByID = new Map(threads.map((thread) => [thread.id, thread]));
  const fullest = threadsByID.get(report.mailboxes[0]?.thread);
  document.getElementById("mailbox-list").append(createPagedList(report.mailboxes, report.mailboxes.length, "receiver", (mailbox) => {
    const receiver = threadsByID.get(mailbox.thread);
    const title = `to ${receiver.id} (${receiver.escapedName})`;
    const row = createCountedRow("mailbox", title, receiver.pendingCount, fullest.pendingCount, () => createSenderList(mailbox, receiver));
    row.open = receiver === fullest;
    return row;
  }));
}

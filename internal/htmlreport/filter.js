// The filter syntax of debugger.ParseFilter. test/clients/report.test.js compares the results and errors of the two.
/* exported parseFilter */

/** For each key, the texts of a thread of which one must match. */
const FILTER_KEYS = new Map(Object.entries({
  name: (thread) => [thread.name],
  node: (thread) => [thread.node],
  label: (thread, label) => thread.labels.has(label) ? [thread.labels.get(label)] : [],
  activity: (thread) => thread.state === "stopped" ? [thread.status] : [],
  state: (thread) => [thread.state],
  function: (thread) => thread.frames.map((frame) => frame.function),
  file: (thread) => thread.frames.map((frame) => frame.file),
  id: (thread) => [String(thread.id)],
}));

/** Returns a predicate on threads, or throws a SyntaxError. */
function parseFilter(text) {
  const terms = text.split(/\p{White_Space}+/u).filter(Boolean).map(parseTerm);
  return (thread) => terms.every((matchesThread) => matchesThread(thread));
}

function parseTerm(word) {
  if (word === "hit") {
    return (thread) => thread.hit;
  }
  const createError = (problem) => new SyntaxError(`filter term ${JSON.stringify(word)} has ${problem}`);
  const [key, value] = splitAssignment(word) ?? ["name", `*${word.replaceAll(",", "*,*")}*`];
  if (!FILTER_KEYS.has(key)) {
    throw createError(`unknown key ${JSON.stringify(key)}; expected name, node, label, activity, state, function, file or id`);
  }
  if (key === "label" && !value.includes("=")) {
    throw createError("no label value; expected label=KEY=VALUE");
  }
  const [label, pattern] = key === "label" ? splitAssignment(value) : ["", value];
  const validValues = report.filterValues[key];
  const globs = pattern.split(",").map((alternative) => {
    if (validValues && !alternative.includes("*") && !validValues.includes(alternative)) {
      throw createError(`unknown value ${JSON.stringify(alternative)}; expected one of ${validValues.join(", ")}`);
    }
    return alternative.split("*");
  });
  return (thread) => FILTER_KEYS.get(key)(thread, label).some((text) => globs.some((literals) => matchesGlob(literals, text)));
}

/** Returns the parts of text around its first "=", or undefined. */
function splitAssignment(text) {
  return /^([^=]*)=(.*)$/s.exec(text)?.slice(1);
}

/** Reports whether text consists of literals with any text between them. A regular expression would backtrack exponentially. */
function matchesGlob(literals, text) {
  if (literals.length === 1) {
    return text === literals[0];
  }
  let offset = literals[0].length;
  for (const literal of literals.slice(1, -1)) {
    const index = text.indexOf(literal, offset);
    if (index < 0) {
      return false;
    }
    offset = index + literal.length;
  }
  return text.startsWith(literals[0]) && text.slice(offset).endsWith(literals.at(-1));
}

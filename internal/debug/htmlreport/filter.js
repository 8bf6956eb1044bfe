// The syntax of debugger.ParseFilter. The keys, and the attributes that each thread has, come from that package with the report.
// test/clients/report.test.js compares the results and errors of the two.
/* exported parseFilter */

/** Returns a predicate on threads, or throws a SyntaxError. */
function parseFilter(text) {
  const terms = text.split(/\p{White_Space}+/u).filter(Boolean).map(parseTerm);
  return (thread) => terms.every((matchesThread) => matchesThread(thread));
}

function parseTerm(word) {
  const createError = (problem) => new SyntaxError(`filter term ${JSON.stringify(word)} has ${problem}`);
  let [key, pattern] = splitAssignment(word) ?? (word === "hit" ? [word, ""] : ["name", `*${word.replaceAll(",", "*,*")}*`]);
  const known = report.filterKeys.find(({ name }) => name === key);
  if (!known && word !== "hit") {
    const names = report.filterKeys.map(({ name }) => name);
    throw createError(`unknown key ${JSON.stringify(key)}; expected ${names.slice(0, -1).join(", ")} or ${names.at(-1)}`);
  }
  if (key === "label") {
    if (!pattern.includes("=")) {
      throw createError("no label value; expected label=KEY=VALUE");
    }
    [key, pattern] = splitAssignment(pattern).map((part, index) => index === 0 ? `label=${part}` : part);
  }
  const globs = pattern.split(",").map((alternative) => {
    if (known?.values && !alternative.includes("*") && !known.values.includes(alternative)) {
      throw createError(`unknown value ${JSON.stringify(alternative)}; expected one of ${known.values.join(", ")}`);
    }
    return alternative.split("*");
  });
  const isMatched = report.attributes.map(([name, text]) => name === key && globs.some((literals) => matchesGlob(literals, text)));
  return (thread) => thread.attributes.some((index) => isMatched[index]);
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
